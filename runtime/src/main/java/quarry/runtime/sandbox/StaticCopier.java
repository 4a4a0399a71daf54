package quarry.runtime.sandbox;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.PrintStream;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Random;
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
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Knows the kinds of object that static fields may hold, and makes a step's deep copy of them. */
@SuppressWarnings({"unchecked", "JdkObsolete", "ReferenceEquality", "UnnecessaryStringBuilder"})
final class StaticCopier {
  private static final int COPY_FUEL = 200;
  private static final int SERIALISING_FUEL = 100_000;
  private static final Class<?> ARRAY_AS_LIST = Arrays.asList().getClass();
  private static final Class<?> READ_ONLY_BUFFER =
      ByteBuffer.allocate(0).asReadOnlyBuffer().getClass();
  private static final MethodHandle LISTED_ARRAY = JdkFields.getter(ARRAY_AS_LIST, "a");
  private static final MethodHandle BUFFERED_ARRAY = JdkFields.getter(ByteBuffer.class, "hb");
  private static final Set<Class<?>> IMMUTABLE_COLLECTIONS =
      Set.of(
          Collections.singleton(0).getClass(),
          Collections.singletonMap(0, 0).getClass(),
          Stream.of().collect(Collectors.partitioningBy(_ -> true)).getClass(),
          List.of().getClass(),
          List.of(0).getClass(),
          List.of(0).subList(0, 0).getClass(),
          Collections.emptyList().getClass(),
          Collections.singletonList(0).getClass(),
          Collections.nCopies(0, 0).getClass());

  /** For each mutable JDK class: a new one like it, but without the references that it holds. */
  private static final Map<Class<?>, UnaryOperator<Object>> BLANKS =
      Map.ofEntries(
          blank(ArrayList.class, _ -> new ArrayList<>()),
          blank(LinkedList.class, _ -> new LinkedList<>()),
          blank(ArrayDeque.class, _ -> new ArrayDeque<>()),
          blank(LinkedHashSet.class, _ -> new LinkedHashSet<>()),
          blank(LinkedHashMap.class, _ -> new LinkedHashMap<>()),
          blank(HashTables.OfElements.class, _ -> new HashTables.OfElements<>()),
          blank(HashTables.OfKeys.class, _ -> new HashTables.OfKeys<>()),
          blank(HashTables.WithoutNulls.class, _ -> new HashTables.WithoutNulls<>()),
          blank(HashTables.WithoutNullKeys.class, _ -> new HashTables.WithoutNullKeys<>()),
          blank(TreeSet.class, _ -> new TreeSet<>()),
          blank(TreeMap.class, _ -> new TreeMap<>()),
          blank(PriorityQueue.class, _ -> new PriorityQueue<>()),
          blank(EnumMap.class, map -> ((EnumMap<?, ?>) map).clone()),
          blank(BitSet.class, bits -> ((BitSet) bits).clone()),
          blank(StringBuilder.class, text -> new StringBuilder((StringBuilder) text)),
          blank(AtomicBoolean.class, flag -> new AtomicBoolean(((AtomicBoolean) flag).get())),
          blank(AtomicInteger.class, n -> new AtomicInteger(((AtomicInteger) n).get())),
          blank(AtomicLong.class, n -> new AtomicLong(((AtomicLong) n).get())),
          blank(AtomicReference.class, _ -> new AtomicReference<>()),
          blank(Vector.class, _ -> new Vector<>()),
          blank(Stack.class, _ -> new Stack<>()),
          blank(Random.class, StaticCopier::twin),
          blank(READ_ONLY_BUFFER, StaticCopier::duplicate),
          blank(PrintStream.class, _ -> Meter.current().out()));

  private final Set<Object> shared;
  private final Map<Object, Object[]> composedParts;

  StaticCopier(Set<Object> shared, Map<Object, Object[]> composedParts) {
    this.shared = shared;
    this.composedParts = composedParts;
  }

  @Nullable Object copy(@Nullable Object original, IdentityHashMap<Object, Object> copies) {
    var copying = new Copying(copies);
    Object copy = copying.copy(original);
    copying.fillings.forEach(Runnable::run);
    return copy;
  }

  /** Makes one deep copy. */
  private final class Copying {
    /**
     * Hashing or comparing a key needs all of it, and a cycle may lead back to what is half made.
     */
    final List<Runnable> fillings = new ArrayList<>();

    private final IdentityHashMap<Object, Object> copies;

    Copying(IdentityHashMap<Object, Object> copies) {
      this.copies = copies;
    }

    @Nullable Object copy(@Nullable Object original) {
      if (original == null || isImmutableLeaf(original) || shared.contains(original)) {
        return original;
      }
      if (!copies.containsKey(original)) {
        Meter.current()
            .charge(COPY_FUEL + (original instanceof ByteBuffer ? 0 : Costs.bytes(original)));
        // What is made from its parts may be among them, and then has its copy by now.
        copies.putIfAbsent(original, copyAnew(original));
      }
      return copies.get(original);
    }

