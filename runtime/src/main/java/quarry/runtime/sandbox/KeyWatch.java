package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Watches the keys of one task's memos. A hit is as good as a miss only if a key counts for its
 * contents alone, keeps those, and the miss leaves what the key was made from as it found it.
 */
public final class KeyWatch {
  /** An object of the caller's, as a running miss found it. */
  private record Source(int table, int depth, Snapshot snapshot) {}

  private final OwnStatics own;
  private final Statics statics;
  private final List<Source> sources = new ArrayList<>();
  private final Map<Class<?>, Boolean> tellingEnums = new HashMap<>();

  /** By table, the keys that could change. */
  private final @Nullable Snapshot[] kept;

  /** The tables in which a key that has changed would still be found. */
  private final BitSet byIdentity = new BitSet();

  KeyWatch(OwnStatics own, Statics statics) {
    this.own = own;
    this.statics = statics;
    kept = new Snapshot[statics.memos.size()];
  }

  /** For rewritten code: a miss starts, whose key shows the contents of the object. */
  public static void copiedFrom(@Nullable Object object, int table) {
    Misses misses = Misses.here();
    if (misses != null && !isFixed(object) && !misses.keys.isNoted(object, table)) {
      Snapshot snapshot = misses.newSnapshot();
      snapshot.add(object);
      misses.keys.sources.add(new Source(table, misses.depth, snapshot));
    }
  }

  /** For rewritten code: adds the object to a note, or to a new one. Gives the note. */
  public static @Nullable Object note(@Nullable Object note, @Nullable Object object) {
    Misses misses = Misses.here();
    if (misses == null || isFixed(object)) {
      return note;
    }
    Snapshot snapshot = note == null ? misses.newSnapshot() : (Snapshot) note;
    snapshot.add(object);
    return snapshot;
  }

  /** For rewritten code: a miss starts, and the note was taken when its key was made. */
  public static void mustBeAsNoted(@Nullable Object note, int table) {
    if (note instanceof Snapshot snapshot && snapshot.hasChanged()) {
      Statics.own(Meter.current())
          .misses
          .keys
          .blame(
              table,
              " changes its key, or what that was made from, before it works the value out: work the"
                  + " value out from the key alone, and make the key last");
    }
  }

  /** A miss may start with a loop. */
  private boolean isNoted(@Nullable Object object, int table) {
    return object != null
        && sources.reversed().stream()
            .takeWhile(source -> source.table == table && source.depth == own.misses.depth)
            .anyMatch(source -> source.snapshot.contains(object));
  }

  /** A throw has ended the misses from that depth on, so no later task skips what they did. */
  void abandon(int depth) {
    while (!sources.isEmpty() && sources.getLast().depth >= depth) {
      sources.removeLast();
    }
  }

  /** The table's misses at that depth are over. */
  void close(int table, int depth) {
    while (!sources.isEmpty()
        && sources.getLast().table == table
        && sources.getLast().depth >= depth) {
      if (sources.removeLast().snapshot.hasChanged()) {
        blame(
            table,
            " changes its argument, which a later task that finds the key there would not do: change"
                + " a copy");
      }
    }
  }

  /**
   * The key is stored with a value that is about to be remembered. Gives those of its objects that
   * are the caller's own, and that {@code ==} may be given.
   */
  List<Object> take(@Nullable Object key, @Nullable Object value, Snapshot remembered, int table) {
    List<Object> loose = new ArrayList<>();
    if (!isFixed(key)
        || !statics.keyClasses.loose.isEmpty()
        || !statics.keyClasses.mergingZeros.isEmpty()) {
      statics.keyClasses.forEachPart(key, true, part -> mustCountWhole(part, table, loose));
    }
    if (!isFixed(key)) {
      Snapshot keys = kept[table] == null ? own.misses.newSnapshot() : kept[table];
      kept[table] = keys;
      keys.add(key);
      if (!byIdentity.get(table)) {
        statics.keyClasses.forEachPart(
            key,
            false,
            part ->
                byIdentity.set(
                    table, byIdentity.get(table) || statics.keyClasses.equalsOnlyItself(part)));
      }
    }
    Comparands comparands = statics.survey.comparands();
    if (comparands.isEmpty() || own.isBlamed() || !remembered.isNew(value)) {
      return loose;
    }
    Snapshot parts = own.misses.newSnapshot();
    parts.add(key);
    parts
        .objects()
        .filter(part -> comparands.mayCompare(part.getClass()))
        .filter(part -> !remembered.contains(part) && own.originalOf(part) == null)
        .forEach(loose::add);
    return loose;
  }

