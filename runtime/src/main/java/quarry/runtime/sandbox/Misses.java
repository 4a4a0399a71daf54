package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Watches one task's memos as they work values out. A memo gives what it gives in plain Java only
 * if the work reads nothing that tasks vary, and no task changes what it has remembered. Each memo
 * has the number that its {@link Memos.Table} has.
 */
public final class Misses {
  /** A value that is stored, and that the miss may yet fill in. */
  private record Unfinished(int table, int depth, @Nullable Object key, @Nullable Object value) {}

  /** What one table has remembered, and the variables that were set along with it. */
  private static final class Remembered {
    final Snapshot snapshot;
    final List<Variable> variables = new ArrayList<>();
    final Set<@Nullable Object> holders = Collections.newSetFromMap(new IdentityHashMap<>(0));

    Remembered(Snapshot snapshot) {
      this.snapshot = snapshot;
    }
  }

  private record Variable(int slot, long number, @Nullable Object object) {}

  /** What the misses have stored that has an identity. */
  final List<@Nullable Object> values = new ArrayList<>();

  final OpenEntries open = new OpenEntries();
  final KeyWatch keys;
  final KeyOrders orders;

  /** How many calls from a miss are running. */
  int depth;

  /** Counts the calls from an outermost miss. */
  long begun;

  /** The table of each running call, by its depth. */
  private int[] entered = {};

  /** The tables in which a throw has left an entry that its miss had not finished. */
  private final BitSet halfMade = new BitSet();

  private final OwnStatics own;
  private final Statics statics;
  private final int[] running;
  private final @Nullable Remembered[] remembered;
  private final List<Unfinished> unfinished = new ArrayList<>();
  private final IdentityHashMap<Object, Object[]> composedParts = new IdentityHashMap<>(0);

  Misses(OwnStatics own, Statics statics) {
    this.own = own;
    this.statics = statics;
    keys = new KeyWatch(own, statics);
    orders = new KeyOrders(statics);
    running = new int[statics.memos.size()];
    remembered = new Remembered[running.length];
  }

  /** For rewritten code: precedes a miss's call, or its use of a static field. */
  public static void enter(int table) {
    Misses misses = here();
    if (misses != null) {
      misses.running[table]++;
      if (misses.depth == misses.entered.length) {
        misses.entered = Arrays.copyOf(misses.entered, 2 * misses.depth + 8);
      }
      misses.entered[misses.depth] = table;
      misses.begun += misses.depth++ == 0 ? 1 : 0;
    } else {
      Initialising.memos().depth++;
    }
  }

  /** For rewritten code: follows it. */
  public static void leave(int table) {
    Misses misses = here();
    if (misses != null) {
      misses.running[table]--;
      misses.depth--;
    } else {
      Initialising.memos().depth--;
    }
  }

  /** For rewritten code: what a method's handlers pass to {@link #caught}. */
  public static int depthHere() {
    OwnStatics own = Meter.current().own;
    return own == null ? 0 : own.misses.depth;
  }

  /**
   * For rewritten code: precedes a handler. The misses that the throw has left are over.
   *
   * @param isInMiss whether the handler is a part of one of its own method's misses
   */
  public static void caught(Throwable thrown, int depth, boolean isInMiss) {
    OwnStatics own = Meter.current().own;
    if (own != null) {
      KeyKinds.catching(thrown, own);
      if (thrown instanceof ConcurrentModificationException && own.misses.depth > depth) {
        own.blame(
            Guards.here()
                + " catches a ConcurrentModificationException from a static memo table, which is"
                + " empty in each task: in place of a computeIfAbsent that calls itself, use get"
                + " and then put");
      }
      own.misses.unwind(depth, isInMiss ? depth + 1 : depth);
    }
  }

  private void unwind(int toDepth, int endedFrom) {
    while (depth > toDepth) {
      running[entered[--depth]]--;
    }
    while (!unfinished.isEmpty() && unfinished.getLast().depth() >= endedFrom) {
      halfMade.set(unfinished.removeLast().table());
    }
    open.abandon(endedFrom, halfMade);
    keys.abandon(endedFrom);
  }

  /**
   * For rewritten code: a miss stores a value.
   *
   * @param holder the object or table that it goes to; null if that is a static field's or an
   *     enum's
   */
  public static void stored(
      @Nullable Object holder, @Nullable Object key, @Nullable Object value, int table) {
    Misses misses = here();
    if (misses != null && (holder == null || misses.outlastsTheTask(holder))) {
      if (holder == null || !misses.own.isResettable(holder)) {
        misses.unfinished.add(new Unfinished(table, misses.depth, key, value));
      }
      misses.rememberedBy(table).holders.add(holder);
    } else if (misses == null && holder == null) {
      Initialising.memos().stored(table, value);
    }
  }

  /** For rewritten code: precedes a read of an object's field, apart from the memo that sets it. */
  public static void peeks(@Nullable Object holder, int table) {
    OwnStatics own = Meter.current().own;
    if (own != null
        && holder != null
        && own.misses.outlastsTheTask(holder)
        && !own.misses.rememberedBy(table).holders.contains(holder)) {
      Memos.Table memo = own.misses.statics.memos.get(table);
      own.blame(
          Guards.here()
              + " reads "
              + memo.id()
              + " before this task has set it, as "
              + memo.place()
              + " does"
              + OwnStatics.ADVICE);
    }
  }

