package quarry.runtime.sandbox.classes;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The libraries whose static state has been reviewed, from {@code per-task.txt}. */
public final class ReviewedLibraries {
  private static final Set<String> LINES =
      AllowList.resource("per-task.txt")
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .collect(Collectors.toUnmodifiableSet());
  private static final List<String> PACKAGES =
      LINES.stream().filter(line -> line.endsWith(".")).toList();
  private static final Pattern PER_TASK =
      Pattern.compile(
          LINES.stream()
              .filter(line -> !line.endsWith(".") && !line.endsWith("()"))
              .map(line -> line.replaceAll("[.$]", "\\\\$0").replace("*", "\\w*"))
              .collect(Collectors.joining("|")));

  private ReviewedLibraries() {}

  /** Whether the class's initialiser is known only to set its own fields, alike in any order. */
  public static boolean include(JobClass type, JobClasses classes) {
    return !classes.isAuthors(type.name)
        && PACKAGES.stream().anyMatch(type.displayName()::startsWith);
  }

  /** Takes a class, or a field such as {@code com.google.common.collect.ImmutableMap.keySet}. */
  static boolean isPerTask(String name) {
    return PER_TASK.matcher(name).matches();
  }

  /** Whether all of the class's {@code PerTask} state is on the list. */
  public static boolean hasListedState(JobClass type) {
    return isPerTask(type.displayName())
        || (!type.perTask.isWholeClass()
            && type.perTask.statics().stream().allMatch(field -> isPerTask(field.id())));
  }

  /** Whether the method hands out a part of a listed cache, which its caller could change. */
  static boolean leaksCache(JobClass.Method method) {
    return LINES.contains(method.owner.displayName() + "." + method.name + "()");
  }
}
