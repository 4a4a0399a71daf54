package quarry.runtime.sandbox.support;

import static java.lang.StackWalker.Option.RETAIN_CLASS_REFERENCE;

import java.lang.StackWalker.StackFrame;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Names places in a job's source for its author, such as {@code Fib.run (Fib.java:12)}. */
public final class Places {
  private Places() {}

  public static String of(String className, String method, @Nullable String file, int line) {
    boolean generated = method.startsWith("lambda$") || method.startsWith(AddedNames.HELPER);
    return Platform.shownName(className)
        + (generated ? "" : "." + AddedNames.sourceName(method))
        + (line > 0 ? " (" + (file == null ? "line " : file + ":") + line + ")" : "");
  }

  /** The place that the job has got to. */
  static String here() {
    return StackWalker.getInstance(RETAIN_CLASS_REFERENCE).walk(Places::innermost);
  }

  /** The innermost of the job's frames that has a line. What the sandbox adds has none. */
  private static String innermost(Stream<StackFrame> frames) {
    return frames
        .filter(f -> JobClassLoader.defined(f.getDeclaringClass()) && f.getLineNumber() > 0)
        .filter(f -> !f.getClassName().startsWith("quarry.jdk."))
        .findFirst()
        .map(f -> of(f.getClassName(), f.getMethodName(), f.getFileName(), f.getLineNumber()))
        .orElse("a task");
  }

  /** Where the job was when this was made. */
  static Optional<String> inTraceOf(Throwable thrown) {
    return Arrays.stream(thrown.getStackTrace())
        .filter(f -> JobClassLoader.NAME.equals(f.getClassLoaderName()) && f.getLineNumber() > 0)
        .findFirst()
        .map(f -> of(f.getClassName(), f.getMethodName(), f.getFileName(), f.getLineNumber()));
  }
}
