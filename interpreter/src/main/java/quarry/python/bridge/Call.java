package quarry.python.bridge;

import java.util.ArrayList;
import java.util.List;
import quarry.api.Continuation;
import quarry.api.Step;
import quarry.api.Task;
import quarry.runtime.sandbox.support.ForeignCode;

/**
 * The Java job that every Python job is to the engine. It is loaded in the sandbox, and so shares
 * no class with the host: a step comes to it as an array, of a kind and that kind's parts.
 *
 * @param task the call as text, for a failure's path
 * @param state the packed call, or for the root its arguments
 */
public record Call(String task, Object state) implements Task<Object> {
  /**
   * Its part is the value. The other kinds have the text and the state of each call. In a join, the
   * first pair is no call: its state is a mark of the calls, which comes back with their answer.
   */
  public static final String DONE = "done";

  public static final String FORWARD = "forward";
  public static final String ALL = "all";
  public static final String ANY = "any";
  public static final String FIRST = "first";

  /** The task runs again from its start, and this time gets an answer at one more join. */
  private record Waiting(String task, Object state, List<Object> answers, Object mark)
      implements Continuation<Object, Object> {
    @Override
    public Step<Object> resume(Object answer) {
      List<Object> all = new ArrayList<>(answers);
      all.add(List.of(mark, answer));
      return step(task, state, all);
    }
  }

  public Call(List<String> args) {
    this("main", args);
  }

  @Override
  public Step<Object> run() {
    return step(task, state, List.of());
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // Python's values have no static types.
  private static Step<Object> step(String task, Object state, List<Object> answers) {
    Object[] parts = ForeignCode.callCurrent(task, state, answers);
    if (parts[0].equals(DONE)) {
      return Step.done(parts[1]);
    }
    List calls = new ArrayList();
    for (int i = 1; i < parts.length; i += 2) {
      calls.add(new Call((String) parts[i], parts[i + 1]));
    }
    if (parts[0].equals(FORWARD)) {
      return Step.forward((Task<Object>) calls.getFirst());
    }
    Object mark = ((Call) calls.removeFirst()).state;
    Step join =
        parts[0].equals(ALL)
            ? Step.all(calls)
            : parts[0].equals(ANY) ? Step.any(calls) : Step.first(calls);
    return join.then(new Waiting(task, state, answers, mark));
  }
}