    private Object copyAnew(Object original) {
      if (original.getClass().isArray()) {
        int length = Array.getLength(original);
        Object copy = Array.newInstance(original.getClass().componentType(), length);
        copies.put(original, copy);
        System.arraycopy(original, 0, copy, 0, length);
        if (copy instanceof Object[] elements) {
          Arrays.setAll(elements, i -> copy(elements[i]));
        }
        return copy;
      }
      if (original instanceof JobRecord record) {
        @Nullable Object[] fields = record.quarry$fields();
        Arrays.setAll(fields, i -> copy(fields[i]));
        return Shape.of(original.getClass()).build(fields);
      }
      if (original instanceof JobObject object) {
        Object copy = object.quarry$copy();
        copies.put(original, copy);
        for (Field field : JobFields.instanceFields(original)) {
          if (!field.getType().isPrimitive()) {
            JobFields.write(field, copy, copy(JobFields.read(field, original)));
          }
        }
        return copy;
      }
      if (original instanceof Optional<?> optional) {
        return optional.map(this::copy);
      }
      if (isImmutableCollection(original)) {
        return switch (original) {
          case List<?> list -> list.stream().map(this::copy).toList();
          case Set<?> one -> Collections.singleton(copy(one.iterator().next()));
          default -> copyFixedMap((Map<?, ?>) original);
        };
      }
      Object[] viewed = composedParts.get(original);
      return viewed == null ? copyMutableJdk(original) : viewLike(original, copy(viewed[0]));
    }

    /** A singleton, or what {@code partitioningBy} gives. The copy has the same class. */
    private Object copyFixedMap(Map<?, ?> map) {
      if (map.size() == 1) {
        Map.Entry<?, ?> only = map.entrySet().iterator().next();
        return Collections.singletonMap(copy(only.getKey()), copy(only.getValue()));
      }
      return Stream.of(false, true)
          .collect(
              Collectors.partitioningBy(
                  side -> side,
                  Collectors.collectingAndThen(
                      Collectors.toList(), side -> copy(map.get(side.getFirst())))));
    }

    private Object copyMutableJdk(Object original) {
      Object array = copy(writableArrayOf(original));
      if (original instanceof EnumSet<?> set) {
        return set.clone();
      } else if (original instanceof MessageDigest digest) {
        return twin(digest);
      } else if (array instanceof Object[] elements) {
        return Arrays.asList(elements);
      } else if (array instanceof byte[] bytes && original instanceof ByteBuffer from) {
        return ByteBuffer.wrap(bytes)
            .slice(from.arrayOffset(), from.capacity())
            .limit(from.limit())
            .position(from.position())
            .order(from.order());
      }
      var order = (Comparator<Object>) copy(comparatorOf(original));
      Object copy =
          switch (original) {
            case TreeSet<?> _ -> new TreeSet<>(order);
            case TreeMap<?, ?> _ -> new TreeMap<>(order);
            case PriorityQueue<?> _ -> new PriorityQueue<>(order);
            default -> BLANKS.getOrDefault(original.getClass(), o -> o).apply(original);
          };
      if (copies.putIfAbsent(original, copy) == null) {
        fill(copy, original);
      }
      return copy;
    }

    private void fill(Object copy, Object original) {
      switch (original) {
        case Collection<?> from -> {
          List<@Nullable Object> elements = copyAll(from);
          var into = (Collection<@Nullable Object>) copy;
          if (copy instanceof List) {
            into.addAll(elements);
          } else {
            fillings.add(() -> elements.forEach(into::add));
          }
        }
        case Map<?, ?> from -> {
          List<@Nullable Object> keys = copyAll(from.keySet());
          Iterator<@Nullable Object> values = copyAll(from.values()).iterator();
          var into = (Map<@Nullable Object, @Nullable Object>) copy;
          fillings.add(() -> keys.forEach(key -> into.put(key, values.next())));
        }
        case AtomicReference<?> from ->
            ((AtomicReference<@Nullable Object>) copy).set(copy(from.get()));
        default -> {}
      }
    }

    private List<@Nullable Object> copyAll(Collection<?> originals) {
      List<@Nullable Object> all = new ArrayList<>(originals);
      all.replaceAll(this::copy);
      return all;
    }
  }

  /** The array that a buffer or a list reads and writes, and that the job may hold too. */
  @SuppressWarnings("ByteBufferBackingArray") // The whole array is meant.
  static @Nullable Object writableArrayOf(Object object) {
    if (object instanceof ByteBuffer buffer) {
      return buffer.hasArray() ? buffer.array() : null;
    }
    return object.getClass() == ARRAY_AS_LIST ? JdkFields.read(LISTED_ARRAY, object) : null;
  }

