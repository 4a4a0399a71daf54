package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Watches a miss go through a table of its key. If no turn throws, and each leaves all objects as
 * the first one found them, each would do the same in any other order. Otherwise the task fails.
 * {@link Folds} sees to local variables, and {@link Misses} to static fields.
 */
public final class Turns {
  /** No two such numbers overflow when they are added. */
  static final long HALF_INT = Integer.MAX_VALUE / 2;

  static final long HALF_LONG = Long.MAX_VALUE / 2;

  /** Whether it may stop early, which gives one result whichever turn does so. */
  final boolean mayStop;

  private final Object table;
  private final boolean mayWrite;
  private final OwnStatics own = Statics.own(Meter.current());
  private final int depth = own.misses.depth;
  private final String place;

  /** All that a turn can reach leads from these, or from a static field. */
  private final List<@Nullable Object> roots = new ArrayList<>();

  private @Nullable Snapshot atFirst;
  private int hashesAtFirst;
  private boolean hasBegun;
  private boolean isOver;

  private Turns(Object table, boolean mayWrite, boolean mayStop, String place) {
    this.table = table;
    this.mayWrite = mayWrite;
    this.mayStop = mayStop;
    this.place = place;
    own.misses.orders.unfinished.add(this);
  }

  /** For rewritten code: a loop begins, which reads those variables. Gives what it is to use. */
  public static Iterator<?> ofLoop(
      Iterator<?> elements,
      @Nullable Object table,
      @Nullable Object[] variables,
      boolean mayWrite,
      boolean mayStop,
      String place) {
    if (table == null) {
      return elements;
    }
    var turns = new Turns(table, mayWrite, mayStop, place);
    turns.roots.add(KeyOrders.bottomOf(table));
    Collections.addAll(turns.roots, variables);
    return new Elements(turns, elements);
  }

  /** For rewritten code: the same for a stream, whose functions are yet to come. */
  public static Stream<?> ofStream(
      Stream<?> elements, @Nullable Object table, boolean mayWrite, boolean mayStop, String place) {
    return table == null
        ? elements
        : StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(
                ofLoop(elements.iterator(), table, new Object[0], mayWrite, mayStop, place),
                Spliterator.ORDERED),
            false);
  }

  /** For rewritten code: a stream is given this function. */
  public static void willApply(@Nullable Object function) {
    for (Turns turns : unfinished().reversed()) {
      if (turns.hasBegun) {
        break;
      }
      turns.roots.add(function);
    }
  }

  /**
   * For rewritten code: precedes {@code removeIf}, and gives the test that it is to use. The table
   * may change, unless the test can reach it.
   */
  public static @Nullable Predicate<Object> ofRemoval(
      @Nullable Predicate<Object> test, @Nullable Object table, String place) {
    if (test == null || table == null) {
      return test;
    }
    var turns = new Turns(table, true, false, place);
    turns.roots.add(test);
    turns.roots.addAll(StaticCopier.contents(KeyOrders.bottomOf(table)));
    return new Removal(turns, test);
  }

  /**
   * For rewritten code: precedes a stream's call for a match. Gives what to pass to {@link #ends}.
   */
  public static @Nullable Object matching() {
    List<Turns> all = unfinished();
    return all.isEmpty() || all.getLast().hasBegun ? null : all.getLast();
  }

  /** For rewritten code: follows that call or {@code removeIf}, or precedes a loop's stop. */
  public static void ends(@Nullable Object watcher) {
    switch (watcher) {
      case Turns turns when turns.hasBegun -> turns.end();
      case Elements elements -> elements.turns().end();
      case Removal removal -> removal.turns().end();
      case null, default -> {}
    }
  }

  /** For rewritten code: the loop keeps the better of the two. */
  public static void comparing(double a, double b) {
    if (Double.isNaN(a) || Double.isNaN(b) || (a == b && Double.compare(a, b) != 0)) {
      blameInnermost("compares a NaN, or 0.0 with -0.0");
    }
  }

  /** For rewritten code: the loop adds the two, and keeps a remainder. */
  public static void adding(long a, long b, long most) {
    if (Math.min(a, b) < 0 || Math.max(a, b) > most) {
      blameInnermost("takes the remainder of a sum that may be negative or overflow");
    }
  }

  private static void blameInnermost(String what) {
    List<Turns> running = unfinished();
    if (!running.isEmpty()) {
      running.getLast().own.blame(running.getLast().complaint(what));
    }
  }

  private static List<Turns> unfinished() {
    OwnStatics own = Meter.current().own;
    return own == null ? List.of() : own.misses.orders.unfinished;
  }

  String complaint(String what) {
    return place
        + " "
        + what
        + " as it goes through"
        + KeyOrders.IN_A_KEY
        + (mayStop
            ? "use a list as the key, since a loop that may stop early is checked in every order"
            : KeyOrders.adviceFor(table));
  }

  /** Before each turn, and after the last. */
  private void compare() {
    Meter meter = Meter.current();
    Misses misses = own.misses;
    hasBegun = true;
    if (!mayWrite || own.isBlamed()) {
      return;
    }
    own.memosUsedByMiss();
    if (atFirst == null) {
      atFirst = misses.newSnapshot();
      atFirst.leaveOut(misses::mustStay, misses::outlastsTheTask);
      roots.forEach(atFirst::add);
      hashesAtFirst = meter.hashesGiven();
    } else if (atFirst.hasChanged(moved -> misses.orders.tables.addMoved(moved, table, depth))) {
      own.blame(complaint("changes an object that its next turn could see"));
    } else if (meter.hashesGiven() != hashesAtFirst && misses.orders.hashing == null) {
      misses.orders.hashing = this;
    }
  }

  private void end() {
    if (!isOver) {
      compare();
      finish();
    }
  }

  private void finish() {
    isOver = true;
    own.misses.orders.unfinished.reversed().remove(this);
  }

  private record Elements(Turns turns, Iterator<?> elements) implements Iterator<Object> {
    @Override
    public boolean hasNext() {
      if (!turns.isOver) {
        turns.compare();
        if (!elements.hasNext()) {
          turns.finish();
        }
      }
      return !turns.isOver;
    }

    @Override
    public Object next() {
      return elements.next();
    }
  }

  private record Removal(Turns turns, Predicate<Object> inner) implements Predicate<Object> {
    @Override
    public boolean test(Object element) {
      turns.compare();
      return inner.test(element);
    }
  }
}
