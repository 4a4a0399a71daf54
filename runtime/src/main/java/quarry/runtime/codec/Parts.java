package quarry.runtime.codec;

import java.lang.invoke.MethodHandle;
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
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.api.BestMove;
import quarry.api.Solution;
import quarry.runtime.sandbox.support.HashTables;
import quarry.runtime.sandbox.support.JdkFields;
import quarry.runtime.sandbox.support.Ordered;

/** Takes an object of each {@link Kind} apart, and builds one of the same class from the parts. */
@SuppressWarnings({
  "unchecked",
  "rawtypes",
  "JdkObsolete",
  "UnnecessaryStringBuilder",
  "NullAway" // A job's values may be null.
})
final class Parts {
  /** The public way to make such an entry would hash its key. */
  private static final Class<?> SNAPSHOT =
      new LinkedHashMap<>(Map.of(0, 0)).firstEntry().getClass();

  private static final MethodHandle SET_KEY = JdkFields.setter(SNAPSHOT, "key");
  private static final MethodHandle SET_VALUE = JdkFields.setter(SNAPSHOT, "value");

  private Parts() {}

  static List<@Nullable Object> of(Kind kind, Object object) {
    if (kind.layout == Kind.Layout.FIELDS) {
      return fields(kind, object);
    } else if (object.getClass() == ArrayList.class) {
      return new ArrayList<>((List<?>) object);
    }
    List<Object> parts = new ArrayList<>(header(kind, object));
    addElements(object, parts);
    return parts;
  }

