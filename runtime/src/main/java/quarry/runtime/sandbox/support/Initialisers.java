package quarry.runtime.sandbox.support;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Guards a job's class initialisers while it loads. Each may write only what it made, and read only
 * classes that are frozen. So it is a pure function, and running all of them at load gives what
 * running each at its first use would. Those of {@code PerTask} fields run at load too, under the
 * same rule, so it does not matter when a task runs them again.
 */
public final class Initialisers {
  /** An initialiser that has begun and not ended. */
  private sealed interface Frame {
    String className();
  }

  /** A class's own. It counts as a task, so the state of whatever started it is set aside. */
  private record OfClass(String className, @Nullable PerTaskState setAside, int hashesSetAside)
      implements Frame {}

  /** That of a class's {@code PerTask} fields, which runs within another initialiser. */
  private record OfHolder(String className) implements Frame {}

  /** The class below it is being frozen. Job code that this runs may no longer assign to it. */
  private record Freezing(String className) implements Frame {}

  /** An array that froze early. A {@code ByteBuffer} from before can write to it unseen. */
  @SuppressWarnings("ArrayRecordComponent")
  private record EarlyBytes(byte[] now, byte[] atFirst, Frozen.Home home) {}

  private final List<EarlyBytes> earlyBytes = new ArrayList<>();

  /** Innermost first. */
  private final Deque<Frame> running = new ArrayDeque<>();

  /** For each field that could not be frozen, the failure of a read. */
  private final Map<String, String> unreadable = new HashMap<>();

