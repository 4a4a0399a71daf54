package quarry.runtime.sandbox;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What one object holds at one time.
 *
 * @param parts its references, and the boxed values of its fields
 * @param rest anything else, in a form that {@code deepEquals} compares
 */
record ObjectState(List<@Nullable Object> parts, @Nullable Object rest) {
  /** A hash table, whose parts after the first are so many keys, and then any values. */
  private record Unordered(int size) {}

  /** The JDK's fields that keep a view once it is made, or that only count changes. */
  private static final Pattern NO_STATE =
      Pattern.compile("keySet|values|entrySet|navigableKeySet|descendingMap|.*View|modCount");

  private static final ClassValue<List<MethodHandle>> JDK_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<MethodHandle> computeValue(Class<?> type) {
          List<MethodHandle> getters = new ArrayList<>();
          // The JDK fills an exception's fields in when they are first asked for.
          for (Class<?> c = type; c != null && c != Throwable.class; c = c.getSuperclass()) {
            for (Field field : JobClassLoader.defined(c) ? new Field[0] : c.getDeclaredFields()) {
              if (!Modifier.isStatic(field.getModifiers())
                  && !NO_STATE.matcher(field.getName()).matches()) {
                getters.add(JdkFields.getter(field));
              }
            }
          }
          return getters;
        }
      };

  /** The JDK hides the fields of its lambdas and its records. */
  static boolean canBeRead(Object object) {
    Class<?> type = object.getClass();
    return !type.isHidden() && !(type.isRecord() && type.getModule().isNamed());
  }

  /** Leaves out those fields of a job's object, and its hash code, which is given on first use. */
  static ObjectState of(Object object, Set<Field> skipped) {
    if (object instanceof Object[] elements) {
      return new ObjectState(Arrays.asList(elements.clone()), null);
    } else if (object.getClass().isArray()) {
      return new ObjectState(List.of(), digestOf(object));
    } else if (object instanceof JobRecord record) {
      return new ObjectState(Arrays.asList(record.quarry$fields()), null);
    } else if (StaticCopier.isMutableJdk(object)) {
      Object rest =
          switch (object) {
            case BitSet bits -> bits.clone();
            case HashTables.OfElements<?> set -> new Unordered(set.size());
            case HashTables.OfKeys<?, ?> map -> new Unordered(map.size());
            default -> StaticCopier.stateOf(object);
          };
      return new ObjectState(StaticCopier.contents(object), rest);
    }
    List<@Nullable Object> parts = new ArrayList<>();
    if (object instanceof Record) {
      addComponents(object, parts);
      return new ObjectState(parts, null);
    }
    for (Field field : JobFields.instanceFields(object)) {
      if (!skipped.contains(field) && !field.getName().equals(AddedMembers.HASH_FIELD)) {
        parts.add(JobFields.read(field, object));
      }
    }
    JDK_FIELDS.get(object.getClass()).forEach(getter -> parts.add(JdkFields.read(getter, object)));
    return new ObjectState(parts, null);
  }

  boolean matches(ObjectState later) {
    return matchesInOrder(later)
        || (rest instanceof Unordered(int size)
            && rest.equals(later.rest)
            && matchesInAnyOrder(later, size));
  }

  boolean matchesInOrder(ObjectState later) {
    return Objects.deepEquals(rest, later.rest)
        && Arrays.equals(parts.toArray(), later.parts.toArray(), (a, b) -> isSame(a, b) ? 0 : 1);
  }

  private boolean matchesInAnyOrder(ObjectState later, int size) {
    Map<@Nullable Object, Integer> plain = new HashMap<>();
    IdentityHashMap<@Nullable Object, Integer> others = new IdentityHashMap<>();
    Function<@Nullable Object, Map<@Nullable Object, Integer>> placesFor =
        key -> key != null && Identity.isPlainValue(key) ? plain : others;
    for (int i = 1; i <= size; i++) {
      placesFor.apply(parts.get(i)).put(parts.get(i), i);
    }
    for (int i = 1; i <= size; i++) {
      Integer old = placesFor.apply(later.parts.get(i)).remove(later.parts.get(i));
      if (old == null
          || (parts.size() > 1 + size
              && !isSame(parts.get(old + size), later.parts.get(i + size)))) {
        return false;
      }
    }
    return true;
  }

  @SuppressWarnings("ReferenceEquality")
  static boolean isSame(@Nullable Object a, @Nullable Object b) {
    return a == b || (a != null && Identity.isPlainValue(a) && a.equals(b));
  }

  private static void addComponents(Object record, List<@Nullable Object> parts) {
    try {
      for (RecordComponent component : record.getClass().getRecordComponents()) {
        parts.add(component.getAccessor().invoke(record));
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read a " + record.getClass(), e);
    }
  }

  /** A copy would double the memory that a large table takes. Any one changed word changes this. */
  private static long digestOf(Object array) {
    MemorySegment memory =
        switch (array) {
          case byte[] a -> MemorySegment.ofArray(a);
          case char[] a -> MemorySegment.ofArray(a);
          case short[] a -> MemorySegment.ofArray(a);
          case int[] a -> MemorySegment.ofArray(a);
          case long[] a -> MemorySegment.ofArray(a);
          case float[] a -> MemorySegment.ofArray(a);
          case double[] a -> MemorySegment.ofArray(a);
          default -> MemorySegment.ofArray(bitsOf((boolean[]) array));
        };
    long digest = 0;
    long at = 0;
    for (; at + Long.BYTES <= memory.byteSize(); at += Long.BYTES) {
      digest = mix(digest, memory.get(ValueLayout.JAVA_LONG_UNALIGNED, at));
    }
    for (; at < memory.byteSize(); at++) {
      digest = mix(digest, memory.get(ValueLayout.JAVA_BYTE, at));
    }
    return digest;
  }

  private static long[] bitsOf(boolean[] flags) {
    long[] words = new long[flags.length / Long.SIZE + 1];
    for (int i = 0; i < flags.length; i++) {
      words[i / Long.SIZE] |= flags[i] ? 1L << i : 0;
    }
    return words;
  }

  static long mix(long digest, long word) {
    long mixed = (digest ^ word) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
    return (mixed ^ (mixed >>> 29)) + 1;
  }
}
