package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;
import quarry.api.SharedTask;
import quarry.api.Task;
import quarry.api.Witnessed;
import quarry.model.Malformed;
import quarry.model.Values;
import quarry.runtime.sandbox.Handover;
import quarry.runtime.sandbox.Identity;
import quarry.runtime.sandbox.JobCode;
import quarry.runtime.sandbox.JobRecord;

/**
 * The encoding of one job's tasks and values. It keeps all that the job's code can see of a graph
 * of objects: their classes, their order, and which of them are one object. The same graph always
 * has the same bytes. Any number of threads may share it. Collections may run the job's code
 * (iterators, {@code hashCode}, comparators), so those need a meter.
 */
public final class Codec {
  /** The innermost part counts as a level. */
  static final int MAX_DEPTH = Values.MAX_NESTING + 1;

  static final String TOO_DEEP = "a task or a value is nested more than 400 deep, or holds itself";
  static final int COMPACT_ENUM_BYTES = 5;

  /** A tag and the number of a constant or an earlier object. */
  static final int NUMBER_BYTES = 5;

  private static final int MAX_ARRAY_DIMENSIONS = 32;
  private static final int MAX_CLASSES = 1 << 16;

  /** Library classes that may be the element type of an array, beside those of the kinds. */
  private static final List<Class<?>> LIBRARY =
      List.of(
          Object.class,
          Number.class,
          Comparable.class,
          Record.class,
          Boolean.class,
          Byte.class,
          Short.class,
          Character.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          String.class,
          BigInteger.class,
          BigDecimal.class,
          RoundingMode.class,
          Optional.class,
          OptionalInt.class,
          OptionalLong.class,
          OptionalDouble.class,
          Collection.class,
          Queue.class,
          Deque.class,
          SortedSet.class,
          SortedMap.class,
          Map.Entry.class,
          Task.class,
          SharedTask.class,
          Witnessed.class);

  public final boolean hasSharedTasks;

  /** Whether the job can tell two equal objects apart though neither can change. */
  public final boolean comparesObjects;

  private final boolean watchesWhatLeaves;

  final Handover handover;
  final Constants constants;
  final SmallTrees small = new SmallTrees(this);

  private final List<Class<?>> classes;
  private final Map<String, Class<?>> byName = new HashMap<>();
  private final IdentityHashMap<Class<?>, Integer> indexes = new IdentityHashMap<>();
  private final IdentityHashMap<Class<?>, JobType> records = new IdentityHashMap<>();
  private final IdentityHashMap<Class<?>, Object[]> enums = new IdentityHashMap<>();

  /** Reading an enum's constants runs the job's code, so this needs a meter. */
  public Codec(JobCode code) {
    classes = code.classes();
    if (classes.size() > MAX_CLASSES) {
      throw TaskFailure.limit("a job has more than 65,536 classes and lambdas");
    }
    List<Class<?>> kinds = Kind.ALL.stream().<Class<?>>map(kind -> kind.arrivesAs).toList();
    for (List<Class<?>> group : List.of(classes, LIBRARY, kinds, Tag.PRIMITIVES)) {
      for (Class<?> type : group) {
        byName.put(type.getName(), type);
        Object[] all = type.getEnumConstants();
        if (all != null) {
          enums.put(type, all);
        }
      }
    }
    hasSharedTasks = classes.stream().anyMatch(SharedTask.class::isAssignableFrom);
    handover = code.handover();
    comparesObjects = handover.comparesObjects();
    watchesWhatLeaves = handover.watchesWhatLeaves();
    constants = new Constants(code);
    for (Class<?> type : classes) {
      if (type.isRecord()) {
        records.put(
            type, new JobType(type, indexes.size(), constants.hasAny(type), code.handover()));
      }
      indexes.put(type, indexes.size());
    }
  }

  /** Throws {@link TaskFailure} if the value cannot travel or is too large. */
  public ByteString encode(@Nullable Object value, Style style) {
    return pack(value, style).rope().bytes();
  }

  /** The same, with its large parts still apart. */
  public Parcel pack(@Nullable Object value, Style style) {
    return new Baggage(this).pack(value, style);
  }

  /** Throws {@link Malformed}. */
  public @Nullable Object decode(ByteString bytes, Style style) {
    return new Decoder(this, style, Parcel.of(bytes), 0, new Baggage(this)).readWhole();
  }

  /** The same for bytes that a liar may have made, which must be the value's only encoding. */
  public @Nullable Object decodeUntrusted(ByteString bytes, Style style) {
    Baggage baggage = new Baggage(this);
    Object value = new Decoder(this, style, Parcel.of(bytes), 0, baggage).readUntrusted();
    try {
      Malformed.unless(
          baggage.pack(value, style).rope().bytes().equals(bytes), Reader.NOT_CANONICAL);
    } catch (TaskFailure noEncodingAtAll) {
      throw new Malformed(Reader.NOT_CANONICAL);
    }
    return value;
  }

  /**
   * The encoded size of a {@linkplain SmallTrees small tree} that cannot change, or -1 for any
   * other value. It is exact in the style {@link Style#VALUE}, and otherwise an upper bound.
   */
  public int smallBytes(@Nullable Object value, Style style) {
    return small.bytes(value, style, null);
  }