  /** The fields that froze before their class, because a marked initialiser read them. */
  private final Set<String> frozenEarly = new HashSet<>();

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
    meter.initialisers.running.push(new OfClass(className, meter.perTask, meter.hashes.place()));
    meter.hashes.beginFor(className);
    meter.forgetPerTask();
  }

  /** For rewritten code: the class's initialiser returns, and its static fields freeze. */
  public static void ends(Class<?> type) {
    Initialisers all = current();
    if (!(all.running.peek() instanceof OfClass frame && frame.className.equals(type.getName()))) {
      throw Guards.forbidden(type.getName() + " caught what that initialiser threw");
    }
    for (EarlyBytes bytes : all.earlyBytes) {
      if (!Arrays.equals(bytes.now, bytes.atFirst)) {
        throw Frozen.refusal("changes an array in", bytes.home);
      }
    }
    all.running.push(new Freezing(frame.className));
    JobFields.declaredFields(type).stream()
        .filter(field -> Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive())
        .sorted(Comparator.comparing(field -> !field.isEnumConstant()))
        .forEach(all::freeze);
    all.freezer.settleViews();
    all.running.pop();
    all.running.pop();
    if (all.running.isEmpty()) {
      all.earlyBytes.clear();
    }
    Meter.current().perTask = frame.setAside;
    Meter.current().hashes.beginAt(frame.hashesSetAside);
  }

  private void freeze(Field field) {
    Frozen.Home home = frozen.homeOf(field);
    Meter.current().hashes.beginFor(home.field());
    Class<?> obstacle = freezer.freeze(JobFields.read(field, null), home);
    if (obstacle == null) {
      return;
    }
    String why = whyNotFrozen(obstacle, home);
    // Reads of enum constants are not checked, since the JDK hands them out too.
    if (Enum.class.isAssignableFrom(innermostElementOf(field.getType()))) {
      throw Guards.forbidden(home.field() + " " + why);
    }
    unreadable.put(home.field(), "uses " + home.field() + ". That " + why);
  }

  private String whyNotFrozen(Class<?> obstacle, Frozen.Home home) {
    String name = Texts.getName(obstacle);
    return "holds an object of "
        + name
        + ", which cannot be made read-only"
        + frozen.homeOf(obstacle, home).advice();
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
    freezer.settleViews();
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

  /**
   * For rewritten code: follows a read of a static field. What a marked initialiser reads of an
   * unfinished class freezes at once, so that each task finds there what this run did.
   */
  public static void hasRead(@Nullable Object value, boolean isInitialised, String field) {
    if (!isInitialised && current().running.peek() instanceof OfHolder) {
      current().freezeEarly(value, field);
    }
  }

  private void freezeEarly(@Nullable Object value, String field) {
    Frozen.Home home = frozen.homeOf(field);
    Consumer<Object> note =
        object -> {
          if (object instanceof byte[] bytes) {
            Meter.allocate(bytes.length);
            earlyBytes.add(new EarlyBytes(bytes, bytes.clone(), home));
          }
        };
    Class<?> obstacle = frozenEarly.add(field) ? freezer.freeze(value, home, note) : null;
    if (obstacle != null) {
      reading("uses " + field + ". That " + whyNotFrozen(obstacle, home));
    }
  }

  /** For rewritten code: precedes a write to a static field that may be frozen. */
  public static void assigning(String className, String field) {
    Meter meter = Meter.current();
    Initialisers all = meter.initialisers;
    if (all == null
        || !(all.running.peek() instanceof OfClass own && own.className.equals(className))
        || all.frozenEarly.contains(field)) {
      throw Frozen.refusal("assigns to", meter.frozen.homeOf(field));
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
    if (all == null || type == null || !all.isUnfinished(type.getName())) {
      return;
    } else if (!all.isInnermost(type.getName())) {
      throw refuseCycle(type.getName());
    } else if (all.running.peek() instanceof OfHolder) {
      all.settleConstants(type);
    }
  }

  private static StepStopped refuseCycle(String className) {
    return Guards.forbiddenHere(
        "uses "
            + className
            + ", whose own initialiser leads here. In such a cycle, the values depend on which class"
            + " is used first: move what both need into one class");
  }

  /**
   * For rewritten code: the class's own initialiser comes to that of one of its {@code PerTask}
   * fields, which may use such fields until {@link #holderEnds}.
   */
  public static void entersStretch(Object blankHolder, int holder, String className) {
    current().holderBegins(className);
    if (PerTaskState.holder(holder) == null) {
      PerTaskState.current().setHolder(holder, blankHolder);
    }
  }

  /** For rewritten code: precedes each use of one of that class's {@code PerTask} fields. */
  public static void usingMarked(String className, boolean isConstant) {
    Initialisers all = Meter.current().initialisers;
    if (all != null && !all.withReviewedCaches.contains(className)) {
      all.checkMarkedUse(className, isConstant);
    }
  }

  /**
   * What another class's initialiser wrote there would be lost, and what it read would depend on
   * when it ran. Only a marked one may read a constant, which each task makes anew.
   */
  private void checkMarkedUse(String className, boolean isConstant) {
    Frame user = running.peek();
    if (user instanceof OfHolder && isInnermost(className)) {
      return;
    } else if (isInnermost(className)) {
      throw Guards.forbiddenHere(
          "uses a @PerTask field while "
              + className
              + " is initialised, outside that field's own initialiser. No task would see what it"
              + " does there: mark the class with @PerTask instead");
    } else if (!(user instanceof OfHolder && isConstant)) {
      throw Guards.forbiddenHere(
          ("uses the @PerTask state of %s while %s is initialised, and a task may need either"
                  + " without the other. Mark only the fields that change, do this in a task, or"
                  + " put both in one marked class. Keep an index of constants in their own class")
              .formatted(className, user == null ? "an enum" : user.className()));
    } else if (isUnfinished(className)) {
      throw refuseCycle(className);
    }
  }

  void holderBegins(String className) {
    running.push(new OfHolder(className));
  }

  /** For rewritten code: the initialiser of a holder has returned. */
  public static void holderEnds() {
    if (areRunning()) {
      current().running.pop();
    } else {
      PerTaskState.current().initialiserEnds();
    }
  }

  private boolean isInnermost(String className) {
    return !running.isEmpty() && running.element().className().equals(className);
  }

  private boolean isUnfinished(String className) {
    return running.stream().anyMatch(frame -> frame.className().equals(className));
  }

  /** Follows a throw out of the initialisers. Names the class whose initialiser threw, if any. */
  public @Nullable String abandon() {
    running.removeIf(frame -> !(frame instanceof OfClass));
    String failed = running.isEmpty() ? null : running.element().className();
    running.clear();
    return failed;
  }
}