  /** For rewritten code: where a miss ends, though other ways may lead there too. */
  public static void ends(int table) {
    OwnStatics own = Meter.current().own;
    if (own != null) {
      own.misses.finish(table);
    } else if (Statics.isInitialising()) {
      Initialising.missEnds(table);
    }
  }

  boolean isRunning(int table) {
    return running[table] > 0;
  }

  /** The JDK has made a comparator or the like, which does not tell what it holds. */
  void composed(Object result, Object[] parts) {
    composedParts.putIfAbsent(result, parts);
  }

  /** The memo that holds the object, if any. */
  Memos.@Nullable Table tableOf(Object object) {
    for (int number = 0; number < remembered.length; number++) {
      Remembered table = remembered[number];
      if (table != null && table.snapshot.contains(object)) {
        return statics.memos.get(number);
      }
    }
    return null;
  }

  /** Whether the object is a part of a remembered value. */
  boolean mustStay(Object object) {
    for (Remembered table : remembered) {
      if (table != null && table.snapshot.holdsStill(object)) {
        return true;
      }
    }
    return false;
  }

  /** Fails the task if it has changed what a memo holds, and so what a later hit would give. */
  void end(boolean isOnlyTask) {
    if (!isOnlyTask) {
      orders.end();
    }
    for (int number = 0; number < remembered.length; number++) {
      Memos.Table table = statics.memos.get(number);
      if (!isOnlyTask && keys.haveChanged(number)) {
        throw Guards.forbidden(
            table.place()
                + " keeps a key in "
                + table.id()
                + " that the task then changes: use a copy as the key, such as List.copyOf(key)");
      }
      if ((!isOnlyTask || statics.survey.lateFields().contains(table.id())) && isChanged(number)) {
        throw Guards.forbidden(
            table.place()
                + " keeps a value in "
                + table.id()
                + " for later use, and the task then changes that value"
                + OwnStatics.ADVICE);
      }
    }
  }

  /** A hash table's new order counts, since a miss would keep it for tasks that have the old. */
  boolean holdsAChangedValue() {
    return Arrays.stream(remembered)
        .anyMatch(table -> table != null && table.snapshot.hasChangedOrMoved());
  }

  private boolean isChanged(int number) {
    Remembered table = remembered[number];
    return halfMade.get(number)
        || unfinished.stream().anyMatch(value -> value.table() == number)
        || open.hasAny(number)
        || (table != null
            && (table.snapshot.hasChanged() || table.variables.stream().anyMatch(this::differs)));
  }

  private boolean differs(Variable was) {
    return own.numbers[was.slot()] != was.number()
        || !ObjectState.isSame(was.object(), own.objects[was.slot()]);
  }

  /** Whether a later task would find what this one stores in that holder of the table's entries. */
  boolean isLasting(@Nullable Object holder, int table) {
    return holder == null || !statics.memos.get(table).isOfObjects() || outlastsTheTask(holder);
  }

  boolean outlastsTheTask(Object holder) {
    return own.originalOf(holder) != null || tableOf(holder) != null;
  }

  private void finish(int number) {
    open.close(number, depth);
    keys.close(number, depth);
    while (!unfinished.isEmpty()
        && unfinished.getLast().table() == number
        && unfinished.getLast().depth() >= depth) {
      Unfinished stored = unfinished.removeLast();
      Remembered table = rememberedBy(number);
      List<Object> callers = keys.take(stored.key(), stored.value(), table.snapshot, number);
      add(stored.value(), number);
      keys.mustNotShow(callers, table.snapshot, number);
      statics.memos.get(number).variables().forEach(slot -> addVariable(slot, number));
    }
  }

  private void add(@Nullable Object value, int number) {
    Remembered table = rememberedBy(number);
    if (value != null && !StaticCopier.isImmutableLeaf(value) && !table.snapshot.contains(value)) {
      values.add(value);
    }
    table.snapshot.add(
        value,
        part -> {
          own.writes.addRemembered(part);
          orders.mustNotKeep(part, number, depth);
        });
  }

  private void addVariable(int slot, int number) {
    Remembered table = rememberedBy(number);
    if (own.isSet[slot] && table.variables.stream().noneMatch(known -> known.slot() == slot)) {
      table.variables.add(new Variable(slot, own.numbers[slot], own.objects[slot]));
      add(own.objects[slot], number);
    }
  }

  private Remembered rememberedBy(int number) {
    Remembered table = remembered[number];
    if (table == null) {
      table = new Remembered(newSnapshot());
      remembered[number] = table;
    }
    return table;
  }

  Snapshot newSnapshot() {
    Statics.Survey survey = statics.survey;
    return new Snapshot(survey.shared(), survey.memoFields(), composedParts, survey.comparands());
  }

  static @Nullable Misses here() {
    Meter meter = Meter.current();
    return meter.statics.initialising == null ? Statics.own(meter).misses : null;
  }
}
