package quarry.runtime.sandbox.support;

import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * What a job gets for {@code HashMap} and {@code HashSet}. They keep insertion order, because the
 * JDK's order can show an address, but do not say so to {@code instanceof} or {@code getClass}.
 */
@SuppressWarnings("serial")
public final class HashTables {
  /** A job's {@code HashMap}. */
  public static class OfKeys<K, V> extends LinkedHashMap<K, V> {
    public OfKeys() {}

    public OfKeys(int capacity) {
      super(capacity);
    }

    public OfKeys(Map<? extends K, ? extends V> entries) {
      super(entries);
    }
  }

  /** A job's {@code HashSet}. */
  public static class OfElements<E> extends LinkedHashSet<E> {
    public OfElements() {}

    public OfElements(int capacity) {
      super(capacity);
    }

    public OfElements(Collection<? extends E> elements) {
      super(elements);
    }
  }

  /** What lies behind a job's {@code Map.of}, which may not be asked about null. */
  public static class WithoutNullKeys<K, V> extends LinkedHashMap<K, V> {
    @Override
    public @Nullable V get(Object key) {
      return super.get(Objects.requireNonNull(key));
    }

    @Override
    public V getOrDefault(Object key, V absent) {
      return super.getOrDefault(Objects.requireNonNull(key), absent);
    }

    @Override
    public boolean containsKey(Object key) {
      return super.containsKey(Objects.requireNonNull(key));
    }

    @Override
    public boolean containsValue(Object value) {
      return super.containsValue(Objects.requireNonNull(value));
    }
  }

  /** The same for {@code Set.of}. */
  public static class WithoutNulls<E> extends LinkedHashSet<E> {
    @Override
    public boolean contains(Object element) {
      return super.contains(Objects.requireNonNull(element));
    }
  }

  private static final MethodHandle MAP_OF_SET = JdkFields.getter(HashSet.class, "map");

  private HashTables() {}

  /** A hash map itself, or the one in which a hash set keeps its elements. */
  public static Map<?, ?> mapOf(Object table) {
    return (Map<?, ?>) (table instanceof HashSet ? JdkFields.read(MAP_OF_SET, table) : table);
  }

  @SuppressWarnings("NonApiType") // It stands in for the JDK's method.
  public static HashMap<?, ?> newHashMap(int entries) {
    return new OfKeys<>(notNegative(entries, "mappings"));
  }

  @SuppressWarnings("NonApiType")
  public static HashSet<?> newHashSet(int elements) {
    return new OfElements<>(notNegative(elements, "elements"));
  }

  private static int notNegative(int count, String what) {
    if (count < 0) {
      throw new IllegalArgumentException("Negative number of " + what + ": " + count);
    }
    return count;
  }

  public static Class<?> getClass(Object object) {
    Class<?> type =
        object instanceof Identity.Plain
            ? Object.class
            : FrozenCollections.jdkClassOf(GuardedViews.unwrap(object).getClass());
    if (object instanceof InflaterInputStream) {
      return type.getSuperclass();
    }
    return type == OfKeys.class ? HashMap.class : type == OfElements.class ? HashSet.class : type;
  }

  public static boolean isInstance(Class<?> type, @Nullable Object object) {
    return object != null
        && isAssignableFrom(type, object.getClass())
        && !(SequencedCollection.class.isAssignableFrom(type)
            && JdkViews.inside(GuardedViews.unwrap(object)) instanceof OfKeys);
  }

  /**
   * For rewritten code: precedes a store, which the JVM checks against the sandbox's supertypes.
   */
  public static void storing(@Nullable Object[] array, @Nullable Object element) {
    if (element != null && !isInstance(array.getClass().getComponentType(), element)) {
      throw new ArrayStoreException(Texts.getName(getClass(element)));
    }
  }

  /** For rewritten code: the JDK has filled this array. */
  public static void filled(@Nullable Object @Nullable [] array) {
    if (array != null && mayBeAdded(array.getClass().getComponentType())) {
      Costs.ofSize(array);
      Arrays.stream(array).forEach(element -> storing(array, element));
    }
  }

  /**
   * For rewritten code: the JDK will write to this array, or to the one that this list may show.
   * Returns what to give {@link #afterFilling}.
   */
  public static Object @Nullable [] beforeFilling(@Nullable Object target) {
    Object[] array = arrayIn(target);
    if (array == null || !mayBeAdded(array.getClass().getComponentType())) {
      return null;
    }
    Costs.ofSize(array);
    return array.clone();
  }

  /** For rewritten code: takes back the first store that plain Java refuses, and all later ones. */
  public static void afterFilling(Object target, Object @Nullable [] before) {
    Object[] array = before == null ? null : arrayIn(target);
    for (int i = 0; array != null && before != null && i < array.length; i++) {
      try {
        storing(array, array[i]);
      } catch (ArrayStoreException refused) {
        System.arraycopy(before, i, array, i, array.length - i);
        throw refused;
      }
    }
  }

  private static Object @Nullable [] arrayIn(@Nullable Object target) {
    return target == null || target instanceof Object[]
        ? (Object[]) target
        : arrayIn(JdkViews.inside(GuardedViews.unwrap(target)));
  }

  /** False for the supertypes that only the sandbox has given a class. */
  public static boolean isAssignableFrom(Class<?> type, Class<?> sub) {
    boolean isUnordered =
        OfKeys.class.isAssignableFrom(sub) || OfElements.class.isAssignableFrom(sub);
    boolean isNoRecord =
        type == Record.class && (Shape.isLambda(sub) || GuardedView.class.isAssignableFrom(sub));
    return type.isAssignableFrom(sub) && !isNoRecord && !(isUnordered && mayBeAdded(type));
  }

  public static @Nullable Object cast(Class<?> type, @Nullable Object object) {
    if (type.isInstance(object) && !isInstance(type, object)) {
      throw new ClassCastException("Cannot cast to " + type.getName());
    }
    return type.cast(object);
  }

  /** For rewritten code: a constructor checks the capacity first, and is not given the factor. */
  public static void checkLoadFactor(int capacity, float factor) {
    if (capacity >= 0 && (Float.isNaN(factor) || factor <= 0)) {
      throw new IllegalArgumentException("Illegal load factor: " + factor);
    }
  }

  /** Whether the sandbox gives this supertype to objects that do not have it in plain Java. */
  public static boolean mayBeAdded(@Nullable Class<?> type) {
    return type != null
        && (type == Record.class
            || (type.isAssignableFrom(OfKeys.class) && !type.isAssignableFrom(HashMap.class))
            || (type.isAssignableFrom(OfElements.class) && !type.isAssignableFrom(HashSet.class)));
  }
}
