package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Watches a miss go through a table of its key that is out of order. If every element gets its
 * turn, and each turn leaves all objects as the first one found them, each would do the same in any
 * other order. Otherwise the task fails. {@link Folds} sees to local variables, and {@link Misses}
 * to static fields.
 */
public final class Turns {
  /** No two such numbers overflow when they are added. */
  static final long HALF_INT = Integer.MAX_VALUE / 2;

  static final long HALF_LONG = Long.MAX_VALUE / 2;

  private final OwnStatics own = Statics.own(Meter.current());
  private final String place;

  /** All that a turn can reach leads from these, or from a static field. */
  private final List<@Nullable Object> roots = new ArrayList<>();

  private @Nullable Snapshot atFirst;
  private int hashesAtFirst;

  private Turns(String place) {
    this.place = place;
    own.misses.orders.unfinished.add(this);
  }

  /** For rewritten code: a loop begins, which reads those variables. Gives what it is to use. */
  public static Iterator<?> ofLoop(
      Iterator<?> elements, @Nullable Object table, @Nullable Object[] variables, String place) {
    if (table == null) {
      return elements;
    }
    var turns = new Turns(place);
    turns.roots.add(KeyOrders.bottomOf(table));
    Collections.addAll(turns.roots, variables);
    return turns.new Elements(elements);
  }

  /** For rewritten code: the same for a stream, whose functions are yet to come. */
  public static Stream<?> ofStream(Stream<?> elements, @Nullable Object table, String place) {
    return table == null
        ? elements
        : StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(
                ofLoop(elements.iterator(), table, new Object[0], place), Spliterator.ORDERED),
            false);
  }

  /** For rewritten code: a stream is given this function. */
  public static void willApply(@Nullable Object function) {
    for (Turns turns : unfinished().reversed()) {
      if (turns.atFirst != null) {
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
    var turns = new Turns(place);
    turns.roots.add(test);
    turns.roots.addAll(StaticCopier.contents(KeyOrders.bottomOf(table)));
    return turns.new Removal(test);
  }

  /** For rewritten code: follows it. */
  public static void removalEnds(@Nullable Object test) {
    if (test instanceof Removal removal) {
      removal.end();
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
    return place + " " + what + " as it goes through" + KeyOrders.IN_A_KEY;
  }

  /** Before each turn, and after the last. */
  private void compare() {
    Meter meter = Meter.current();
    if (own.isBlamed()) {
      return;
    } else if (atFirst == null) {
      atFirst = own.misses.newSnapshot(Map.of());
      roots.forEach(atFirst::add);
      hashesAtFirst = meter.hashesGiven();
    } else if (atFirst.hasChangedOrMoved()) {
      own.blame(complaint("changes an object that its next turn could see"));
    } else if (meter.hashesGiven() != hashesAtFirst) {
      own.blame(complaint("makes identity hash codes"));
    }
  }

  private void finish() {
    own.misses.orders.unfinished.reversed().remove(this);
  }

  private final class Elements implements Iterator<Object> {
    private final Iterator<?> elements;
    private boolean isOver;

    Elements(Iterator<?> elements) {
      this.elements = elements;
    }

    @Override
    public boolean hasNext() {
      if (!isOver) {
        compare();
        isOver = !elements.hasNext();
        if (isOver) {
          finish();
        }
      }
      return !isOver;
    }

    @Override
    public Object next() {
      return elements.next();
    }
  }

  private final class Removal implements Predicate<Object> {
    private final Predicate<Object> test;

    Removal(Predicate<Object> test) {
      this.test = test;
    }

    @Override
    public boolean test(Object element) {
      compare();
      return test.test(element);
    }

    void end() {
      compare();
      finish();
    }
  }
}
