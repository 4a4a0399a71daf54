package quarry.runtime.codec;

import org.jspecify.annotations.Nullable;

/**
 * A task that throws or is stopped takes its writes with it, where plain Java would keep them. That
 * shows only if the job goes on, so the failure says it, and a task that gets it from an attempt
 * fails too.
 */
final class LostWrites {
  private static final String START = "(before it threw, a task";
  private static final String END = " that another task holds too)";

  private LostWrites() {}

  /** What to add to the message of the run's exception. */
  static String noteOn(Throwable thrown, RunState run) {
    return !(thrown instanceof TaskFailure
            && String.valueOf(thrown.getMessage()).startsWith(Watch.CHANGES))
        ? run.watch
            .firstChanged()
            .map(name -> " " + START + run.place() + " changed " + name + END)
            .orElse("")
        : "";
  }

  static void requireNoneIn(@Nullable String error) {
    if (error != null && error.endsWith(END) && error.contains(START)) {
      throw TaskFailure.mistake(
          "a task changes shared data and then throws, and no task after its attempt would see the"
              + " change: give the attempted task a copy "
              + error.substring(error.lastIndexOf(START)));
    }
  }
}