  /** Adds a collection's elements, or a map's keys and values in turn. */
  static void addElements(Object whole, List<@Nullable Object> parts) {
    if (whole instanceof Map<?, ?> map) {
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        parts.add(entry.getKey());
        parts.add(entry.getValue());
      }
      return;
    }
    for (Object element : (Collection<?>) whole) {
      parts.add(element);
      // A list of the job's, or of copies, may be far larger than the memory that it takes.
      Sizes.mustFit(parts.size());
    }
  }

  private static List<Object> header(Kind kind, Object whole) {
    return switch (kind) {
      case TREE_SET -> Arrays.asList(((TreeSet<?>) whole).comparator(), TreeShapes.of(whole));
      case TREE_MAP -> Arrays.asList(((TreeMap<?, ?>) whole).comparator(), TreeShapes.of(whole));
      case HEAP -> Collections.singletonList(((PriorityQueue<?>) whole).comparator());
      case ENUM_SET -> List.of(tokenOf(enumClassOf(whole, (Set<?>) whole)));
      case ENUM_MAP -> List.of(tokenOf(enumClassOf(whole, ((Map<?, ?>) whole).keySet())));
      case IMMUTABLE_SUBLIST -> List.of(Kinds.of(Views.bottom(whole)) == Kind.READ_ONLY_LIST);
      default -> List.of();
    };
  }

  private static Class<?> enumClassOf(Object whole, Set<?> keys) {
    return keys.isEmpty()
        ? SerialForm.enumClassOf(whole)
        : ((Enum<?>) keys.iterator().next()).getDeclaringClass();
  }

  /** Among the parts, an empty array stands for its element class. */
  private static Object tokenOf(Class<?> type) {
    return Array.newInstance(type, 0);
  }

  private static Class classOf(Object token) {
    return ((Object[]) token).getClass().getComponentType();
  }

  private static List<Object> fields(Kind kind, Object object) {
    return switch (kind) {
      case OWN_OBJECT, OWN_COLLECTION -> PlainObjects.fieldsOf(object);
      case TIME -> List.of(tokenOf(object.getClass()), new String(object.toString()));
      case WRAPPER -> Wrappers.parts(object);
      case VIEW -> Arrays.asList(Views.callOf(object), Views.shownBy(object));
      case ARRAY_VIEW -> Collections.singletonList(Views.shownBy(object));
      case COMBINATOR -> Combinators.parts(object);
      case COMPARATOR -> Orders.parts((Comparator<?>) object);
      default -> fieldsOfTheJdks(object);
    };
  }

  private static List<Object> fieldsOfTheJdks(Object object) {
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
      default -> throw new IllegalArgumentException("it has no fields that travel");
    };
  }

  /** Takes over the list. Throws one of the JDK's exceptions if the parts are of other types. */
  static Object build(Kind kind, List<@Nullable Object> parts) {
    List<Object> rest = parts.subList(kind.header, parts.size());
    return switch (kind.layout) {
      case ELEMENTS -> collection(kind, parts, rest);
      case PAIRS -> map(kind, parts, rest);
      case FIELDS -> other(kind, parts);
    };
  }

  private static Object collection(Kind kind, List<Object> parts, List<Object> elements) {
    return switch (kind) {
      case ARRAY_LIST -> parts;
      case LINKED_LIST -> new LinkedList<>(parts);
      case STACK -> filled(new Stack<>(), parts);
      case VECTOR -> new Vector<>(parts);
      case DEQUE -> new ArrayDeque<>(parts);
      case HEAP -> Presorted.heap((Comparator) parts.getFirst(), elements);
      case HASH_SET -> filled(new HashTables.OfElements<>(), parts);
      case LINKED_SET -> new LinkedHashSet<>(parts);
      case NULL_FREE_SET -> filled(new HashTables.WithoutNulls<>(), parts);
      case ENUM_SET -> filled(EnumSet.noneOf(classOf(parts.getFirst())), elements);
      case TREE_SET ->
          TreeShapes.impose(
              (String) parts.get(1), Presorted.set((Comparator) parts.getFirst(), elements));
      case TINY_SET ->
          parts.isEmpty() ? Collections.emptySet() : Collections.singleton(parts.getFirst());
      case READ_ONLY_LIST -> parts.stream().toList();
      case NULL_FREE_LIST -> List.copyOf(parts);
      case IMMUTABLE_SUBLIST ->
          ((boolean) parts.getFirst() ? elements.stream().toList() : List.copyOf(elements))
              .subList(0, elements.size());
      case EMPTY_LIST -> Collections.emptyList();
      case SINGLETON_LIST -> Collections.singletonList(parts.getFirst());
      case COPIES -> Collections.nCopies(parts.size(), parts.isEmpty() ? null : parts.getFirst());
      default -> throw onlyStored(kind);
    };
  }

  private static Object map(Kind kind, List<Object> parts, List<Object> pairs) {
    return switch (kind) {
      case HASH_MAP -> filled(new HashTables.OfKeys<>(), pairs);
      case LINKED_MAP -> filled(new LinkedHashMap<>(), pairs);
      case NULL_FREE_MAP -> filled(new HashTables.WithoutNullKeys<>(), pairs);
      case ENUM_MAP -> filled(new EnumMap(classOf(parts.getFirst())), pairs);
      case TREE_MAP ->
          TreeShapes.impose(
              (String) parts.get(1), Presorted.map((Comparator) parts.getFirst(), pairs));
      case TINY_MAP ->
          pairs.isEmpty()
              ? Collections.emptyMap()
              : Collections.singletonMap(pairs.get(0), pairs.get(1));
      case PARTITION ->
          Stream.of(false, true)
              .collect(
                  Collectors.partitioningBy(
                      key -> key,
                      Collectors.collectingAndThen(
                          Collectors.toList(), keys -> pairs.get(keys.getFirst() ? 3 : 1))));
      default -> throw onlyStored(kind);
    };
  }

  private static Object other(Kind kind, List<Object> parts) {
    Object first = parts.getFirst();
    return switch (kind) {
      case TIME -> Times.parse(classOf(first), (String) parts.get(1));
      case WRAPPER -> Wrappers.build(parts);
      case VIEW -> Views.make((String) first, parts.get(1));
      case ARRAY_VIEW -> Ordered.asList((Object[]) first);
      case COMBINATOR -> Combinators.build(parts);
      case COMPARATOR -> Orders.build(parts);
      case ENTRY -> new AbstractMap.SimpleEntry<>(first, parts.get(1));
      case READ_ONLY_ENTRY -> new AbstractMap.SimpleImmutableEntry<>(first, parts.get(1));
      case NULL_FREE_ENTRY -> Map.entry(first, parts.get(1));
      case SNAPSHOT_ENTRY -> {
        Object entry = new LinkedHashMap<>(Map.of(0, 0)).firstEntry();
        JdkFields.write(SET_KEY, entry, first);
        JdkFields.write(SET_VALUE, entry, parts.get(1));
        yield entry;
      }
      case BITS -> BitSet.valueOf((long[]) first);
      case TEXT -> new StringBuilder((String) first);
      case ATOMIC_BOOLEAN -> new AtomicBoolean((boolean) first);
      case ATOMIC_INT -> new AtomicInteger((int) first);
      case ATOMIC_LONG -> new AtomicLong((long) first);
      case ATOMIC_REFERENCE -> new AtomicReference<>(first);
      case PRECISION -> new MathContext((int) first, (RoundingMode) parts.get(1));
      case SOLUTION -> new Solution<>((double) first, (List<?>) parts.get(1));
      case BEST_MOVE -> new BestMove<>((int) first, (Optional<?>) parts.get(1));
      default -> throw onlyStored(kind);
    };
  }

  private static IllegalArgumentException onlyStored(Kind kind) {
    return new IllegalArgumentException(kind + " is only found in stored results");
  }

  private static Object filled(Collection<Object> collection, List<Object> elements) {
    collection.addAll(elements);
    return collection;
  }

  private static Object filled(Map<Object, Object> map, List<Object> pairs) {
    for (int i = 0; i < pairs.size(); i += 2) {
      map.put(pairs.get(i), pairs.get(i + 1));
    }
    return map;
  }
}
