package quarry.runtime.sandbox.support;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Random;
import java.util.Set;
import java.util.Spliterator;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.BaseStream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.PerTaskObjects.Origin;

/**
 * The generators that a task's {@code PerTask} initialisers have made, and that it has yet to seed.
 * Every task would draw the same numbers from them, so a draw fails.
 */
public final class Generators {
  /** Added to each of the job's classes that has a field whose numbers its code scrambles. */
  public interface Own {}

  static final String ADVICE =
      "make the generator inside the task, in a local variable, with a seed from the task's fields";

  private final IdentityHashMap<Object, Origin> unseeded = new IdentityHashMap<>(0);

  /** The marked fields in which the task has looked for a generator, and found none. */
  private final Set<String> foundEmpty = new HashSet<>(0);

  /** The marked numbers that the task has assigned. */
  private final Set<String> seededFields = new HashSet<>(0);

  /** One that may be drawn from. It spares a loop of draws the look-up. */
  private @Nullable Object latest;

  /** What runs now would run only once in plain Java, so a seed from it is every task's. */
  private boolean isSettingUp;

  /** An initialiser has drawn numbers, or opened a stream of them. */
  private boolean hasDrawn;

  Generators() {}

  static boolean include(Class<?> type) {
    return RandomGenerator.class.isAssignableFrom(type) || Own.class.isAssignableFrom(type);
  }

  /** Draws from a stream cannot be seen. */
  void note(Object object, Origin origin) {
    if (hasState(object)) {
      unseeded.put(object, origin);
      latest = null;
    } else if (hasDrawn
        && (object instanceof BaseStream
            || object instanceof Iterator
            || object instanceof Spliterator)) {
      throw Guards.forbidden(origin.place() + " leaves a stream" + repeats(origin.field()));
    }
  }

  /** The job's own code keeps state in these. Only the JDK's classes keep it unseen. */
  private static boolean hasState(Object object) {
    return switch (object) {
      case Own _, AtomicInteger _, AtomicLong _ -> true;
      case JobInstance _, JobRecord _ ->
          object instanceof Random
              && PerTaskObjects.partsOf(object)
                  .noneMatch(it -> it != null && include(it.getClass()));
      case RandomGenerator _ -> true;
      default -> object.getClass().isArray() && !(object instanceof Object[]);
    };
  }

  /** For rewritten code: a set-up begins or ends. */
  public static void settingUp(boolean begins) {
    PerTaskState state = Meter.current().perTask;
    if (state != null) {
      state.generators.isSettingUp = begins;
    }
  }

  /** For rewritten code: follows the reading of a marked field that is meant for a generator. */
  public static void found(@Nullable Object generator, String field) {
    if (generator == null) {
      PerTaskState.current().generators.foundEmpty.add(field);
    }
  }

  /** For rewritten code: precedes an assignment to it. Making one on first use is initialising. */
  public static void storing(@Nullable Object generator, String field, String place) {
    Generators all = PerTaskState.current().generators;
    if (all.foundEmpty.remove(field) || all.isSettingUp) {
      PerTaskObjects.note(generator, field, place, /* mayRepeat= */ false);
    }
  }

  /** For rewritten code: precedes a draw. */
  @SuppressWarnings("ReferenceEquality")
  public static void drawing(@Nullable Object generator) {
    PerTaskState state = Meter.current().perTask;
    if (state == null) {
      return;
    }
    Generators all = state.generators;
    all.hasDrawn |= state.isInitialising();
    if (generator != all.latest && !all.unseeded.isEmpty()) {
      Origin origin = all.unseeded.get(generator);
      if (origin != null && !all.isSettingUp) {
        throw draws(origin.field());
      }
      all.latest = origin == null ? generator : null;
    }
  }

  /** For rewritten code: the same for a marked number. */
  public static void drawingFromField(String field) {
    PerTaskState state = PerTaskState.current();
    if (isInTask(state) && !state.generators.seededFields.contains(field)) {
      throw draws(field);
    }
  }

  /** For rewritten code: precedes an assignment to such a number. */
  public static void seedingField(String field) {
    PerTaskState state = PerTaskState.current();
    if (isInTask(state)) {
      state.generators.seededFields.add(field);
    }
  }

  private static boolean isInTask(PerTaskState state) {
    return !state.isInitialising() && !Initialisers.areRunning() && !state.generators.isSettingUp;
  }

  /** For rewritten code: precedes {@code setSeed}, or an assignment to what is scrambled. */
  @SuppressWarnings("ReferenceEquality")
  public static void seeding(@Nullable Object generator) {
    PerTaskState state = Meter.current().perTask;
    if (state != null && generator != state.generators.latest && !state.generators.isSettingUp) {
      state.generators.unseeded.remove(generator);
      state.generators.latest = generator;
    }
  }

  private static StepStopped draws(String field) {
    return Guards.forbiddenHere(
        "draws from a generator" + repeats(field) + ", or seed it in every task");
  }

  private static String repeats(String field) {
    return " in the @PerTask field %s, which gives every task the same numbers: %s"
        .formatted(field, ADVICE);
  }
}
