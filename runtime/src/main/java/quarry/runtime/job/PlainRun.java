package quarry.runtime.job;

import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quarry.api.Attempt;
import quarry.api.CheckedTask;
import quarry.api.Continuation;
import quarry.api.Form;
import quarry.api.Inputs;
import quarry.api.Slot;
import quarry.api.Step;
import quarry.api.Task;
import quarry.runtime.inputs.JobInputs;

/**
 * A job as plain recursive Java, with no sandbox, meter, copies or limits: the yardstick for what
 * the runtime costs. Use it only on code that you trust. An exception outside an attempt ends the
 * whole run, and {@code @PerTask} has no effect.
 */
public final class PlainRun {
  /** Is set back at each fork, so that it ends at the time that unlimited cores would need. */
  public interface Clock {
    long read();

    void set(long time);
  }

  private record Untimed() implements Clock {
    @Override
    public long read() {
      return 0;
    }

    @Override
    public void set(long time) {}
  }

  private record Filled(@Nullable Object value, long time) {}

  private final Task<?> root;
  private final Inputs.Source inputs;
  private final byte[] jar;

  private PlainRun(Class<?> main, byte[] jar, Inputs.Source inputs, List<String> args)
      throws RefusedJob {
    this.inputs = inputs;
    this.jar = jar;
    root =
        (Task<?>)
            ScopedValue.where(Inputs.SOURCE, inputs)
                .call(() -> Arguments.construct(main, jar, args));
  }

  public static PlainRun of(JobPackage job, List<String> args) throws RefusedJob, IOException {
    return new PlainRun(load(job.wholeJar()), job.jar(), JobInputs.unmetered(job.inputs()), args);
  }

  /** The same classes, which the JIT has then already seen, with other arguments. */
  public PlainRun with(List<String> args) throws RefusedJob {
    return new PlainRun(root.getClass(), jar, inputs, args);
  }

  public Task<?> root() {
    return root;
  }

  /** The root task's value. */
  public @Nullable Object run() {
    return run(new Untimed());
  }

  public @Nullable Object run(Clock clock) {
    return ScopedValue.where(Inputs.SOURCE, inputs)
        .call(() -> Optional.ofNullable(valueOf(root, clock)))
        .orElse(null);
  }

  private static @Nullable Object valueOf(Object task, Clock clock) {
    if (task instanceof CheckedTask<?, ?> checked) {
      return evaluate(checked.solve().then(solved -> Step.done(solved.value())), null, clock);
    }
    return evaluate(((Task<?>) task).run(), null, clock);
  }

  /** A step runs once, however many wait for it. Only below a slot or a formula can several. */
  private static @Nullable Object valueOf(
      Step<?> step, IdentityHashMap<Step<?>, Filled> known, Clock clock) {
    Filled filled = known.get(step);
    if (filled == null) {
      filled = new Filled(evaluate(step, known, clock), clock.read());
      known.put(step, filled);
    }
    clock.set(filled.time());
    return filled.value();
  }

  @SuppressWarnings({"unchecked", "NullAway"}) // A job's values may be null.
  private static @Nullable Object evaluate(
      Step<?> step, @Nullable IdentityHashMap<Step<?>, Filled> known, Clock clock) {
    if (step instanceof Form.Done<?> done) {
      return done.value;
    } else if (step instanceof Form.Then<?> then) {
      Object input =
          known == null ? evaluate(then.input, null, clock) : valueOf(then.input, known, clock);
      Step<?> next =
          then.ofTwo && input instanceof List<?> pair
              ? ((Continuation.OfTwo<Object, Object, ?>) then.continuation)
                  .resume(pair.get(0), pair.get(1))
              : ((Continuation<Object, ?>) then.continuation).resume(input);
      return evaluate(next, null, clock);
    } else if (step instanceof Form.Fork<?> fork) {
      return join(fork.gate, fork.tasks.length, clock, i -> valueOf(fork.tasks[i], clock));
    } else if (step instanceof Form.Spawn<?> spawn) {
      return valueOf(spawn.task, clock);
    } else if (step instanceof Form.Search) {
      throw new UnsupportedOperationException(
          "only the runtime can search: time a plain solver instead");
    } else if (step instanceof Form.Indexed<?> range) {
      IntFunction<?> maker = (IntFunction<?>) range.maker;
      return join(range.gate, range.count, clock, i -> valueOf(maker.apply(i), clock));
    }
    IdentityHashMap<Step<?>, Filled> slots = known != null ? known : new IdentityHashMap<>();
    if (step instanceof Form.Formula<?> formula) {
      Object[] steps = formula.steps;
      return join(
          formula.gate, steps.length, clock, i -> valueOf((Step<?>) steps[i], slots, clock));
    }
    return valueOf(Objects.requireNonNull(Form.source((Slot<?>) step)), slots, clock);
  }

  private static @Nullable Object join(
      Form.Gate gate, int count, Clock clock, IntFunction<@Nullable Object> input) {
    if (gate == Form.Gate.ATTEMPT) {
      return attempt(input);
    }
    long start = clock.read();
    long end = start;
    List<@Nullable Object> values = new ArrayList<>(gate == Form.Gate.ALL ? count : 0);
    Object nothing = gate == Form.Gate.ANY ? false : Optional.empty();
    for (int i = 0; i < count; i++) {
      clock.set(start);
      Object value = input.apply(i);
      long time = clock.read();
      end = Math.max(end, time);
      if (gate == Form.Gate.ALL) {
        values.add(value);
      } else if (!nothing.equals(value)) {
        // A true input ends an `any` without waiting for those before it.
        clock.set(gate == Form.Gate.ANY ? time : end);
        return value;
      }
    }
    clock.set(end);
    return gate == Form.Gate.ALL ? values : nothing;
  }

  @SuppressWarnings("NullAway") // A job's values may be null.
  private static Attempt<Object> attempt(IntFunction<@Nullable Object> input) {
    try {
      return new Attempt<>(input.apply(0), null);
    } catch (RuntimeException | AssertionError e) {
      return new Attempt<>(null, e.toString());
    }
  }

  private static Class<?> load(byte[] jar) throws IOException {
    JobJar.Contents contents = JobJar.read(jar);
    ClassLoader loader =
        new ClassLoader(Task.class.getClassLoader()) {
          @Override
          protected Class<?> findClass(String name) throws ClassNotFoundException {
            byte[] bytes = contents.find(name);
            if (bytes == null) {
              throw new ClassNotFoundException(name);
            }
            return defineClass(name, bytes, 0, bytes.length);
          }
        };
    try {
      return loader.loadClass(contents.mainClass());
    } catch (ClassNotFoundException e) {
      throw new IOException("the jar lacks its main class", e);
    }
  }
}
