package quarry.runtime.sandbox.classes;

import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import quarry.runtime.sandbox.support.HashTables;
import quarry.runtime.sandbox.support.Platform;

/**
 * A job's subclass of {@code HashMap} or {@code HashSet} really extends the linked class. This
 * finds where the methods that it gains so would meet its own.
 */
public final class LinkedMethods {
  private static final Map<Class<?>, Class<?>> LINKED =
      Map.of(HashMap.class, LinkedHashMap.class, HashSet.class, LinkedHashSet.class);

  /** A default method that the class must call itself, through one of its direct interfaces. */
  public record Hidden(JobClass.Method method, JobClass through) {}

  private LinkedMethods() {}

  /** The default methods that would lose to the linked class's. */
  public static List<Hidden> hiddenIn(JobClass type, JobClasses classes) {
    List<JobClass.Method> clashing = clashingIn(type, classes);
    return clashing.stream()
        .filter(method -> method.owner.is(AccessFlag.INTERFACE) && !method.is(AccessFlag.ABSTRACT))
        .filter(method ->
            clashing.stream()
                .filter(other -> other.signature().equals(method.signature()))
                .allMatch(other -> classes.isSubtype(method.owner, other.owner)))
        .flatMap(method ->
            classes.ancestry(type).own().stream()
                .filter(it -> type.interfaceNames.contains(it.name))
                .filter(it -> classes.isSubtype(it, method.owner))
                .limit(1)
                .map(it -> new Hidden(method, it)))
        .toList();
  }

  /** Why the class cannot behave as in plain Java, if it cannot. */
  static List<String> complaintsAbout(JobClass type, Reach reach) {
    JobClasses classes = reach.classes;
    Class<?> plain = classes.ancestry(type).platformSuperclass();
    if (!LINKED.containsKey(plain)) {
      return List.of();
    }
    Stream<String> calledByTheJdk =
        clashingIn(type, classes).stream()
            .filter(reach::isReached)
            .filter(method -> method.name.matches("removeEldestEntry|sequenced.*"))
            .map(method -> "has the method " + method.owner.place(method, method.firstLine()));
    Stream<String> hiddenTypes =
        classes.ancestry(type).platform().stream()
            .filter(HashTables::mayBeAdded)
            .map(it -> "implements " + it.getSimpleName());
    String name = plain.getSimpleName();
    return Stream.concat(calledByTheJdk, hiddenTypes)
        .map(what ->
            "%s extends %s and %s, as does the linked class that a job gets for it: drop that, or extend Linked%s"
                .formatted(type.displayName(), name, what, name))
        .toList();
  }

  private static List<JobClass.Method> clashingIn(JobClass type, JobClasses classes) {
    Class<?> plain = classes.ancestry(type).platformSuperclass();
    Class<?> linked = LINKED.get(plain);
    return linked == null
        ? List.of()
        : classes.ancestry(type).own().stream()
            .flatMap(supertype -> supertype.methods.values().stream())
            .filter(method -> method.isVirtual() && has(linked, method) && !has(plain, method))
            .toList();
  }

  private static boolean has(Class<?> type, JobClass.Method method) {
    return Platform.methods(type, method.name, method.type).findAny().isPresent();
  }
}
