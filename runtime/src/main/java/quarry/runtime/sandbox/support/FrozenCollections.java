package quarry.runtime.sandbox.support;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Modifier;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Freezes the JDK's collections, entries and bit sets. An initialiser gets each mutable one in a
 * {@link Freezable} subclass, so that the barrier also stops the writes that the JDK makes itself.
 * One that it got in any other way cannot be frozen. See journal/frozen-collections.md.
 */
public final class FrozenCollections {
  /**
   * {@code Vector} and {@code Stack} are left out: their reads hold a lock while job code runs, so
   * tasks that shared them could deadlock.
   */
  public static final Set<Class<?>> FREEZABLE =
      Set.of(
          ArrayList.class,
          LinkedList.class,
          ArrayDeque.class,
          PriorityQueue.class,
          LinkedHashMap.class,
          LinkedHashSet.class,
          TreeMap.class,
          TreeSet.class,
          EnumMap.class,
          BitSet.class,
          AbstractMap.SimpleEntry.class,
          HashTables.OfKeys.class,
          HashTables.OfElements.class,
          HashTables.WithoutNullKeys.class,
          HashTables.WithoutNulls.class);

  /** These change only by calls to what their fields hold, once a map's views are settled. */
  private static final Pattern WRAPPERS =
      Pattern.compile(
          "java\\.util\\.(Collections.(Unmodifiable|Empty|Singleton|Copies|SetFromMap).*"
              + "|ReverseOrderListView.*|AbstractMap.(\\d|SimpleImmutableEntry)|KeyValueHolder"
              + "|stream.Collectors.Partition)|jdk.internal.util.NullableKeyValueHolder");

  private static final Pattern IMMUTABLE_LISTS =
      Pattern.compile("java\\.util\\.ImmutableCollections.(List12|ListN|SubList)");

  /** A job's class may extend these, and then keeps all that it holds in fields of its own. */
  private static final Pattern STATELESS_BASES =
      Pattern.compile("java\\.lang\\.(Object|Record|Enum)|java\\.util\\.Abstract\\w+");

  private static final List<String> CACHED = List.of("keySet", "values", "entrySet");

  private static final Class<?> SUB_MAP =
      new TreeMap<>().descendingMap().getClass().getSuperclass();
  private static final MethodHandle FROM_START = JdkFields.getter(SUB_MAP, "fromStart");
  private static final MethodHandle TO_END = JdkFields.getter(SUB_MAP, "toEnd");

  private FrozenCollections() {}

  /** What an initialiser gets in place of a new object that nothing else refers to yet. */
  @SuppressWarnings("unchecked")
  public static <T> T adopt(T fresh) {
    return Initialisers.areRunning() && FREEZABLE.contains(fresh.getClass())
        ? (T) JdkFields.copyAs(CollectionClasses.freezable(fresh.getClass()), fresh)
        : fresh;
  }

  /** For generated code: a task's clone of a frozen collection is an ordinary one. */
  public static Object cloned(Object clone) {
    Class<?> type = jdkClassOf(clone.getClass());
    return adopt(type == clone.getClass() ? clone : JdkFields.copyAs(type, clone));
  }

  /** The class that a generated subclass stands for, or else the class itself. */
  public static Class<?> jdkClassOf(Class<?> type) {
    return Freezable.class.isAssignableFrom(type) && !JobClassLoader.defined(type)
        ? type.getSuperclass()
        : type;
  }

  /** Precedes a write to a freezable collection, to an enum set, or to a list's array. */
  public static void writing(Object root) {
    if (root instanceof Object[] array) {
      Guards.writing(array);
    } else if (root instanceof Freezable collection ? collection.isFrozen$() : Frozen.holds(root)) {
      throw Frozen.refuseWrite(root);
    }
  }

  /** For rewritten code: an enum set cannot be subclassed, so its barrier is at the call. */
  public static void writingIfEnumSet(@Nullable Object operand) {
    if (operand instanceof EnumSet) {
      writing(operand);
    }
  }

  /** For rewritten code: the same for the iterator of {@code source}. */
  public static Iterator<Object> guardIfEnumSet(Iterator<Object> iterator, Object source) {
    return source instanceof EnumSet ? GuardedViews.of(iterator, source) : iterator;
  }

