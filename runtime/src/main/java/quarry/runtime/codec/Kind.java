package quarry.runtime.codec;

import java.lang.reflect.Array;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.api.BestMove;
import quarry.api.Solution;
import quarry.runtime.sandbox.HashTables;
import quarry.runtime.sandbox.JobObject;

/**
 * The JDK's objects that travel as a list of parts, and are built again from those. A collection's
 * parts are its elements in its own order, after its comparator or enum class if it has one. Stored
 * values hold the ordinals, so add new kinds at the end.
 */
@SuppressWarnings({
  "unchecked",
  "rawtypes",
  "JdkObsolete",
  "UnnecessaryStringBuilder",
  "NullAway", // A job's values may be null.
  "ImmutableEnumChecker"
})
enum Kind {
  ARRAY_LIST(ArrayList.class, parts -> parts),
  LINKED_LIST(LinkedList.class, LinkedList::new),
  STACK(Stack.class, parts -> filled(new Stack<>(), parts, 0)),
  VECTOR(Vector.class, Vector::new),
  FIXED_SIZE_LIST(List.class, parts -> Arrays.asList(parts.toArray())),
  READ_ONLY_LIST(List.class, Collections::unmodifiableList),
  DEQUE(ArrayDeque.class, ArrayDeque::new),
  /** Elements that are added in the order of a heap's array stay in those places. */
  HEAP(PriorityQueue.class, parts -> filled(new PriorityQueue<>(order(parts)), parts, 1)),

  HASH_SET(HashSet.class, parts -> filled(new HashTables.OfElements<>(), parts, 0)),
  LINKED_SET(LinkedHashSet.class, LinkedHashSet::new),
  READ_ONLY_SET(Set.class, parts -> Collections.unmodifiableSet(new LinkedHashSet<>(parts))),
  TREE_SET(
      TreeSet.class,
      parts ->
          Bounds.narrow(
              (TreeSet<Object>) filled(new TreeSet<>(order(parts)), parts, 1), parts.getFirst())),
  READ_ONLY_TREE_SET(
      NavigableSet.class,
      parts -> Collections.unmodifiableNavigableSet((NavigableSet<?>) TREE_SET.build(parts))),
  ENUM_SET(EnumSet.class, parts -> filled(EnumSet.noneOf(enumClass(parts)), parts, 1)),

  HASH_MAP(HashMap.class, parts -> filled(new HashTables.OfKeys<>(), parts, 0)),
  LINKED_MAP(LinkedHashMap.class, parts -> filled(new LinkedHashMap<>(), parts, 0)),
  READ_ONLY_MAP(
      Map.class, parts -> Collections.unmodifiableMap((Map<?, ?>) LINKED_MAP.build(parts))),
  TREE_MAP(
      TreeMap.class,
      parts ->
          Bounds.narrow(
              (TreeMap<Object, Object>) filled(new TreeMap<>(order(parts)), parts, 1),
              parts.getFirst())),
  READ_ONLY_TREE_MAP(
      NavigableMap.class,
      parts -> Collections.unmodifiableNavigableMap((NavigableMap<?, ?>) TREE_MAP.build(parts))),
  ENUM_MAP(EnumMap.class, parts -> filled(new EnumMap(enumClass(parts)), parts, 1)),

  ENTRY(
      AbstractMap.SimpleEntry.class,
      parts -> new AbstractMap.SimpleEntry<>(parts.get(0), parts.get(1))),
  READ_ONLY_ENTRY(
      AbstractMap.SimpleImmutableEntry.class,
      parts -> new AbstractMap.SimpleImmutableEntry<>(parts.get(0), parts.get(1))),
  BITS(BitSet.class, parts -> BitSet.valueOf((long[]) parts.getFirst())),
  TEXT(StringBuilder.class, parts -> new StringBuilder((String) parts.getFirst())),
  ATOMIC_INT(AtomicInteger.class, parts -> new AtomicInteger((int) parts.getFirst())),
  ATOMIC_LONG(AtomicLong.class, parts -> new AtomicLong((long) parts.getFirst())),
  ATOMIC_REFERENCE(AtomicReference.class, parts -> new AtomicReference<>(parts.getFirst())),
  PRECISION(
      MathContext.class, parts -> new MathContext((int) parts.get(0), (RoundingMode) parts.get(1))),
  COMPARATOR(Comparator.class, Orders::build),
  /** A class of the job's, as for {@code new Comparator<>() {...}}: the class, then its fields. */
  OWN_COMPARATOR(Comparator.class, Orders::buildOwn),
  ATOMIC_BOOLEAN(AtomicBoolean.class, parts -> new AtomicBoolean((boolean) parts.getFirst())),
  SOLUTION(Solution.class, parts -> new Solution<>((double) parts.get(0), (List<?>) parts.get(1))),
  BEST_MOVE(
      BestMove.class, parts -> new BestMove<>((int) parts.get(0), (Optional<?>) parts.get(1))),
  // A map's views can lose elements and not gain any.
  KEYS(Set.class, parts -> asKeys(new LinkedHashMap<>(), parts, 0).keySet()),
  SORTED_KEYS(
      NavigableSet.class,
      parts ->
          Bounds.narrow(asKeys(new TreeMap<>(order(parts)), parts, 1), parts.getFirst())
              .navigableKeySet()),
  VALUES(
      Collection.class,
      parts -> {
        Map<Integer, Object> map = new LinkedHashMap<>();
        parts.forEach(value -> map.put(map.size(), value));
        return map.values();
      });

