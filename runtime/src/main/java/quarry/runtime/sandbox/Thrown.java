package quarry.runtime.sandbox;

import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What jobs can learn from exceptions. The message of one that the JVM or the JDK made is kept
 * unless it shows an address or the rewritten code. That needs {@link #JVM_FLAG}.
 */
public final class Thrown {
  /** Without it, compiled code leaves out the messages that the interpreter gives. */
  static final String JVM_FLAG = "-XX:-OmitStackTraceInFastThrow";

  private static final Pattern ADDRESS = Pattern.compile("@\\p{XDigit}|/0x");
  private static final int CONSTRUCTION_FUEL = 5_000;
  private static final Set<Throwable> AUTHORED =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private Thrown() {}

  /** For rewritten code: the job has made this exception, of one of the JDK's classes. */
  public static void authored(Throwable thrown) {
    AUTHORED.add(thrown);
    Meter.current().tick(CONSTRUCTION_FUEL);
  }

  static boolean isAuthored(Throwable thrown) {
    return JobClassLoader.defined(thrown.getClass()) || AUTHORED.contains(thrown);
  }

  public static @Nullable String getMessage(Throwable thrown) {
    return isAuthored(thrown) ? thrown.getMessage() : repeatableMessage(thrown);
  }

  public static @Nullable String getLocalizedMessage(Throwable thrown) {
    return isAuthored(thrown) ? thrown.getLocalizedMessage() : repeatableMessage(thrown);
  }

  /** The message for an exception that is made from its cause alone. */
  public static @Nullable String messageFrom(@Nullable Throwable cause) {
    return cause == null ? null : Texts.toString(cause);
  }

  public static Throwable initCause(Throwable thrown, Throwable cause) {
    return isAuthored(thrown) ? thrown.initCause(cause) : thrown;
  }

  public static void addSuppressed(Throwable thrown, Throwable suppressed) {
    if (isAuthored(thrown)) {
      thrown.addSuppressed(suppressed);
    }
  }

  public static void printStackTrace(Throwable thrown) {
    Meter.current().out().println(Texts.toString(thrown));
  }

  public static Object requireNonNull(@Nullable Object object, String message) {
    if (object == null) {
      var thrown = new NullPointerException(message);
      authored(thrown);
      throw thrown;
    }
    return object;
  }

  private static @Nullable String repeatableMessage(Throwable thrown) {
    String message = thrown instanceof NullPointerException ? null : thrown.getMessage();
    if (message == null || thrown instanceof NumberFormatException) {
      return message;
    } else if (thrown instanceof ClassCastException) {
      // The rest names class loaders.
      message = message.split(" \\(", 2)[0];
    }
    // The JDK formats some with the host's digits and line separator.
    var portable = new StringBuilder();
    message
        .replace(System.lineSeparator(), "\n")
        .chars()
        .forEach(
            c -> portable.append((char) (Character.isDigit(c) ? '0' + Character.digit(c, 10) : c)));
    return ADDRESS.matcher(portable).find() ? null : portable.toString();
  }
}
