package quarry.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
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
import quarry.runtime.sandbox.JdkFields;
import quarry.runtime.sandbox.JdkViews;
import quarry.runtime.sandbox.JobFields;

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
  READ_ONLY_LIST(List.class, parts -> parts.stream().toList()),
  DEQUE(ArrayDeque.class, ArrayDeque::new),
  HEAP(PriorityQueue.class, parts -> Presorted.heap(order(parts), rest(parts))),

  HASH_SET(HashSet.class, parts -> filled(new HashTables.OfElements<>(), parts, 0)),
  LINKED_SET(LinkedHashSet.class, LinkedHashSet::new),
  READ_ONLY_SET(Set.class, Kind::readOnlySet),
  TREE_SET(
      TreeSet.class,
      parts -> Bounds.narrow(Presorted.set(order(parts), rest(parts)), parts.getFirst())),
  READ_ONLY_TREE_SET(
      NavigableSet.class,
      parts -> Collections.unmodifiableNavigableSet((NavigableSet<?>) TREE_SET.build(parts))),
  ENUM_SET(EnumSet.class, parts -> filled(EnumSet.noneOf(enumClass(parts)), parts, 1)),

  HASH_MAP(HashMap.class, parts -> filled(new HashTables.OfKeys<>(), parts, 0)),
  LINKED_MAP(LinkedHashMap.class, parts -> filled(new LinkedHashMap<>(), parts, 0)),
  READ_ONLY_MAP(Map.class, Kind::readOnlyMap),
  TREE_MAP(
      TreeMap.class,
      parts -> Bounds.narrow(Presorted.map(order(parts), rest(parts), true), parts.getFirst())),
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
  /** A {@code BitSet} in a result of 0.1.0 or 0.2.0, whose export shows its words. */
  WORDS(BitSet.class, Kind::bits),
  TEXT(StringBuilder.class, parts -> new StringBuilder((String) parts.getFirst())),
  ATOMIC_INT(AtomicInteger.class, parts -> new AtomicInteger((int) parts.getFirst())),
  ATOMIC_LONG(AtomicLong.class, parts -> new AtomicLong((long) parts.getFirst())),
  ATOMIC_REFERENCE(AtomicReference.class, parts -> new AtomicReference<>(parts.getFirst())),
  PRECISION(
      MathContext.class, parts -> new MathContext((int) parts.get(0), (RoundingMode) parts.get(1))),
  COMPARATOR(Comparator.class, Orders::build),
  /** A class of the job's, as for {@code new Comparator<>() {...}}: the class, then its fields. */
  OWN_COMPARATOR(Comparator.class, OwnObjects::build),
  ATOMIC_BOOLEAN(AtomicBoolean.class, parts -> new AtomicBoolean((boolean) parts.getFirst())),
  SOLUTION(Solution.class, parts -> new Solution<>((double) parts.get(0), (List<?>) parts.get(1))),
  BEST_MOVE(
      BestMove.class, parts -> new BestMove<>((int) parts.get(0), (Optional<?>) parts.get(1))),
  // A map's views can lose elements and not gain any.
  KEYS(Set.class, parts -> asKeys(parts).keySet()),
  SORTED_KEYS(
      NavigableSet.class,
      parts ->
          Bounds.narrow(Presorted.map(order(parts), rest(parts), false), parts.getFirst())
              .navigableKeySet()),
  VALUES(
      Collection.class,
      parts -> {
        Map<Integer, Object> map = new LinkedHashMap<>();
        parts.forEach(value -> map.put(map.size(), value));
        return map.values();
      }),
  WRAPPER(Object.class, Wrappers::build),
  /** A collection or map of a class of the job's, which goes like {@link #OWN_COMPARATOR}. */
  OWN_COLLECTION(Object.class, OwnObjects::build),
  /** A view that goes with its original: a {@link Route}, its argument, and the original. */
  LINK(
      Object.class,
      _ -> {
        throw new IllegalArgumentException("a link is followed, not built");
      }),
  BITS(BitSet.class, Kind::bits),
  /** What {@code Collections.newSetFromMap} makes of a sorted map. */
  SET_FROM_TREE(
      Set.class,
      parts -> {
        Map<Object, Object> map = new TreeMap<>(order(parts));
        Set<Object> set = Collections.newSetFromMap((Map) map);
        map.putAll(Presorted.map(order(parts), rest(parts), false));
        map.replaceAll((_, _) -> true);
        return set;
      }),
  /** What {@code List.of} makes, which may not be asked about null. */
  NULL_FREE_LIST(List.class, List::copyOf),
  SINGLETON_LIST(List.class, parts -> Collections.singletonList(parts.getFirst())),
  COPIES(
      List.class,
      parts -> Collections.nCopies(parts.size(), parts.isEmpty() ? null : parts.getFirst())),
  NULL_FREE_SET(Set.class, parts -> filled(new HashTables.WithoutNulls<>(), parts, 0)),
  NULL_FREE_MAP(Map.class, parts -> filled(new HashTables.WithoutNullKeys<>(), parts, 0)),
  /**
   * A list over an array that is no {@code Object[]}. The name of its element class comes first,
   * and the {@link Decoder} puts an empty array in its place.
   */
  TYPED_LIST(List.class, parts -> Arrays.asList(rest(parts).toArray((Object[]) parts.getFirst()))),
  /** What {@code Function.identity}, {@code andThen}, {@code negate} and the like make. */
  COMBINATOR(Object.class, Combinators::build);

  static final List<Kind> ALL = List.of(values());

  private static final Pattern READ_ONLY =
      Pattern.compile(
          "java\\.util\\.(ImmutableCollections.+|KeyValueHolder|AbstractMap.SimpleImmutableEntry"
              + "|stream.Collectors.Partition"
              + "|Collections.(Unmodifiable|Empty|Singleton|Copies).+)");

  private static final String WRAPPERS = "java.util.Collections$Unmodifiable";

  private static final Pattern VIEW_OF_MAP = Pattern.compile("java\\.util\\.\\w+Map(View)?\\$.+");

  private static final Class<?> LIST_N = List.of().getClass();
  private static final MethodHandle ALLOWS_NULLS = JdkFields.getter(LIST_N, "allowNulls");

  /** The classes that have kinds of their own, though they are not public. */
  private static final Map<Class<?>, Kind> EXACTLY =
      Map.of(
          List.of(0).getClass(),
          NULL_FREE_LIST,
          Collections.singletonList(0).getClass(),
          SINGLETON_LIST,
          Collections.nCopies(0, 0).getClass(),
          COPIES,
          HashTables.WithoutNulls.class,
          NULL_FREE_SET,
          HashTables.WithoutNullKeys.class,
          NULL_FREE_MAP);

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

  /**
   * A view, or a job's collection that cannot go whole, goes as the JDK's class that is most like
   * it.
   */
  static @Nullable Kind of(Object object) {
    if (object.getClass() == ArrayList.class) {
      return ARRAY_LIST;
    } else if (object.getClass() == LIST_N) {
      return (boolean) JdkFields.read(ALLOWS_NULLS, object) ? READ_ONLY_LIST : NULL_FREE_LIST;
    }
    Kind kind = BY_CLASS.get(object.getClass());
    Object shown = kind == null || kind == WRAPPER ? null : Views.shownBy(object);
    return shown == null ? kind : kind.over(shown, object);
  }

  /** A view can do no more than what it shows, and looks keys up as that does. */
  private Kind over(Object shown, Object view) {
    Kind ofShown = of(shown);
    Kind kind = this;
    if (this == FIXED_SIZE_LIST) {
      return shown.getClass() == Object[].class ? this : TYPED_LIST;
    } else if (this == ARRAY_LIST && (ofShown == FIXED_SIZE_LIST || ofShown == TYPED_LIST)) {
      return ofShown;
    } else if (ofShown == NULL_FREE_LIST && view instanceof List<?> list && !list.isEmpty()) {
      // The JDK has only one such list that is empty.
      return ofShown;
    } else if (this == LINKED_SET && ofShown == HASH_MAP) {
      return HASH_SET;
    } else if ((this == KEYS || this == LINKED_SET)
        && shown instanceof SortedMap
        && !view.getClass().getName().contains("Entry")) {
      kind = this == KEYS ? SORTED_KEYS : SET_FROM_TREE;
    }
    return ofShown == null || ofShown.canChange() ? kind : kind.readOnly();
  }

  private Kind readOnly() {
    return switch (this) {
      case ARRAY_LIST, VALUES -> READ_ONLY_LIST;
      case KEYS, LINKED_SET -> READ_ONLY_SET;
      case SORTED_KEYS, TREE_SET, SET_FROM_TREE -> READ_ONLY_TREE_SET;
      case LINKED_MAP -> READ_ONLY_MAP;
      case TREE_MAP -> READ_ONLY_TREE_MAP;
      default -> this;
    };
  }

  /** The plain kind that stands for a view or a job's own collection in a result. */
  static Kind faceOf(Object object) {
    return object instanceof Map.Entry ? ENTRY : object instanceof Map ? LINKED_MAP : ARRAY_LIST;
  }

  private static @Nullable Kind find(Class<?> type) {
    boolean readOnly = READ_ONLY.matcher(type.getName()).matches();
    if (EXACTLY.containsKey(type)) {
      return EXACTLY.get(type);
    } else if (type.isHidden() && type.getPackageName().equals("java.util.function")) {
      return Combinators.includes(type) ? COMBINATOR : null;
    }
    for (Kind kind : CLASSES) {
      if (kind.arrivesAs.isAssignableFrom(type)) {
        return kind;
      }
    }
    if (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type)) {
      if (type.getName().startsWith(WRAPPERS)) {
        return WRAPPER;
      } else if (JobFields.canMake(type) && OwnObjects.fieldsTravel(type)) {
        return OWN_COLLECTION;
      } else if (type.getClassLoader() == null
          && !(Modifier.isPublic(type.getModifiers()) || readOnly || JdkViews.showsAnother(type))) {
        // It is a view, and nothing says of what.
        return null;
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
      return readOnly ? READ_ONLY_LIST : List.class.isAssignableFrom(type) ? ARRAY_LIST : VALUES;
    } else if (Map.Entry.class.isAssignableFrom(type)) {
      return readOnly ? READ_ONLY_ENTRY : ENTRY;
    }
    if (!Comparator.class.isAssignableFrom(type) || Record.class.isAssignableFrom(type)) {
      return null;
    }
    return type.getClassLoader() == null
        ? COMPARATOR
        : JobFields.canMake(type) ? OWN_COMPARATOR : null;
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
      case READ_ONLY_TREE_MAP, READ_ONLY_ENTRY, PRECISION, COMPARATOR, WRAPPER -> false;
      case SOLUTION, BEST_MOVE, NULL_FREE_LIST, SINGLETON_LIST, COPIES, COMBINATOR -> false;
      default -> true;
    };
  }

  /** Whether it built a collection or an entry, and not one of the JDK's shared empty ones. */
  boolean isAlwaysNew(Object built) {
    if (!isCollection() && !isMap()) {
      return this == ENTRY || this == READ_ONLY_ENTRY;
    }
    return canChange()
        || !(built instanceof Map<?, ?> map ? map.isEmpty() : ((Collection<?>) built).isEmpty());
  }

  boolean isReadOnlyList() {
    return arrivesAs == List.class && !canChange();
  }

  /** Whether its parts are the fields of one of the job's classes. */
  boolean isOwn() {
    return this == OWN_COMPARATOR || this == OWN_COLLECTION;
  }

  /** Whether Java leaves the order of its elements open. */
  boolean isUnordered() {
    return this == HASH_SET || this == HASH_MAP || this == HEAP;
  }

  /** For an object of this kind that cannot change. */
  boolean equalsOnlyItself(Object object) {
    return this == COMPARATOR
        ? Orders.equalsOnlyItself(object)
        : this == COMBINATOR
            || (this == WRAPPER
                && !(object instanceof List || object instanceof Set || object instanceof Map));
  }

  /** How many parts precede the elements. */
  int header() {
    return switch (this) {
      case HEAP, TREE_SET, READ_ONLY_TREE_SET, TREE_MAP, READ_ONLY_TREE_MAP, ENUM_SET, ENUM_MAP ->
          1;
      case SORTED_KEYS, SET_FROM_TREE, TYPED_LIST -> 1;
      default -> 0;
    };
  }

  List<@Nullable Object> parts(Object object) {
    if (isOwn()) {
      return OwnObjects.parts(object);
    } else if (this == WRAPPER) {
      return Wrappers.parts(object);
    } else if (this == COMBINATOR) {
      return Combinators.parts(object);
    } else if (!isCollection() && !isMap()) {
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
      default -> Orders.parts((Comparator<?>) object);
    };
  }

  /** An empty array stands for its element class. */
  private static Object headerOf(Object collection) {
    return switch (collection) {
      case SortedSet<?> set -> Bounds.of(set, set.comparator());
      case SortedMap<?, ?> map -> Bounds.of(map, map.comparator());
      case List<?> list -> new String(Views.bottom(list).getClass().componentType().getTypeName());
      case PriorityQueue<?> queue -> queue.comparator();
      case EnumSet<?> set when !set.isEmpty() ->
          Array.newInstance(set.iterator().next().getDeclaringClass(), 0);
      case EnumMap<?, ?> map when !map.isEmpty() ->
          Array.newInstance(map.keySet().iterator().next().getDeclaringClass(), 0);
      case Set<?> keys when !(keys instanceof EnumSet) -> headerOf(Views.shownBy(keys));
      default -> Array.newInstance(Insides.enumClassOf(collection), 0);
    };
  }

  private static Comparator<Object> order(List<Object> parts) {
    return Bounds.comparatorOf(parts.getFirst());
  }

  private static Object bits(List<Object> parts) {
    return BitSet.valueOf((long[]) parts.getFirst());
  }

  private static List<Object> rest(List<Object> parts) {
    return parts.subList(1, parts.size());
  }

  // These two give the classes that have their kinds, where there are such.

  private static Object readOnlySet(List<Object> parts) {
    return switch (parts.size()) {
      case 0 -> Collections.emptySet();
      case 1 -> Collections.singleton(parts.getFirst());
      default -> Collections.unmodifiableSet(new LinkedHashSet<>(parts));
    };
  }

  private static Object readOnlyMap(List<Object> parts) {
    return switch (parts.size()) {
      case 0 -> Collections.emptyMap();
      case 2 -> Collections.singletonMap(parts.get(0), parts.get(1));
      default -> Collections.unmodifiableMap((Map<?, ?>) LINKED_MAP.build(parts));
    };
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

  private static Map<Object, Object> asKeys(List<Object> keys) {
    Map<Object, Object> map = new LinkedHashMap<>();
    keys.forEach(key -> map.put(key, null));
    return map;
  }
}