  static final List<Kind> ALL = List.of(values());

  private static final Pattern READ_ONLY =
      Pattern.compile(
          "java\\.util\\.(ImmutableCollections.+|KeyValueHolder|AbstractMap.SimpleImmutableEntry"
              + "|Collections.(Unmodifiable|Empty|Singleton|Copies).+)");

  private static final Pattern VIEW_OF_MAP = Pattern.compile("java\\.util\\.\\w+Map\\$.+");

  /** The kinds that are one class each, the most specific first. */
  private static final List<Kind> CLASSES =
      List.of(
          ARRAY_LIST,
          LINKED_LIST,
          STACK,
          VECTOR,
          HEAP,
          ENUM_SET,
          ENUM_MAP,
          BITS,
          TEXT,
          ATOMIC_BOOLEAN,
          ATOMIC_INT,
          ATOMIC_LONG,
          ATOMIC_REFERENCE,
          PRECISION,
          SOLUTION,
          BEST_MOVE);

  private static final ClassValue<@Nullable Kind> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected @Nullable Kind computeValue(Class<?> type) {
          return find(type);
        }
      };

  /** What {@link #build} gives. */
  final Class<?> arrivesAs;

  private final Function<List<Object>, Object> builder;

  Kind(Class<?> arrivesAs, Function<List<Object>, Object> builder) {
    this.arrivesAs = arrivesAs;
    this.builder = builder;
  }

  /** A view, or a collection class of the job's, goes as the JDK's class that is most like it. */
  static @Nullable Kind of(Object object) {
    if (object.getClass() == ArrayList.class) {
      return ARRAY_LIST;
    }
    Kind kind = BY_CLASS.get(object.getClass());
    Object shown = kind == ARRAY_LIST ? Views.shownBy(object) : null;
    Kind ofShown = shown == null ? null : of(shown);
    return ofShown == FIXED_SIZE_LIST || ofShown == READ_ONLY_LIST ? ofShown : kind;
  }

  private static @Nullable Kind find(Class<?> type) {
    boolean readOnly = READ_ONLY.matcher(type.getName()).matches();
    for (Kind kind : CLASSES) {
      if (kind.arrivesAs.isAssignableFrom(type)) {
        return kind;
      }
    }
    if (Collection.class.isAssignableFrom(type) && VIEW_OF_MAP.matcher(type.getName()).matches()) {
      return SortedSet.class.isAssignableFrom(type)
          ? SORTED_KEYS
          : Set.class.isAssignableFrom(type) ? KEYS : VALUES;
    } else if (SortedSet.class.isAssignableFrom(type)) {
      return readOnly ? READ_ONLY_TREE_SET : TREE_SET;
    } else if (SortedMap.class.isAssignableFrom(type)) {
      return readOnly ? READ_ONLY_TREE_MAP : TREE_MAP;
    } else if (Set.class.isAssignableFrom(type)) {
      return readOnly
          ? READ_ONLY_SET
          : type == HashSet.class || type == HashTables.OfElements.class ? HASH_SET : LINKED_SET;
    } else if (Map.class.isAssignableFrom(type)) {
      return readOnly
          ? READ_ONLY_MAP
          : type == HashMap.class || type == HashTables.OfKeys.class ? HASH_MAP : LINKED_MAP;
    } else if (Queue.class.isAssignableFrom(type)) {
      return ArrayDeque.class.isAssignableFrom(type) ? DEQUE : null;
    } else if (type == Arrays.asList().getClass()) {
      return FIXED_SIZE_LIST;
    } else if (Collection.class.isAssignableFrom(type)) {
      return readOnly ? READ_ONLY_LIST : ARRAY_LIST;
    } else if (Map.Entry.class.isAssignableFrom(type)) {
      return readOnly ? READ_ONLY_ENTRY : ENTRY;
    }
    if (!Comparator.class.isAssignableFrom(type) || Record.class.isAssignableFrom(type)) {
      return null;
    }
    return type.getClassLoader() == null
        ? COMPARATOR
        : type.getSuperclass() == Object.class ? OWN_COMPARATOR : null;
  }

  boolean isMap() {
    return Map.class.isAssignableFrom(arrivesAs);
  }

  boolean isCollection() {
    return Collection.class.isAssignableFrom(arrivesAs);
  }

  boolean canChange() {
    return switch (this) {
      case READ_ONLY_LIST, READ_ONLY_SET, READ_ONLY_TREE_SET, READ_ONLY_MAP -> false;
      case READ_ONLY_TREE_MAP, READ_ONLY_ENTRY, PRECISION, COMPARATOR, OWN_COMPARATOR -> false;
      case SOLUTION, BEST_MOVE -> false;
      default -> true;
    };
  }

  /** How many parts precede the elements. */
  int header() {
    return switch (this) {
      case HEAP, TREE_SET, READ_ONLY_TREE_SET, TREE_MAP, READ_ONLY_TREE_MAP, ENUM_SET, ENUM_MAP ->
          1;
      case SORTED_KEYS -> 1;
      default -> 0;
    };
  }

  List<@Nullable Object> parts(Object object) {
    if (!isCollection() && !isMap()) {
      return fields(object);
    } else if (object.getClass() == ArrayList.class) {
      return new ArrayList<>((List<?>) object);
    }
    List<Object> parts = new ArrayList<>();
    if (header() > 0) {
      parts.add(headerOf(object));
    }
    if (isMap()) {
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) object).entrySet()) {
        parts.add(entry.getKey());
        parts.add(entry.getValue());
      }
    } else {
      for (Object element : (Collection<?>) object) {
        parts.add(element);
        // A list of the job's, or of copies, may be far larger than the memory that it takes.
        Output.mustFit(parts.size());
      }
    }
    return parts;
  }

  /** Takes over the list. Throws one of the JDK's exceptions if the parts are of other types. */
  Object build(List<@Nullable Object> parts) {
    return builder.apply(parts);
  }

  private static List<Object> fields(Object object) {
    return switch (object) {
      case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
      case BitSet bits -> List.of((Object) bits.toLongArray());
      case StringBuilder text -> List.of(text.toString());
      case AtomicBoolean flag -> List.of(flag.get());
      case AtomicInteger number -> List.of(number.get());
      case AtomicLong number -> List.of(number.get());
      case AtomicReference<?> reference -> Collections.singletonList(reference.get());
      case Solution<?> solution -> Arrays.asList(solution.cost(), solution.path());
      case BestMove<?> best -> Arrays.asList(best.score(), best.move());
      case MathContext context -> List.of(context.getPrecision(), context.getRoundingMode());
      case JobObject own -> Orders.partsOfOwn(own);
      default -> Orders.parts((Comparator<?>) object);
    };
  }

  /** An empty array stands for its element class. */
  private static Object headerOf(Object collection) {
    return switch (collection) {
      case SortedSet<?> set -> Bounds.of(set, set.comparator());
      case SortedMap<?, ?> map -> Bounds.of(map, map.comparator());
      case PriorityQueue<?> queue -> queue.comparator();
      case EnumSet<?> set when !set.isEmpty() ->
          Array.newInstance(set.iterator().next().getDeclaringClass(), 0);
      case EnumMap<?, ?> map when !map.isEmpty() ->
          Array.newInstance(map.keySet().iterator().next().getDeclaringClass(), 0);
      default -> Array.newInstance(Insides.enumClassOf(collection), 0);
    };
  }

  private static Comparator<Object> order(List<Object> parts) {
    return Bounds.comparatorOf(parts.getFirst());
  }

  private static Class enumClass(List<Object> parts) {
    return ((Enum[]) parts.getFirst()).getClass().getComponentType();
  }

  private static Object filled(Collection<Object> collection, List<Object> parts, int from) {
    for (int i = from; i < parts.size(); i++) {
      collection.add(parts.get(i));
    }
    return collection;
  }

  private static Object filled(Map<Object, Object> map, List<Object> parts, int from) {
    for (int i = from; i < parts.size(); i += 2) {
      map.put(parts.get(i), parts.get(i + 1));
    }
    return map;
  }

  private static <M extends Map<Object, Object>> M asKeys(M map, List<Object> parts, int from) {
    parts.subList(from, parts.size()).forEach(key -> map.put(key, null));
    return map;
  }
}
