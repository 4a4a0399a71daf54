package quarry.runtime.sandbox.support;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Guards a job's class initialisers while it loads. Each may write only what it made, and read only
 * classes that are frozen. So it is a pure function, and running all of them at load gives what
 * running each at its first use would.
 */
public final class Initialisers {
  /** An initialiser that has begun and not ended. */
  private sealed interface Frame {}

  /** A class's own. It counts as a task, so the state of whatever started it is set aside. */
  private record OfClass(String className, @Nullable PerTaskState setAside) implements Frame {}

  /** That of a class's {@code PerTask} fields, which runs within another initialiser. */
  private record OfHolder() implements Frame {}

  /** The class below it is being frozen. Job code that this runs may no longer assign to it. */
  private record Freezing() implements Frame {}

  /** Innermost first. */
  private final Deque<Frame> running = new ArrayDeque<>();

  /** For each field that could not be frozen, the failure of a read. */
  private final Map<String, String> unreadable = new HashMap<>();

  /** For each class, the state of the task that its marked fields' initialisers make up at load. */
  private final Map<String, PerTaskState> ofStretches = new HashMap<>();

  /**
   * The classes whose {@code PerTask} fields are reviewed caches, which any initialiser may use.
   */
  private final Set<String> withReviewedCaches;

  private final Frozen frozen;
  private final Freezer freezer;

  public Initialisers(Frozen frozen, Set<String> withReviewedCaches) {
    this.withReviewedCaches = withReviewedCaches;
    this.frozen = frozen;
    freezer = new Freezer(frozen);
  }

  /** Whether the calling thread is loading a job, and so runs no task. */
  public static boolean areRunning() {
    return Meter.current().initialisers != null;
  }

  private static Initialisers current() {
    return Objects.requireNonNull(Meter.current().initialisers);
  }

  /** For rewritten code: a class's initialiser begins. */
  public static void begins(String className) {
    Meter meter = Meter.current();
    if (meter.initialisers == null) {
      throw Guards.forbidden(className + " could not be initialised");
    }
    meter.initialisers.running.push(new OfClass(className, meter.perTask));
    meter.forgetPerTask();
  }

  /** For rewritten code: the class's initialiser returns, and its static fields freeze. */
  public static void ends(Class<?> type) {
    Initialisers all = current();
    if (!(all.running.peek() instanceof OfClass frame && frame.className.equals(type.getName()))) {
      throw Guards.forbidden(type.getName() + " caught what that initialiser threw");
    }
    all.running.push(new Freezing());
    JobFields.declaredFields(type).stream()
        .filter(field -> Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive())
        .sorted(Comparator.comparing(field -> !field.isEnumConstant()))
        .forEach(all::freeze);
    all.running.pop();
    all.running.pop();
    Meter.current().perTask = frame.setAside;
  }

  private void freeze(Field field) {
    Frozen.Home home = frozen.homeOf(field);
    Class<?> obstacle = freezer.freeze(JobFields.read(field, null), home);
    if (obstacle == null) {
      return;
    }
    String why =
        "holds an object of "
            + Texts.getName(obstacle)
            + ", which cannot be made read-only"
            + home.advice();
    // Reads of enum constants are not checked, since the JDK hands them out too.
    if (Enum.class.isAssignableFrom(innermostElementOf(field.getType()))) {
      throw Guards.forbidden(home.field() + " " + why);
    }
    unreadable.put(home.field(), "uses " + home.field() + ". That " + why);
  }

  private static Class<?> innermostElementOf(Class<?> type) {
    return type.isArray() ? innermostElementOf(type.componentType()) : type;
  }

  /** The JDK keeps what an enum's {@code values} first returned, so no task may ask first. */
  public void settleConstants(Class<?> type) {
    Object[] constants = type.getEnumConstants();
    for (Object constant : constants == null ? new Object[0] : constants) {
      if (freezer.freeze(constant, new Frozen.Home(type.getName(), "")) != null) {
        throw Guards.forbidden(type.getName() + " has a constant that cannot be made read-only");
      }
    }
  }