  /** Whether {@link #freeze} has a say about this object. */
  static boolean covers(Object object) {
    return object instanceof Collection
        || object instanceof Map
        || object instanceof Map.Entry
        || object instanceof BitSet;
  }

  /**
   * Freezes the JDK's part of an object, and hands over what that holds, in a fixed order. The
   * caller freezes those, an enum set itself, and the fields of a job's class.
   *
   * @return whether it could be frozen
   */
  static boolean freeze(Object object, Consumer<@Nullable Object> parts) {
    Class<?> type = baseOf(object);
    if (object instanceof Freezable collection) {
      if (object instanceof BitSet bits) {
        var _ = bits.clone(); // The first clone trims its original.
      }
      collection.freeze$();
      // The job's overrides could hide elements. A twin of the JDK's class has none.
      addContents(type == object.getClass() ? object : JdkFields.copyAs(type, object), parts);
    } else if (object instanceof GuardedView view) {
      parts.accept(view.root());
      if (object instanceof Map.Entry) {
        addContents(object, parts); // The map may have lost it.
      }
      return !isRangeOfTree(view.shown());
    } else if (object instanceof EnumSet || IMMUTABLE_LISTS.matcher(type.getName()).matches()) {
      addContents(object, parts);
    } else if (WRAPPERS.matcher(type.getName()).matches()) {
      JdkFields.referencesOf(type, object).forEach(parts);
    } else {
      return type != object.getClass() && STATELESS_BASES.matcher(type.getName()).matches();
    }
    return true;
  }

  /** For a job's object that extends a JDK collection: a twin with none of the job's overrides. */
  static Optional<Object> jdkPartOf(JobInstance own) {
    Class<?> type = baseOf(own);
    return covers(own)
            && !STATELESS_BASES.matcher(type.getName()).matches()
            && !Modifier.isAbstract(type.getModifiers())
        ? Optional.of(JdkFields.copyAs(type, own))
        : Optional.empty();
  }

  private static Class<?> baseOf(Object object) {
    Class<?> type = object.getClass();
    while (JobClassLoader.defined(type)) {
      type = type.getSuperclass();
    }
    return type;
  }

  private static void addContents(Object object, Consumer<@Nullable Object> parts) {
    switch (object) {
      case SortedMap<?, ?> map -> parts.accept(map.comparator());
      case SortedSet<?> set -> parts.accept(set.comparator());
      case PriorityQueue<?> queue -> parts.accept(queue.comparator());
      default -> {}
    }
    switch (object) {
      case Collection<?> elements -> elements.forEach(parts);
      case Map<?, ?> map ->
          map.forEach((key, value) -> {
            parts.accept(key);
            parts.accept(value);
          });
      case Map.Entry<?, ?> entry -> {
        parts.accept(entry.getKey());
        parts.accept(entry.getValue());
      }
      default -> {}
    }
  }

  /**
   * The JDK makes a map's views on first use and keeps them, so tasks would race to. Gives all that
   * a wrapper then holds.
   */
  static List<?> settleViews(Map<?, ?> map) {
    List<Supplier<?>> views = List.of(map::keySet, map::values, map::entrySet);
    for (int i = 0; i < views.size(); i++) {
      if (!JobClassLoader.defined(map.getClass()) || isInherited(map.getClass(), CACHED.get(i))) {
        var _ = views.get(i).get();
      }
    }
    boolean wraps = WRAPPERS.matcher(map.getClass().getName()).matches();
    return wraps ? JdkFields.referencesOf(map.getClass(), map) : List.of();
  }

  private static boolean isInherited(Class<?> type, String name) {
    return Arrays.stream(type.getMethods())
        .filter(
            method -> method.getName().equals(name) && !Modifier.isAbstract(method.getModifiers()))
        .anyMatch(method -> !JobClassLoader.defined(method.getDeclaringClass()));
  }

  /** A range counts its size in a field of its own, so two tasks that read it could go wrong. */
  static boolean isRangeOfTree(@Nullable Object view) {
    return view != null
        && (SUB_MAP.isInstance(view)
            ? !((boolean) JdkFields.read(FROM_START, view)
                && (boolean) JdkFields.read(TO_END, view))
            : isRangeOfTree(JdkViews.inside(view)));
  }
}
