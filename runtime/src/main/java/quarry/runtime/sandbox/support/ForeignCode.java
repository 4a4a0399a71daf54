package quarry.runtime.sandbox.support;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job's code in another language, loaded and initialised. Its tasks are those of a small Java
 * job, the bridge, which passes each call on to it. So both have the same joins, cuts and values.
 * Any number of threads may share it.
 */
public interface ForeignCode {
  /** For the bridge. A Java job can name it too, and then fails alike on every peer. */
  static Object[] callCurrent(String function, Object state, @Nullable Object input) {
    ForeignCode code = Meter.current().foreign;
    if (code == null) {
      throw Meter.current().stop(StepStopped.Reason.FORBIDDEN, "this job has only Java code");
    }
    return code.call(function, state, input);
  }

  /**
   * Runs a task, or with an input a continuation, on the thread's {@link Meter}. It changes neither
   * argument, and says what is to follow in the bridge's own terms.
   */
  Object[] call(String function, Object state, @Nullable Object input);

  /** Those of the root task. There are none if its arguments have no names. */
  default List<Parameter> parameters() {
    return List.of();
  }

  /**
   * What the root task is made from.
   *
   * @param names the parameter of each argument. If there are none, they go in order
   * @throws IllegalArgumentException with a message for the user
   */
  default List<String> bind(List<String> names, List<String> args) {
    if (args.stream().anyMatch(arg -> arg.contains("\0"))) {
      throw new IllegalArgumentException(
          "an argument holds a NUL, which would end it in C: give such data with --input");
    }
    return args;
  }

  /** The job with these arguments, as text. */
  String title(List<String> args);
}
