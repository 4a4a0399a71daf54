package quarry.runtime.sandbox.support;

import java.time.DateTimeException;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.StepStopped.Reason;

/**
 * What jobs can learn from exceptions. The message of one that the JVM or the JDK made is kept
 * unless it shows an address or the rewritten code. That needs {@link #JVM_FLAG}.
 */
public final class Thrown {
  /** Without it, compiled code throws one shared exception again and again, with no message. */
  static final String JVM_FLAG = "-XX:-OmitStackTraceInFastThrow";

  private static final Pattern ADDRESS = Pattern.compile("@\\p{XDigit}{1,8}\\b|/0x");
  private static final Pattern PARSED_FIELDS =
      Pattern.compile(
          "(?s)(: \\{|(?<=Conflict found):| for (Week|Quarter|DayOfQuarter|DayOfWeek)).*");
  private static final String SECOND_CAUSE = "Can't overwrite cause";
  private static final int CONSTRUCTION_FUEL = 5_000;

  /**
   * The first suppressed exception of each that a job made. Jobs cannot read those, and a mark on
   * the exception itself needs no table that steps would share.
   */
  @SuppressWarnings("StaticAssignmentOfThrowable") // It is never thrown.
  private static final Throwable AUTHORED = new Mark();

  private static final class Mark extends Throwable {
    private static final long serialVersionUID = 1L;

    Mark() {
      super(null, null, false, false);
    }
  }

  private Thrown() {}

  /** For rewritten code: the job has made this exception, or called this superclass constructor. */
  public static void authored(Throwable thrown) {
    if (!JobClassLoader.defined(thrown.getClass())) {
      thrown.addSuppressed(AUTHORED);
    }
    Meter.current().tick(CONSTRUCTION_FUEL);
  }

  /** For rewritten code: an {@code AssertionError} was given the text of this in its place. */
  public static void keepCause(Throwable thrown, @Nullable Object detail) {
    if (detail instanceof Throwable cause) {
      thrown.initCause(cause);
    }
  }

  private static boolean isAuthored(Throwable thrown) {
    if (JobClassLoader.defined(thrown.getClass())) {
      return true;
    }
    Throwable[] suppressed = thrown.getSuppressed();
    return suppressed.length > 0 && suppressed[0] instanceof Mark;
  }

  public static @Nullable String getMessage(Throwable thrown) {
    return isAuthored(thrown) ? thrown.getMessage() : repeatableMessage(thrown);
  }

  public static @Nullable String getLocalizedMessage(Throwable thrown) {
    return isAuthored(thrown) ? thrown.getLocalizedMessage() : repeatableMessage(thrown);
  }

  /**
   * The part of an exception's message that is the same on every peer; empty if there is none. This
   * may run job code, so it needs a meter, and may stop the step.
   */
  public static String messageOf(Throwable thrown) {
    try {
      return Objects.requireNonNullElse(
          thrown instanceof StepStopped ? thrown.getMessage() : getMessage(thrown), "");
    } catch (StepStopped e) {
      // Libraries often translate their messages, with classes that jobs cannot use.
      if (e.reason() == Reason.FORBIDDEN) {
        Meter.current().forgetStop();
        return "";
      }
      throw e;
    } catch (RuntimeException e) {
      return "";
    }
  }

  /** The message for an exception that is made from its cause alone. */
  public static @Nullable String messageFrom(@Nullable Throwable cause) {
    return cause == null ? null : Texts.toString(cause);
  }

  public static void printStackTrace(Throwable thrown) {
    Meter.current().out().println(Texts.toString(thrown));
  }

  public static Object requireNonNull(@Nullable Object object, @Nullable String message) {
    if (object == null) {
      var thrown = new NullPointerException(message);
      authored(thrown);
      throw thrown;
    }
    return object;
  }

  public static Object requireNonNull(
      @Nullable Object object, @Nullable Supplier<@Nullable String> message) {
    return object != null ? object : requireNonNull(null, message == null ? null : message.get());
  }

  private static @Nullable String repeatableMessage(Throwable thrown) {
    String message = thrown instanceof NullPointerException ? null : thrown.getMessage();
    if (message == null || thrown instanceof NumberFormatException) {
      return message;
    } else if (thrown instanceof ClassCastException) {
      // The rest names class loaders.
      message = message.split(" \\(", 2)[0];
    } else if (thrown instanceof DateTimeException) {
      // A parser keeps its fields in the order of their addresses.
      message = PARSED_FIELDS.matcher(message).replaceFirst("");
    } else if (thrown instanceof PatternSyntaxException) {
      message = message.replaceAll("\r++\n", "\n");
    } else if (message.startsWith(SECOND_CAUSE)) {
      // The rest is another exception's own text.
      return SECOND_CAUSE;
    }
    // The JDK formats some with the host's digits.
    var portable = new StringBuilder();
    message
        .chars()
        .forEach(
            c -> portable.append((char) (Character.isDigit(c) ? '0' + Character.digit(c, 10) : c)));
    return ADDRESS.matcher(portable).find() ? null : portable.toString();
  }
}