  /** Whether a shared or checked task needs a {@link Loan}. */
  public boolean mayGiveBack(JobRecord task) {
    return typeOf(task).mayGiveBack;
  }

  /** Whether a copy of it is as good as itself, to {@code ==} too. */
  public static boolean hasNoIdentity(@Nullable Object value) {
    return Constants.isPlain(value) || (value instanceof Optional<?> some && some.isEmpty());
  }

  /** The encoded size of a boxed primitive, or else 0. */
  @SuppressWarnings("IfChainToSwitch") // A type switch costs more than these compares.
  static int boxBytes(Object value) {
    if (value instanceof Long || value instanceof Double) {
      return 9;
    } else if (value instanceof Integer || value instanceof Float) {
      return 5;
    } else if (value instanceof Boolean) {
      return 1;
    } else if (value instanceof Short || value instanceof Character) {
      return 3;
    }
    return value instanceof Byte ? 2 : 0;
  }

  /** False only for an array of primitives that code of this class cannot write to. */
  boolean mayWrite(@Nullable Class<?> code, Object object) {
    JobType type = records.get(code);
    return type == null
        || object instanceof Object[]
        || !object.getClass().isArray()
        || type.footprint.arraysWritten().contains(object.getClass());
  }

  /** See {@link Handover#leaves}. */
  void leaves(Object object) {
    if (watchesWhatLeaves && constants.numberOf(object) < 0) {
      handover.leaves(object);
    }
  }

  /** Whether the job could tell a copy of the object from the object itself. */
  boolean needsIdentity(Object object) {
    return comparesObjects || mayChange(object) || equalsOnlyItself(object);
  }

  /** A read-only view changes with what it shows. */
  static boolean mayChange(Object object) {
    return !(object instanceof JobRecord || object instanceof String)
        && (Watch.canChange(object) || Views.isView(object));
  }

  /** Any of the JDK's collections can tell such an object from a copy, with no {@code ==}. */
  static boolean equalsOnlyItself(Object object) {
    if (object instanceof JobRecord) {
      return object.getClass().isSynthetic() && !(object instanceof Identity.Single);
    }
    Kind kind = object instanceof String ? null : Kind.of(object);
    return kind != null && kind.equalsOnlyItself(object);
  }

  @Nullable JobType holderOf(@Nullable Class<?> code) {
    return records.get(code);
  }

  /** The number by which bytes name one of the job's classes, or -1. */
  public int indexOf(@Nullable Class<?> type) {
    return indexes.getOrDefault(type, -1);
  }

  /** Whether it is one of the JDK's classes that travel. */
  static boolean isLibrary(Class<?> type) {
    return LIBRARY.contains(type) || Kind.ALL.stream().anyMatch(kind -> kind.arrivesAs == type);
  }

  boolean owns(Class<?> type) {
    return indexes.containsKey(type);
  }

  /** Such as a map that evicts its eldest entry, which its copy would no longer do. */
  boolean changesWhatItExtends(Class<?> type) {
    boolean hasMethods = false;
    for (; owns(type); type = type.getSuperclass()) {
      hasMethods |= Arrays.stream(type.getDeclaredMethods()).anyMatch(m -> !m.isSynthetic());
    }
    return hasMethods && type != Object.class && !Modifier.isAbstract(type.getModifiers());
  }

  /** Whether {@link #classNamed} finds the class by its type name. */
  boolean knows(Class<?> type) {
    int dimensions = 0;
    for (; type.isArray(); type = type.getComponentType()) {
      dimensions++;
    }
    return dimensions < MAX_ARRAY_DIMENSIONS && byName.get(type.getName()) == type;
  }

  Class<?> classNamed(String name) {
    int end = name.length();
    while (name.startsWith("[]", end - 2)) {
      end -= 2;
    }
    Class<?> type = byName.get(name.substring(0, end));
    if (type == null || (name.length() - end) / 2 >= MAX_ARRAY_DIMENSIONS) {
      throw new Malformed("a value names a class that the job does not have");
    }
    for (; end < name.length(); end += 2) {
      type = type.arrayType();
    }
    return type;
  }

  /** Whether one of the job's classes is of that type. */
  boolean hasAny(Class<?> type) {
    return classes.stream().anyMatch(type::isAssignableFrom);
  }

  Class<?> classAt(int index) {
    Malformed.unless(index < classes.size(), "a value names a class that the job does not have");
    return classes.get(index);
  }

  JobType typeOf(JobRecord record) {
    return record(record.getClass());
  }

  JobType record(Class<?> type) {
    JobType record = records.get(type);
    if (record == null) {
      throw new Malformed("a value takes another class for a record");
    }
    return record;
  }

  Enum<?> constant(Class<?> type, int ordinal) {
    Object[] all = enums.get(type);
    if (all == null || ordinal >= all.length) {
      throw new Malformed("a value names an enum constant that the job does not have");
    }
    return (Enum<?>) all[ordinal];
  }
}
