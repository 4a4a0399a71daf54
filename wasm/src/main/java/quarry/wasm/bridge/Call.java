package quarry.wasm.bridge;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import quarry.api.Continuation;
import quarry.api.Step;
import quarry.api.Task;
import quarry.runtime.sandbox.support.ForeignCode;

/**
 * The Java job that every WebAssembly job is to the engine. It is loaded in the sandbox, and so
 * shares no class with the host: a step comes to it as an array, of a kind and that kind's parts.
 */
public record Call(String function, Object state) implements Task<Object> {
  /** The root's function, whose state is the job's arguments. */
  public static final String MAIN = "main";

  /** The value. */
  public static final int DONE = 0;

  /** The function and the state of each task. */
  public static final int ALL = 1;

  public static final int ANY = 2;
  public static final int FIRST = 3;
  public static final int FORWARD = 4;

  /** The function and the state of a continuation, and the step that it waits for. */
  public static final int THEN = 5;

  private static final String NO_TRUTH = "a task of quarry_any must give a bool, 0, 1 or none";

  private record Then(String function, Object state) implements Continuation<Object, Object> {
    @Override
    public Step<Object> resume(Object input) {
      return stepOf(ForeignCode.callCurrent(function, state, input), false);
    }
  }

  /** A task whose value goes to an {@code any}, which would count all but true as false. */
  private record Test(String function, Object state) implements Task<Object> {
    @Override
    public Step<Object> run() {
      return stepOf(ForeignCode.callCurrent(function, state, null), true);
    }
  }

  /** The same for a continuation. */
  private record ThenTest(String function, Object state) implements Continuation<Object, Object> {
    @Override
    public Step<Object> resume(Object input) {
      return stepOf(ForeignCode.callCurrent(function, state, input), true);
    }
  }

  public Call(List<String> args) {
    this(MAIN, args);
  }

  @Override
  public Step<Object> run() {
    return stepOf(ForeignCode.callCurrent(function, state, null), false);
  }

  /** C's comparisons give integers. */
  private static Object truthOf(Object value) {
    if (value instanceof Long number && (number == 0 || number == 1)) {
      return number == 1;
    } else if (value instanceof Boolean || value instanceof Optional) {
      return value;
    }
    throw new IllegalArgumentException(NO_TRUTH);
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // A module's values have no static types.
  private static Step<Object> stepOf(Object[] parts, boolean isTest) {
    int kind = (Integer) parts[0];
    if (isTest && kind == ALL) {
      throw new IllegalArgumentException(NO_TRUTH);
    } else if (kind == DONE) {
      return Step.done(isTest ? truthOf(parts[1]) : parts[1]);
    } else if (kind == THEN) {
      String next = (String) parts[1];
      return stepOf((Object[]) parts[3], false)
          .then(isTest ? new ThenTest(next, parts[2]) : new Then(next, parts[2]));
    }
    List tasks = new ArrayList();
    for (int i = 1; i < parts.length; i += 2) {
      String task = (String) parts[i];
      tasks.add(
          isTest || kind == ANY ? new Test(task, parts[i + 1]) : new Call(task, parts[i + 1]));
    }
    return switch (kind) {
      case ALL -> (Step) Step.all(tasks);
      case ANY -> (Step) Step.any(tasks);
      case FIRST -> (Step) Step.first(tasks);
      default -> Step.forward((Task<Object>) tasks.getFirst());
    };
  }
}
