package quarry.runtime.sandbox;

import static quarry.runtime.sandbox.KeyTables.isTable;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.KeyTables.Standing;

/**
 * Keeps the order of a set or map in a memo's key out of the value, since equal keys may have other
 * orders. A miss may go through one only if it is in the {@link FixedOrder}, or while {@link Turns}
 * watches. {@link OrderSites} writes the calls.
 */
public final class KeyOrders {
  static final String IN_A_KEY =
      " a set or map in the key of a static memo table, which takes two orders of it for one key: ";

  /** The watched loops that have not come to the end of their table, outermost first. */
  final List<Turns> unfinished = new ArrayList<>(0);

  final KeyTables tables;

  /** Whether the key of any of the task's misses has held a collection. */
  boolean hasHadACollection;

  /** The first watched loop whose turns have made identity hash codes, which follow their order. */
  @Nullable Turns hashing;

  private boolean hasShownAHash;
  private final Statics statics;

  /** Whether a value may follow the order of its key, where plain Java may lack that value. */
  private boolean hasUsedAnOrder;

  KeyOrders(Statics statics) {
    this.statics = statics;
    tables = new KeyTables(statics);
  }

  /** For rewritten code: a miss starts, and the object is the piece of its key with that number. */
  public static void keyHolds(@Nullable Object object, int number) {
    Misses misses = Misses.here();
    if (misses != null && object != null) {
      List<Object> parts = misses.orders.collectionsIn(object);
      misses.orders.hasHadACollection |= !parts.isEmpty();
      if (!KeyWatch.isFixed(object)) {
        misses.orders.tables.begin(
            object, number, misses.depth, parts.stream().filter(KeyTables::isTable).toList());
      }
    }
  }

  /** For rewritten code, and for texts: the job is given a hash code, other than for a table. */
  public static void showingAHash() {
    OwnStatics own = Meter.current().own;
    if (own != null) {
      own.misses.orders.hasShownAHash = true;
    }
  }

  /** Fails the task, which is not the job's only one, if a loop may have shown its order. */
  void end() {
    if (!unfinished.isEmpty()) {
      throw Guards.forbidden(unfinished.getLast().complaint("stops early or throws"));
    } else if (hashing != null && hasShownAHash) {
      throw Guards.forbidden(hashing.complaint("makes identity hash codes"));
    }
  }

  /** For rewritten code: the piece of a key is looked up, which in plain Java may be a miss. */
  public static void lookingUp(@Nullable Object object) {
    OwnStatics own = Meter.current().own;
    if (own != null && own.misses.orders.hasUsedAnOrder) {
      own.misses.orders.collectionsIn(object).stream()
          .filter(part -> isTable(part) && !own.misses.orders.statics.order.holds(part))
          .findFirst()
          .ifPresent(part -> own.blame(Guards.here() + " looks up" + IN_A_KEY + adviceFor(part)));
    }
  }

  static String adviceFor(Object table) {
    return bottomOf(table) instanceof TreeMap
        ? "use a list as the key"
        : "make it a TreeSet or a TreeMap, or use a list as the key";
  }

  private List<Object> collectionsIn(@Nullable Object piece) {
    if (piece instanceof List<?> list && !(list instanceof JobObject) && KeyWatch.areLeaves(list)) {
      return List.of(list);
    } else if (KeyWatch.isFixed(piece)) {
      return List.of();
    }
    List<Object> parts = new ArrayList<>();
    statics.keyClasses.forEachPart(piece, true, parts::add);
    parts.removeIf(part -> !KeyKinds.isCollection(part.getClass()));
    return parts;
  }

  /**
   * Whether plain Java may lack what a miss now stores. It empties tables at other times, and a
   * loop that stopped early in an earlier task may have made other misses.
   */
  private boolean mayStoreAlone() {
    return statics.emptiesAMemo || unfinished.stream().anyMatch(turns -> turns.mayStop);
  }

  /** The object is a part of a value of that memo's, which plain Java would give to later tasks. */
  void mustNotKeep(Object part, int table, int depth) {
    if (isTable(part)
        && tables.standingOf(part, depth + 1) == Standing.DISORDERED
        && sizeOf(part) > 1) {
      Statics.own(Meter.current())
          .blame(
              statics.memos.get(table).place()
                  + " keeps in its value, itself or as a copy,"
                  + IN_A_KEY
                  + adviceFor(part));
    }
  }

