package quarry.runtime.oracle;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The oracle's {@code @PerTask} fields: a map for each task, by the field's name. The public
 * methods are for the code that {@link OracleLoader} writes.
 */
public final class TaskStatics {
  private static final ScopedValue<TaskStatics> OF_JOB = ScopedValue.newInstance();

  private record OfTask(Set<String> initialised, Map<String, @Nullable Object> values) {}

  private static final ScopedValue<ClassLoader> LOADER = ScopedValue.newInstance();

  /** For each class, the last task that used its marked fields outside an initialiser. */
  private final Map<String, OfTask> users = new HashMap<>();

  private int runningInitialisers;
  private boolean marksMatter;

  /** The running task is first. Those behind it wait for a class's initialiser. */
  private final Deque<OfTask> tasks = new ArrayDeque<>();

  <T, X extends Throwable> T duringJob(ClassLoader loader, ScopedValue.CallableOp<T, X> job)
      throws X {
    return ScopedValue.where(OF_JOB, this).where(LOADER, loader).call(job);
  }

  boolean wereUsed() {
    return !users.isEmpty();
  }

  /**
   * Whether two tasks used the marked fields of one class. If not, the marks may not change the
   * job's end.
   */
  boolean marksMatter() {
    return marksMatter;
  }

  @SuppressWarnings("ReferenceEquality")
  private Map<String, @Nullable Object> valuesFor(String owner) {
    if (runningInitialisers == 0 && tasks.size() == 1) {
      OfTask before = users.put(owner, tasks.getFirst());
      marksMatter |= before != null && before != tasks.getFirst();
    }
    return tasks.getFirst().values;
  }

  static <T extends @Nullable Object> T asTask(Supplier<T> code) {
    beginTask("");
    try {
      return code.get();
    } finally {
      endTask();
    }
  }

  /** Begins a task for the initialiser of a class, which sets the class's marked fields itself. */
  public static void beginTask(String owner) {
    OF_JOB.get().tasks.push(new OfTask(new HashSet<>(Set.of(owner)), new HashMap<>()));
  }

  public static void endTask() {
    OF_JOB.get().tasks.pop();
  }

  public static @Nullable Object get(@Nullable Object ifUnset, String owner, String field)
      throws ReflectiveOperationException {
    initialise(owner);
    return OF_JOB.get().valuesFor(owner).getOrDefault(owner + "." + field, ifUnset);
  }

  public static void put(@Nullable Object value, String owner, String field)
      throws ReflectiveOperationException {
    initialise(owner);
    OF_JOB.get().valuesFor(owner).put(owner + "." + field, value);
  }

  /** Sets all of the class's marked fields, unless this task has begun to. */
  public static void initialise(String owner) throws ReflectiveOperationException {
    TaskStatics job = OF_JOB.get();
    if (job.tasks.getFirst().initialised.add(owner)) {
      for (Method method : LOADER.get().loadClass(owner).getDeclaredMethods()) {
        if (method.getName().equals(OracleLoader.INITIALISER)) {
          method.setAccessible(true);
          job.runningInitialisers++;
          try {
            method.invoke(null);
          } catch (InvocationTargetException e) {
            throw new ExceptionInInitializerError(e.getCause());
          } finally {
            job.runningInitialisers--;
          }
        }
      }
    }
  }
}
