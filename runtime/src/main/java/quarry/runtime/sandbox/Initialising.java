package quarry.runtime.sandbox;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.regex.Pattern;

/** What is noted while a job's initialisers run. */
public final class Initialising {
  private static final Pattern COMPOSITE_CLASS =
      Pattern.compile(
          "java\\.util\\.(KeyValueHolder|Comparators.*|stream\\.Collectors.*|Collections.(Unmodifiable\\w+|Reverse\\w+))");

  /** The classes whose initialisers have begun and not ended, innermost first. */
  final Deque<String> running = new ArrayDeque<>();

  /** What the JDK's comparators, views and the like were made from, which they do not tell. */
  final IdentityHashMap<Object, Object[]> parts = new IdentityHashMap<>();

  Initialising() {}

  /** For rewritten code: a JDK method made {@code result}, which holds on to {@code parts}. */
  public static void composed(Object result, Object[] parts) {
    Initialising notes = Meter.current().statics.initialising;
    if (notes != null && isCompositeOf(result, parts)) {
      notes.parts.putIfAbsent(result, parts);
    }
  }

  /** A factory may hand back its argument, and a job's override of one may return anything. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isCompositeOf(Object result, Object[] parts) {
    return result != null
        && Arrays.stream(parts).noneMatch(part -> part == result)
        && (result.getClass().isHidden()
            || COMPOSITE_CLASS.matcher(result.getClass().getName()).matches());
  }

  /** For rewritten code: a class's initialiser begins. */
  public static void begins(String className) {
    Guards.onlyWhileInitialising(className + " could not be initialised");
    Initialising notes = Meter.current().statics.initialising;
    if (notes != null) {
      notes.running.push(className);
    }
  }

  /** For rewritten code: the innermost initialiser ends well. */
  public static void ends() {
    Initialising notes = Meter.current().statics.initialising;
    if (notes != null) {
      notes.running.pop();
    }
  }
}