  /**
   * For rewritten code: a call is about to go through the object. Gives it if its order must not
   * show, and otherwise null.
   */
  public static @Nullable Object ifDisordered(@Nullable Object object, boolean isAuthorsCall) {
    Standing standing = standingOf(object, isAuthorsCall);
    if (standing == Standing.ORDERED && object != null && sizeOf(object) > 1) {
      KeyOrders orders = Statics.own(Meter.current()).misses.orders;
      orders.hasUsedAnOrder |= orders.mayStoreAlone();
    }
    return standing == Standing.DISORDERED ? object : null;
  }

  /**
   * For rewritten code: the same for a loop with {@link TidyTurns}. One that may stop is watched in
   * the fixed order too, since another task may stop before a turn that fails here.
   */
  public static @Nullable Object ifWatched(
      @Nullable Object object, boolean isAuthorsCall, boolean mayStop) {
    return switch (standingOf(object, isAuthorsCall)) {
      case OF_NO_KEY -> null;
      case ORDERED ->
          mayStop || Statics.own(Meter.current()).misses.orders.mayStoreAlone() ? object : null;
      case DISORDERED -> object;
    };
  }

  /** For rewritten code: precedes a call that goes through the object. */
  public static void goingThrough(@Nullable Object object) {
    Object table = ifDisordered(object, true);
    if (table != null) {
      Statics.own(Meter.current())
          .blame(Guards.here() + " goes through" + IN_A_KEY + adviceFor(table));
    }
  }

  /** For rewritten code: precedes {@code remove}, which takes the first such of a map's values. */
  public static void removingFrom(@Nullable Object object) {
    if (!isTable(object)) {
      goingThrough(object);
    }
  }

  /** For rewritten code: a call may ask the other about each element of the table in turn. */
  public static void asking(@Nullable Object table, @Nullable Object other, boolean isAuthorsCall) {
    if (isJobs(other) && standingOf(table, isAuthorsCall) != Standing.OF_NO_KEY) {
      goingThrough(table);
    }
  }

  /** For rewritten code: a call has put the elements of the one into the other. */
  public static void copied(@Nullable Object target, @Nullable Object source) {
    if (target == null || source == null) {
      return;
    }
    if (!isTable(target) || isLinked(bottomOf(target)) || isAuthors(target)) {
      goingThrough(source);
    } else if (bottomOf(target) instanceof TreeMap<?, ?> sorted) {
      if (ifWatched(source, true, false) != null && Ties.mayShow(source, sorted.comparator())) {
        goingThrough(source);
      }
    } else {
      addCopy(target, source);
    }
  }

  /** For rewritten code: a library has made a view or a copy of a table, which may be its own. */
  public static void derived(@Nullable Object made, @Nullable Object table) {
    if (made != null && table != null && isJobs(table)) {
      addCopy(made, table);
    }
  }

  private static void addCopy(Object copy, Object source) {
    Standing standing = standingOf(source, true);
    if (standing != Standing.OF_NO_KEY) {
      Misses misses = Statics.own(Meter.current()).misses;
      misses.orders.tables.addCopy(copy, standing, source, misses.depth);
    }
  }

  /** For rewritten code: a library is given the object. What it does with its own is not seen. */
  public static void handingOver(@Nullable Object object) {
    if (isJobs(object)) {
      goingThrough(object);
    }
  }

  private static int sizeOf(Object table) {
    return table instanceof Map<?, ?> map ? map.size() : ((Collection<?>) table).size();
  }

  /** Whether its methods are the author's or a library's. */
  private static boolean isJobs(@Nullable Object table) {
    return table != null && JobClassLoader.defined(bottomOf(table).getClass());
  }

  private static boolean isAuthors(Object table) {
    return isJobs(table)
        && !Meter.current()
            .statics
            .keyClasses
            .libraries
            .contains(bottomOf(table).getClass().getName());
  }

  /** Whether Java says in which order it iterates. */
  private static boolean isLinked(Object table) {
    return table.getClass() == LinkedHashSet.class || table.getClass() == LinkedHashMap.class;
  }

  /** A library goes through its own tables to hash them. */
  private static Standing standingOf(@Nullable Object object, boolean isAuthorsCall) {
    OwnStatics own = Meter.current().own;
    return own == null
            || own.misses.depth == 0
            || !(object instanceof Collection || object instanceof Map)
            || (!isAuthorsCall && bottomOf(object) instanceof JobObject)
        ? Standing.OF_NO_KEY
        : own.misses.orders.tables.standingOf(object, own.misses.depth);
  }

  static Object bottomOf(Object object) {
    Object shown = JdkViews.inside(object);
    return shown == null ? object : bottomOf(shown);
  }
}
