package quarry.core.job;

import java.util.regex.Pattern;
import quarry.model.Malformed;
import quarry.wire.Charter;
import quarry.wire.Submission;

/**
 * The names of runtimes, such as {@code java-25.7}. They are only ever compared for equality. Jobs
 * of release 0.3.0 and before have a number in place of a name.
 */
public final class Runtimes {
  /** Starts with a letter, so no name reads as a number. Names reach logs and terminals. */
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9.-]{0,31}");

  private Runtimes() {}

  /** The job's runtime for people to read: its name, or else its number. */
  public static String describe(Submission.Body body) {
    return body.getRuntime().isEmpty()
        ? String.valueOf(body.getRuntimeVersion())
        : body.getRuntime();
  }

  /** Whether it is of release 0.4.0, whose votes sign no notes. No later peer runs such a job. */
  public static boolean predatesNotes(String name) {
    return name.equals("java-25.4") || name.equals("wasm-25.4");
  }

  public static boolean isRetired(String name, Charter.Body charter) {
    return predatesNotes(name) || charter.getRetiredRuntimesList().contains(name);
  }

  /** Throws {@link Malformed} unless it can be the name of a runtime. */
  public static void checkName(String name) {
    Malformed.unless(
        NAME.matcher(name).matches(),
        "a runtime's name is up to 32 small letters, digits, dots and hyphens, such as java-25.7");
  }

  static void check(Submission.Body body) {
    if (!body.getRuntime().isEmpty()) {
      checkName(body.getRuntime());
      Malformed.unless(body.getRuntimeVersion() == 0, "a job names two runtimes");
    }
  }
}