  /** For rewritten code, after {@link #ends}: what to give {@link #reading} for this field. */
  public static @Nullable String whyUnreadable(String field) {
    return current().unreadable.get(field);
  }

  /** For rewritten code: precedes a read of a static field. */
  public static void reading(@Nullable String whyUnreadable) {
    if (whyUnreadable != null) {
      throw Guards.forbiddenHere(whyUnreadable);
    }
  }

  /** For rewritten code: precedes a write to a static field, outside its class's initialiser. */
  public static void assigning(String className, String field) {
    Meter meter = Meter.current();
    if (meter.initialisers == null || !meter.initialisers.isInnermost(className)) {
      throw Frozen.refusal("assigns to", meter.frozen.homeOf(className, field));
    }
  }

  /** For rewritten code: precedes a use that makes plain Java initialise that class. */
  public static void using(boolean isInitialised, String className) {
    if (!isInitialised && !current().isInnermost(className)) {
      throw refuseCycle(className);
    }
  }

  /** For rewritten code: precedes a JDK call that finds an enum's constants, by no instruction. */
  public static void naming(@Nullable Class<?> type) {
    Initialisers all = Meter.current().initialisers;
    if (all != null && type != null && !all.isInnermost(type.getName())) {
      for (Frame frame : all.running) {
        if (frame instanceof OfClass own && own.className.equals(type.getName())) {
          throw refuseCycle(type.getName());
        }
      }
    }
  }

  static StepStopped refuseCycle(String className) {
    return Guards.forbiddenHere(
        "uses "
            + className
            + ", whose own initialiser leads here. In such a cycle, the values depend on which class"
            + " is used first: move what both need into one class");
  }

  /**
   * For rewritten code: the class's own initialiser comes to that of one of its {@code PerTask}
   * fields, which may use such fields until {@link #leavesStretch}.
   */
  public static void entersStretch(Object blankHolder, int holder, String className) {
    Initialisers all = current();
    Meter meter = Meter.current();
    meter.perTask = all.ofStretches.get(className);
    if (meter.perTask == null) {
      PerTaskState.current().setHolder(holder, blankHolder);
      all.ofStretches.put(className, PerTaskState.current());
    }
  }

  /** For rewritten code: it has assigned the field. */
  public static void leavesStretch() {
    Meter.current().forgetPerTask();
  }

  /**
   * An initialiser first uses that class's {@code PerTask} fields. Only one that tasks run again
   * may: what any other did there, such as to register a constant, no task would see.
   */
  void holderBegins(String className) {
    String user = innermostClass();
    boolean isRunAgain =
        running.peek() instanceof OfHolder || ofStretches.containsValue(Meter.current().perTask);
    if (className.equals(user)) {
      throw Guards.forbiddenHere(
          "uses a @PerTask field while "
              + className
              + " is initialised, outside that field's own initialiser. No task would see what it"
              + " does there: mark the class with @PerTask instead");
    } else if (!isRunAgain && !withReviewedCaches.contains(className)) {
      throw Guards.forbiddenHere(
          ("uses the @PerTask state of %s while %s is initialised, once for all tasks. No task would"
                  + " see what it does there. Keep an index of constants in their own class, and fill"
                  + " it in a static block. Or mark the class %2$s too, unless it is an enum: its"
                  + " initialiser then runs in each task that uses it, and in no other")
              .formatted(className, user));
    }
    running.push(new OfHolder());
  }

  void holderEnds() {
    running.pop();
  }

  private boolean isInnermost(String className) {
    return running.peek() instanceof OfClass frame && frame.className.equals(className);
  }

  private @Nullable String innermostClass() {
    for (Frame frame : running) {
      if (frame instanceof OfClass own) {
        return own.className;
      }
    }
    return null;
  }

  /** Follows a throw out of the initialisers. Names the class whose initialiser threw, if any. */
  public @Nullable String abandon() {
    String failed = innermostClass();
    running.clear();
    return failed;
  }
}
