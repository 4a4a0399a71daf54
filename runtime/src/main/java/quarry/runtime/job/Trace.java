package quarry.runtime.job;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.AddedNames;
import quarry.runtime.sandbox.support.StepStopped;

/**
 * An exception from job code, as text. The exception itself must stay on the step thread: its
 * {@code getMessage} may be job code, which runs nowhere else. A trace may differ between machines,
 * so it is never part of what peers sign.
 *
 * @param message empty if there is none
 * @param frames those of the job and of what it called, without the runtime's
 */
public record Trace(String type, String message, List<String> frames) {
  private static final int MAX_CAUSES = 5;
  private static final int MAX_FRAMES = 25;

  /** The exception and its causes, the outermost first. Call it on a step thread. */
  static List<Trace> chain(@Nullable Throwable thrown) {
    List<Trace> chain = new ArrayList<>();
    for (Throwable link = thrown; link != null && chain.size() < MAX_CAUSES; link = causeOf(link)) {
      chain.add(of(link));
    }
    return chain;
  }

  /** Call it on a step thread. */
  static Trace of(Throwable thrown) {
    return new Trace(thrown.getClass().getName(), messageOf(thrown), framesOf(thrown));
  }

  public String headline() {
    return message.isEmpty() ? type : type + ": " + message;
  }

  /** The frames as Java prints them, each after a line break. */
  public String lines() {
    StringBuilder text = new StringBuilder();
    frames.stream().limit(MAX_FRAMES).forEach(frame -> text.append("\n\tat ").append(frame));
    if (frames.size() > MAX_FRAMES) {
      text.append("\n\t... ").append(frames.size() - MAX_FRAMES).append(" more");
    }
    return text.toString();
  }

  private static String messageOf(Throwable thrown) {
    try {
      return Objects.requireNonNullElse(thrown.getMessage(), "");
    } catch (RuntimeException | StepStopped | LinkageError e) {
      // Libraries often translate their messages, with classes that jobs cannot use.
      return "";
    }
  }

  private static @Nullable Throwable causeOf(Throwable thrown) {
    try {
      return thrown.getCause();
    } catch (RuntimeException | StepStopped | LinkageError e) {
      return null;
    }
  }

  private static List<String> framesOf(Throwable thrown) {
    StackTraceElement[] stack = thrown.getStackTrace();
    int end = stack.length;
    while (end > 0 && !"job".equals(stack[end - 1].getClassLoaderName())) {
      end--;
    }
    return Arrays.stream(stack, 0, end)
        .filter(frame -> !frame.getClassName().startsWith("quarry."))
        .map(Trace::withoutLoader)
        .toList();
  }

  private static String withoutLoader(StackTraceElement frame) {
    return new StackTraceElement(
            frame.getClassName(),
            AddedNames.sourceName(frame.getMethodName()),
            frame.getFileName(),
            frame.getLineNumber())
        .toString();
  }
}
