package quarry.runtime.sandbox;

import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An order of objects that is the same in every task. Numbers and enums ascend. Other objects come
 * as the static arrays and collections first list them, and the rest after those, strings
 * ascending. A job that has sorted tables may use one as a key, so there all that can be sorted
 * ascends.
 */
final class FixedOrder {
  private static final int MAX_NESTING = 5;
  private static final int PART_FUEL = 8;
  private static final int MAX_LISTED = 1_000;

  /** Where one object belongs. */
  private record Rank(String kind, @Nullable Comparable<Object> plain, long print, int hash) {}

  private static final Comparator<Rank> ASCENDING =
      Comparator.comparing(Rank::kind)
          .thenComparing(Rank::plain, Comparator.nullsFirst(Comparator.naturalOrder()))
          .thenComparingLong(Rank::print)
          .thenComparingInt(Rank::hash);

  /** It changes only while the job is loaded. */
  private final Map<Rank, Integer> listed = new HashMap<>();

  private final boolean sortsSets;
  private final boolean sortsMaps;

  FixedOrder(Reach reach) {
    List<String> calls =
        reach.present().stream()
            .filter(type -> reach.classes.isAuthors(type.name))
            .flatMap(type -> type.methods.values().stream())
            .filter(reach::isReached)
            .flatMap(method -> method.code().stream())
            .filter(InvokeInstruction.class::isInstance)
            .map(call -> Formulas.describe((InvokeInstruction) call))
            .distinct()
            .toList();
    sortsSets =
        calls.stream().anyMatch(Pattern.compile("(Tree|Sorted|Navigable)Set").asPredicate());
    sortsMaps =
        calls.stream().anyMatch(Pattern.compile("(Tree|Sorted|Navigable)Map").asPredicate());
  }

  /** Takes in what the static fields of that class list, unless that is long. */
  void follow(Class<?> type) {
    for (Field field : JobFields.declaredFields(type)) {
      Object value = Modifier.isStatic(field.getModifiers()) ? JobFields.read(field, null) : null;
      Collection<?> elements =
          value == null || KeyOrders.bottomOf(value) instanceof JobObject
              ? List.of()
              : elementsOf(value);
      if (elements.size() <= MAX_LISTED) {
        elements.stream()
            .filter(it -> !(it instanceof Number || it instanceof Character || it instanceof Enum))
            .forEach(it -> listed.putIfAbsent(rankOf(it), listed.size()));
      }
    }
  }

  /** Whether the keys of the set or map are in this order, with no tie. */
  boolean holds(Object table) {
    Comparator<Rank> order =
        Comparator.<Rank>comparingInt(it -> listed.getOrDefault(it, Integer.MAX_VALUE))
            .thenComparing(ASCENDING);
    Collection<?> keys = elementsOf(table);
    if ((table instanceof Map ? sortsMaps : sortsSets)
        && keys.stream().allMatch(Comparable.class::isInstance)) {
      if (isSortedNaturally(table) || keys.size() < 2) {
        return true;
      } else if (!keys.stream().allMatch(FixedOrder::isPlain)) {
        return false;
      }
      order = ASCENDING;
    }
    Rank last = null;
    for (Object key : keys) {
      Rank rank = rankOf(key);
      if (last != null && order.compare(last, rank) >= 0) {
        return false;
      }
      last = rank;
    }
    return true;
  }

  /** A library's linked tables claim to be so too. */
  private static boolean isSortedNaturally(Object table) {
    return KeyOrders.bottomOf(table) instanceof TreeMap<?, ?> tree
        && switch (table) {
          case SortedSet<?> set -> set.comparator() == null;
          case SortedMap<?, ?> map -> map.comparator() == null;
          default ->
              tree.comparator() == null
                  && Arrays.equals(
                      elementsOf(table).toArray(),
                      tree.keySet().toArray(),
                      (a, b) -> Identity.same(a, b) ? 0 : 1);
        };
  }

  private static Collection<?> elementsOf(Object object) {
    return switch (object) {
      case JobRecord _ -> List.of();
      case Object[] elements -> Arrays.asList(elements);
      case Collection<?> elements -> elements;
      case Map<?, ?> map -> map.keySet();
      default -> List.of();
    };
  }

  @SuppressWarnings("unchecked") // Only objects of one kind are compared.
  private static Rank rankOf(@Nullable Object object) {
    return new Rank(
        kindOf(object),
        isPlain(object) ? (Comparable<Object>) object : null,
        printOf(object, 0),
        hashOf(object));
  }

  /** A static object has one hash code in every task. A memo's has another in each. */
  private static int hashOf(@Nullable Object object) {
    Meter meter = Meter.current();
    return object instanceof JobObject
            && meter.statics.keyClasses.equalsOnlyItself(object)
            && (meter.own == null || meter.own.misses.tableOf(object) == null)
        ? Hashes.hashCode(object)
        : 0;
  }

  private static boolean isPlain(@Nullable Object object) {
    return object instanceof Enum
        || (object instanceof Comparable
            && !JobClassLoader.defined(object.getClass())
            && StaticCopier.isImmutableLeaf(object));
  }

  /** Equal collections may be of several classes. */
  private static String kindOf(@Nullable Object object) {
    if (object instanceof Enum<?> constant) {
      return constant.getDeclaringClass().getName();
    }
    return object != null && (isPlain(object) || JobClassLoader.defined(object.getClass()))
        ? object.getClass().getName()
        : "";
  }

  private static long printOf(@Nullable Object object, int nesting) {
    Meter.current().tick(PART_FUEL);
    if (object == null || nesting > MAX_NESTING) {
      return 0;
    } else if (StaticCopier.isImmutableLeaf(object)
        && !(object instanceof Set || object instanceof Map)) {
      return printOfPlain(object);
    }
    long print = kindOf(object).hashCode();
    if (Meter.current().statics.keyClasses.equalsOnlyItself(object)) {
      // It may be a node of a large graph, so only its own plain fields count.
      ObjectState state =
          ObjectState.canBeRead(object)
                  && (object instanceof JobObject || object.getClass().isArray())
              ? ObjectState.of(object, Set.of())
              : new ObjectState(List.of(), null);
      return printOfAll(state.parts(), Math.max(nesting, MAX_NESTING - 1))
          + (state.rest() instanceof Long digest ? digest : print);
    }
    return switch (object) {
      case JobObject _ -> print + printOfAll(KeyClasses.partsOf(object), nesting);
      case Set<?> set ->
          set.stream()
              .mapToLong(it -> ObjectState.mix(Long.MIN_VALUE, printOf(it, nesting + 1)))
              .sum();
      case Map<?, ?> map -> printOf(map.entrySet(), nesting);
      case BitSet bits ->
          Arrays.stream(bits.toLongArray()).reduce(Long.MIN_VALUE, ObjectState::mix);
      default -> print + printOfAll(KeyClasses.partsOf(object), nesting);
    };
  }

  private static long printOfAll(Collection<? extends @Nullable Object> parts, int nesting) {
    long print = ObjectState.mix(Long.MIN_VALUE, parts.size());
    for (Object part : parts) {
      print = ObjectState.mix(print, printOf(part, nesting + 1));
    }
    return print;
  }

  private static long printOfPlain(Object plain) {
    return switch (plain) {
      case Double number -> Double.doubleToLongBits(number);
      case Long number -> number;
      case Integer number -> number;
      default -> {
        String text = plain instanceof Enum<?> constant ? constant.name() : Texts.toString(plain);
        Meter.current().charge(text.length());
        yield text.chars().asLongStream().reduce(kindOf(plain).hashCode(), ObjectState::mix);
      }
    };
  }
}