  /** The array behind a read-only buffer, which its copies share. */
  static @Nullable Object hiddenArrayOf(Object object) {
    return object.getClass() == READ_ONLY_BUFFER ? JdkFields.read(BUFFERED_ARRAY, object) : null;
  }

  static boolean isImmutableLeaf(Object object) {
    return Identity.isPlainValue(object)
        || object instanceof Enum
        || object instanceof Class
        || object instanceof MathContext
        || object instanceof Pattern
        || object instanceof Locale
        || object instanceof Charset
        || object instanceof ByteOrder
        || object instanceof HexFormat
        || object instanceof Identity.Plain
        || object instanceof OptionalInt
        || object instanceof OptionalLong
        || object instanceof OptionalDouble
        || object == Collections.emptySet()
        || object == Collections.emptyMap()
        || object == String.CASE_INSENSITIVE_ORDER;
  }

  static boolean isImmutableCollection(Object object) {
    return IMMUTABLE_COLLECTIONS.contains(object.getClass());
  }

  static boolean isMutableJdk(Object object) {
    return object instanceof EnumSet
        || object instanceof MessageDigest
        || writableArrayOf(object) != null
        || BLANKS.containsKey(object.getClass());
  }

  /** Whether {@link #viewLike} makes a read-only view that can stand in for this one. */
  static boolean isCopiableView(Object view) {
    return view.getClass().getName().startsWith("java.util.Collections$Unmodifiable")
        && (view instanceof Collection || view instanceof Map);
  }

  /** The references that an {@link #isMutableJdk} object holds. */
  static List<@Nullable Object> contents(Object object) {
    List<@Nullable Object> contents = new ArrayList<>();
    Object array = writableArrayOf(object);
    contents.add(array != null ? array : comparatorOf(object));
    switch (object) {
      case Collection<?> collection when array == null -> contents.addAll(collection);
      case Map<?, ?> map -> {
        contents.addAll(map.keySet());
        contents.addAll(map.values());
      }
      case AtomicReference<?> reference -> contents.add(reference.get());
      default -> {}
    }
    return contents;
  }

  /** What an {@link #isMutableJdk} object holds besides its {@link #contents}. */
  static @Nullable Object stateOf(Object object) {
    return switch (object) {
      case BitSet bits -> bits;
      case StringBuilder _, Number _, AtomicBoolean _ -> object.toString();
      case ByteBuffer buffer -> List.of(buffer.position(), buffer.limit(), buffer.order());
      case Random random -> serialised(random);
      case MessageDigest digest -> twin(digest).digest();
      default -> null;
    };
  }

  private static MessageDigest twin(MessageDigest digest) {
    try {
      return (MessageDigest) digest.clone();
    } catch (CloneNotSupportedException e) {
      throw new InternalError(e);
    }
  }

  /** Serialising is the only way to a generator's state. */
  @SuppressWarnings("BanSerializableRead") // The bytes are those of the JDK's own Random.
  private static Object twin(Object random) {
    Meter.current().charge(SERIALISING_FUEL);
    try (var in = new ObjectInputStream(new ByteArrayInputStream(serialised(random)))) {
      return in.readObject();
    } catch (IOException | ClassNotFoundException e) {
      throw new InternalError(e);
    }
  }

  private static byte[] serialised(Object random) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ObjectOutputStream(bytes)) {
      out.writeObject(random);
    } catch (IOException e) {
      throw new InternalError(e);
    }
    return bytes.toByteArray();
  }

  private static Object duplicate(Object buffer) {
    return ((ByteBuffer) buffer).duplicate().order(((ByteBuffer) buffer).order());
  }

  private static Object viewLike(Object view, @Nullable Object viewed) {
    return switch (view) {
      case List<?> _ -> Collections.unmodifiableList((List<?>) viewed);
      case NavigableSet<?> _ -> Collections.unmodifiableNavigableSet((NavigableSet<?>) viewed);
      case SortedSet<?> _ -> Collections.unmodifiableSortedSet((SortedSet<?>) viewed);
      case Set<?> _ -> Collections.unmodifiableSet((Set<?>) viewed);
      case Collection<?> _ -> Collections.unmodifiableCollection((Collection<?>) viewed);
      case NavigableMap<?, ?> _ ->
          Collections.unmodifiableNavigableMap((NavigableMap<?, ?>) viewed);
      case SortedMap<?, ?> _ -> Collections.unmodifiableSortedMap((SortedMap<?, ?>) viewed);
      default -> Collections.unmodifiableMap((Map<?, ?>) viewed);
    };
  }

  static @Nullable Object comparatorOf(Object object) {
    return switch (object) {
      case TreeSet<?> set -> set.comparator();
      case TreeMap<?, ?> map -> map.comparator();
      case PriorityQueue<?> queue -> queue.comparator();
      default -> null;
    };
  }

  private static Map.Entry<Class<?>, UnaryOperator<Object>> blank(
      Class<?> type, UnaryOperator<Object> maker) {
    return Map.entry(type, maker);
  }
}