  /** Adds the part to {@code loose} if it has a field that must not be in the value. */
  private void mustCountWhole(Object part, int table, List<Object> loose) {
    String type = part.getClass().getName();
    String field = statics.memos.get(table).looseKeys().get(type);
    if ((part instanceof Set || part instanceof Map) && StaticCopier.comparatorOf(part) != null) {
      blame(table, " takes two orders of a sorted set or map for one key: use a list as the key");
    } else if ((part instanceof SortedSet || part instanceof SortedMap)
        && KeyClasses.partsOf(part).stream()
            .anyMatch(it ->
                it != null
                    && statics.keyClasses.coarselySorted.contains(it.getClass().getName()))) {
      blame(
          table,
          " may take two keys for one though their sorted elements differ: use a list as the key");
    } else if (statics.keyClasses.mergingZeros.contains(type)
        && JobFields.fieldValues(part).stream().anyMatch(KeyWatch::isMinusZero)) {
      blame(table, " takes -0.0 and 0.0 for one key: use Double.compare in the key's comparison");
    } else if (field != null) {
      blameForEquals(table, field);
    } else if (statics.keyClasses.loose.containsKey(type)) {
      loose.add(part);
    }
  }

  private static boolean isMinusZero(@Nullable Object value) {
    return Double.valueOf(-0.0).equals(value) || Float.valueOf(-0.0f).equals(value);
  }

  private void blameForEquals(int table, String field) {
    blame(
        table,
        " may take two keys for one though they differ in "
            + field
            + ": use a record with no equals of its own, or compare the classes and each field");
  }

  /** Whether the constants of that enum have texts of their own, which is asked once. */
  boolean isTelling(Enum<?> constant, Predicate<Class<?>> test) {
    Boolean known = tellingEnums.get(constant.getDeclaringClass());
    if (known == null) {
      known = test.test(constant.getDeclaringClass());
      tellingEnums.put(constant.getDeclaringClass(), known);
    }
    return known;
  }

  /** The value is now remembered. A later caller would get the first one's objects in it. */
  void mustNotShow(List<Object> callers, Snapshot remembered, int table) {
    callers.stream()
        .filter(remembered::contains)
        .map(part -> statics.keyClasses.loose.get(part.getClass().getName()))
        .filter(Objects::nonNull)
        .sorted()
        .findFirst()
        .ifPresent(field -> blameForEquals(table, field));
    callers.stream()
        .filter(remembered::contains)
        .map(part -> statics.survey.comparands().placeOf(part.getClass()))
        .filter(Objects::nonNull)
        .sorted()
        .findFirst()
        .ifPresent(comparison ->
            blame(
                table,
                " keeps its caller's key in a value, and "
                    + comparison
                    + " may compare that with ==, which would show which task came first: compare"
                    + " with equals, or make the table a local variable"));
  }

  /** Other tasks hold the object too, and one of them may change it later. */
  void mustNotKeep(Object object) {
    for (int table = 0; table < kept.length; table++) {
      Snapshot keys = kept[table];
      if ((keys != null && byIdentity.get(table) && keys.contains(object))
          || statics.memos.get(table).equals(own.misses.tableOf(object))) {
        Memos.Table memo = statics.memos.get(table);
        throw Guards.forbidden(
            memo.place()
                + " keeps an array or collection in "
                + memo.id()
                + " that another task holds too, and may change later: keep a copy, and use a list as the key");
      }
    }
  }

  boolean haveChanged(int table) {
    Snapshot keys = kept[table];
    return keys != null && (keys.hasChanged() || keys.objects().anyMatch(own::isScratch));
  }

  private void blame(int table, String what) {
    Memos.Table memo = statics.memos.get(table);
    own.blame(memo.place() + ", in filling " + memo.id() + "," + what);
  }

  /** Most keys are such, and need no snapshot. */
  static boolean isFixed(@Nullable Object key) {
    if (key instanceof JobRecord record) {
      return areLeaves(Arrays.asList(record.quarry$fields()));
    }
    return isLeaf(key)
        || (key instanceof List<?> list
            && StaticCopier.isImmutableCollection(list)
            && areLeaves(list));
  }

  static boolean areLeaves(List<?> objects) {
    for (Object object : objects) {
      if (!isLeaf(object)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isLeaf(@Nullable Object object) {
    return object == null || StaticCopier.isImmutableLeaf(object);
  }
}
