package quarry.runtime.oracle;

import static java.util.stream.Collectors.toSet;
import static quarry.runtime.oracle.TaskStatics.asTask;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.jar.Attributes;
import java.util.jar.JarInputStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import org.jspecify.annotations.Nullable;
import quarry.api.Attempt;
import quarry.api.CheckedTask;
import quarry.api.Continuation;
import quarry.api.Form;
import quarry.api.Inputs;
import quarry.api.Slot;
import quarry.api.Step;
import quarry.api.Task;
import quarry.model.inputs.InputData;
import quarry.runtime.inputs.JobInputs;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.TestJobs;

/**
 * What a job means: its classes, run as plain recursive Java on one thread, where no object travels
 * and nothing is frozen. Only {@code @PerTask} and a checked task's fresh value are added, and they
 * share no code with the runtime's. Use it only on code that you trust.
 */
@SuppressWarnings({"unchecked", "NullAway"}) // A job's values may be null.
final class Oracle {
  private static final long STACK_BYTES = 256L << 20;

  /** How a step ended, since it runs once however many wait for it. */
  private final IdentityHashMap<Step<?>, Supplier<@Nullable Object>> ends = new IdentityHashMap<>();

  /** One way to run a job, and what the run found out. */
  record Way(
      boolean inInsertionOrder, boolean ignoresMarks, AnyOrders orders, TaskStatics statics) {
    Way(boolean inInsertionOrder, boolean ignoresMarks) {
      this(inInsertionOrder, ignoresMarks, new AnyOrders(), new TaskStatics());
    }
  }

  private static final ScopedValue<AnyOrders> ORDERS = ScopedValue.newInstance();

  private Oracle() {}

  /** For a job with no arguments or inputs, whose marked fields' initialisers are lifted. */
  static Ending endOf(byte[] jar, Way way) {
    var run = new FutureTask<>(() -> Ending.ofObject(valueOf(jar, way)));
    new Thread(null, run, "oracle", STACK_BYTES).start();
    try {
      return run.get();
    } catch (ExecutionException e) {
      String where = " at " + Stream.of(e.getCause().getStackTrace()).limit(3).toList();
      return new Ending.Failure(
          e.getCause().getClass().getName(), e.getCause().getMessage() + where);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Object valueOf(byte[] jar, Way way)
      throws IOException, ClassNotFoundException, RefusedJob {
    Map<String, byte[]> classes = new HashMap<>();
    Attributes manifest;
    try (var in = new JarInputStream(new ByteArrayInputStream(jar))) {
      manifest = in.getManifest().getMainAttributes();
      for (ZipEntry entry; (entry = in.getNextEntry()) != null; ) {
        classes.put(entry.getName().replaceFirst("\\.class$", ""), in.readAllBytes());
      }
    }
    Set<String> marked =
        Optional.ofNullable(manifest.getValue("Quarry-Per-Task")).stream()
            .flatMap(names -> Arrays.stream(names.replace('.', '/').split(" ")))
            .collect(toSet());
    ClassLoader loader = new OracleLoader(classes, marked, way);
    Class<?> main = loader.loadClass(manifest.getValue(Attributes.Name.MAIN_CLASS));
    return ScopedValue.where(Inputs.SOURCE, JobInputs.unmetered(InputData.NONE))
        .where(ORDERS, way.orders)
        .call(() ->
            way.statics.duringJob(
                loader,
                () -> {
                  TaskStatics.beginTask("");
                  Object root = TestJobs.construct(main, jar, List.of());
                  TaskStatics.endTask();
                  return valueOfTask(root);
                }));
  }

  private static Object valueOfTask(Object task) {
    if (task instanceof CheckedTask<?, ?> checked) {
      Step<?> solved = asTask(checked::solve).then(found -> Step.done(found.value()));
      return FreshCopy.of(new Oracle().once(solved));
    }
    return new Oracle().once(asTask(((Task<?>) task)::run));
  }

  private Object once(Step<?> step) {
    if (!ends.containsKey(step)) {
      try {
        Object value = evaluate(step);
        ends.put(step, () -> value);
      } catch (RuntimeException e) {
        ends.put(
            step,
            () -> {
              throw e;
            });
      }
    }
    return ends.get(step).get();
  }

  private Object evaluate(Step<?> step) {
    return switch (step) {
      case Form.Done<?> done -> done.value;
      case Form.Spawn<?> spawn -> valueOfTask(spawn.task);
      case Form.Then<?> then -> {
        Object input = once(then.input);
        yield new Oracle().once(asTask(() -> resume(then, input)));
      }
      case Form.Fork<?> fork -> join(fork.gate, fork.tasks.length, i -> valueOfTask(fork.tasks[i]));
      case Form.Formula<?> it -> join(it.gate, it.steps.length, i -> once((Step<?>) it.steps[i]));
      case Form.Indexed<?> range -> joinMade(range);
      case Form.Search<?> search -> PlainSearch.valueOf(search);
      default -> once(Objects.requireNonNull(Form.source((Slot<?>) step)));
    };
  }

  private static Step<?> resume(Form.Then<?> then, Object input) {
    return then.ofTwo && input instanceof List<?> pair
        ? ((Continuation.OfTwo<Object, Object, ?>) then.continuation)
            .resume(pair.get(0), pair.get(1))
        : ((Continuation<Object, ?>) then.continuation).resume(input);
  }

  /** A join that is decided still makes the rest of its tasks, which may change a capture. */
  private static Object joinMade(Form.Indexed<?> range) {
    List<Supplier<Object>> made = new ArrayList<>();
    Object value =
        join(
            range.gate,
            range.count,
            i -> {
              makeUpTo(i + 1, range, made);
              return valueOfTask(made.set(i, null).get());
            });
    makeUpTo(range.count, range, made);
    return value;
  }

  private static void makeUpTo(int count, Form.Indexed<?> range, List<Supplier<Object>> made) {
    while (made.size() < count) {
      try {
        Object task = asTask(() -> ((IntFunction<?>) range.maker).apply(made.size()));
        made.add(() -> task);
      } catch (RuntimeException ofThatTask) {
        made.add(() -> {
          throw ofThatTask;
        });
      }
    }
  }

  private static Object join(Form.Gate gate, int count, IntFunction<Object> input) {
    if (gate == Form.Gate.ATTEMPT) {
      try {
        return new Attempt<>(input.apply(0), null);
      } catch (RuntimeException e) {
        return new Attempt<>(null, e.toString());
      }
    }
    List<Object> values = new ArrayList<>();
    List<RuntimeException> failures = new ArrayList<>();
    Object nothing = gate == Form.Gate.ANY ? false : Optional.empty();
    int first = gate == Form.Gate.ANY ? ORDERS.get().firstOf(count) : 0;
    for (int i = 0; i < count; i++) {
      try {
        values.add(input.apply((first + i) % count));
        if (gate != Form.Gate.ALL && !nothing.equals(values.getLast())) {
          return values.getLast();
        }
      } catch (RuntimeException e) {
        if (gate != Form.Gate.ANY) {
          throw e;
        }
        failures.add(e);
      }
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    return gate == Form.Gate.ALL ? values : nothing;
  }
}
