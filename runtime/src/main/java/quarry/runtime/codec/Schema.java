package quarry.runtime.codec;

import java.lang.reflect.Modifier;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.api.Attempt;
import quarry.api.BestMove;
import quarry.api.CheckedTask;
import quarry.api.SharedTask;
import quarry.api.Solution;
import quarry.api.Task;
import quarry.api.Witnessed;
import quarry.model.Malformed;
import quarry.runtime.sandbox.Handover;
import quarry.runtime.sandbox.JobCode;
import quarry.runtime.sandbox.support.JobRecord;

/**
 * The classes and constants of one job, by the names and numbers that its bytes give them. Any
 * number of threads may share it.
 */
final class Schema {
  private static final int MAX_ARRAY_DIMENSIONS = 32;
  private static final int MAX_CLASSES = 1 << 16;

  /** The API's classes that may be the element type of an array, and the JDK's enums. */
  private static final List<Class<?>> LIBRARY =
      List.of(
          RoundingMode.class,
          DayOfWeek.class,
          Month.class,
          ChronoUnit.class,
          Task.class,
          SharedTask.class,
          CheckedTask.class,
          Witnessed.class,
          Solution.class,
          BestMove.class,
          Attempt.class);

  /** Whether the job can tell two equal objects apart though neither can change. */
  final boolean comparesObjects;

  /** Whether any record has a {@link JobType#notInValue}. */
  final boolean limitsSharedValues;

  final Handover handover;
  final Constants constants;

  private final List<Class<?>> classes;
  private final Map<String, Class<?>> byName = new HashMap<>();
  private final IdentityHashMap<Class<?>, Integer> indexes = new IdentityHashMap<>();
  private final IdentityHashMap<Class<?>, JobType> records = new IdentityHashMap<>();
  private final IdentityHashMap<Class<?>, Object[]> enums = new IdentityHashMap<>();

  /** Reading an enum's constants runs the job's code, so this needs a meter. */
  Schema(JobCode code) {
    classes = code.classes();
    if (classes.size() > MAX_CLASSES) {
      throw TaskFailure.limit("a job has more than 65,536 classes and lambdas");
    }
    for (List<Class<?>> group : List.of(classes, LIBRARY, Tag.PRIMITIVES)) {
      for (Class<?> type : group) {
        byName.put(type.getName(), type);
        Object[] all = type.getEnumConstants();
        if (all != null) {
          enums.put(type, all);
        }
      }
    }
    handover = code.handover();
    comparesObjects = handover.comparesObjects();
    constants = new Constants(handover.frozenObjects(), handover::fieldOf);
    for (Class<?> type : classes) {
      if (type.isRecord()) {
        records.put(
            type, new JobType(type, indexes.size(), constants.hasAny(type), code.handover()));
      }
      indexes.put(type, indexes.size());
    }
    limitsSharedValues = records.values().stream().anyMatch(it -> !it.notInValue.isEmpty());
  }

  /** False only for an array of primitives that code of this class cannot write to. */
  boolean mayWrite(@Nullable Class<?> code, Object object) {
    JobType type = records.get(code);
    return type == null
        || object instanceof Object[]
        || !object.getClass().isArray()
        || type.arraysWritten.contains(object.getClass());
  }

  /** Whether the job could tell a copy of the object from the object itself. */
  boolean needsIdentity(Object object) {
    return comparesObjects || Traits.isWritable(object) || Traits.equalsOnlyItself(object);
  }

  @Nullable JobType holderOf(@Nullable Class<?> code) {
    return records.get(code);
  }

  /** The number by which bytes name one of the job's classes, or -1. */
  int indexOf(@Nullable Class<?> type) {
    return indexes.getOrDefault(type, -1);
  }

  boolean owns(Class<?> type) {
    return indexes.containsKey(type);
  }

  /** Whether {@link #classNamed} finds the class by its type name. */
  boolean knows(Class<?> type) {
    int dimensions = 0;
    for (; type.isArray(); type = type.getComponentType()) {
      dimensions++;
    }
    return dimensions < MAX_ARRAY_DIMENSIONS && find(type.getName()) == type;
  }

  boolean hasClass(String name) {
    return byName.containsKey(name);
  }

  /** Whether {@link #constant} finds the enum's constants. */
  boolean knowsEnum(Class<?> type) {
    return enums.containsKey(type);
  }

  /** One of the job's classes, or a public one of the JDK's. None is initialised by this. */
  private @Nullable Class<?> find(String name) {
    Class<?> type = byName.get(name);
    if (type != null || !name.startsWith("java.")) {
      return type;
    }
    type = Class.forName(Object.class.getModule(), name);
    return type != null && Modifier.isPublic(type.getModifiers()) ? type : null;
  }

  Class<?> classNamed(String name) {
    int end = name.length();
    while (name.startsWith("[]", end - 2)) {
      end -= 2;
    }
    Class<?> type = find(name.substring(0, end));
    if (type == null || (name.length() - end) / 2 >= MAX_ARRAY_DIMENSIONS) {
      throw new Malformed("a value names a class that the job does not have");
    }
    for (; end < name.length(); end += 2) {
      type = type.arrayType();
    }
    return type;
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
