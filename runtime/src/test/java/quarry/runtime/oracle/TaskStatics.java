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

  private final ClassLoader loader;

  /** The running task is first. Those behind it wait for a class's initialiser. */
  private final Deque<OfTask> tasks = new ArrayDeque<>();

  private TaskStatics(ClassLoader loader) {
    this.loader = loader;
  }

  static <T, X extends Throwable> T duringJob(ClassLoader loader, ScopedValue.CallableOp<T, X> job)
      throws X {
    return ScopedValue.where(OF_JOB, new TaskStatics(loader)).call(job);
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
    return OF_JOB.get().tasks.getFirst().values.getOrDefault(owner + "." + field, ifUnset);
  }

  public static void put(@Nullable Object value, String owner, String field)
      throws ReflectiveOperationException {
    initialise(owner);
    OF_JOB.get().tasks.getFirst().values.put(owner + "." + field, value);
  }

  /** Sets all of the class's marked fields, unless this task has begun to. */
  public static void initialise(String owner) throws ReflectiveOperationException {
    TaskStatics job = OF_JOB.get();
    if (job.tasks.getFirst().initialised.add(owner)) {
      for (Method method : job.loader.loadClass(owner).getDeclaredMethods()) {
        if (method.getName().equals(OracleLoader.INITIALISER)) {
          method.setAccessible(true);
          try {
            method.invoke(null);
          } catch (InvocationTargetException e) {
            throw new ExceptionInInitializerError(e.getCause());
          }
        }
      }
    }
  }
}
