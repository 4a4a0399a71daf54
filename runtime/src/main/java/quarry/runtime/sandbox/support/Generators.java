package quarry.runtime.sandbox.support;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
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
 *
 * <p>Two rules watch them, and each needs a seed of its own kind. One goes by the names of the
 * methods that are called, and the other by what the job's code does to numbers.
 */
public final class Generators {
  /** Added to each of the job's classes that has a field whose numbers its code scrambles. */
  public interface Own {}

  /** Added to each of the job's classes that has a method such as {@code nextInt}. */
  public interface Named {}

  static final String ADVICE =
      "make the generator inside the task, in a local variable, with a seed from the task's fields";

  private final Unseeded byName = new Unseeded();
  private final Unseeded byCode = new Unseeded();

  /** The marked fields in which the task has looked for a generator, and found none. */
  private final Set<String> foundEmpty = new HashSet<>(0);

  /** The marked numbers that the task has assigned. */
  private final Set<String> seededFields = new HashSet<>(0);

  /** The same within the set-up that runs. */
  private final Set<String> fieldsOfSetUp = new HashSet<>(0);

  /**
   * What runs now would run only once in plain Java, so a seed from it serves only until its end.
   */
  private boolean isSettingUp;

  /** What is noted now was made by that set-up, which has thereby seeded it. */
  private boolean isOfSetUp;

  /** An initialiser has drawn numbers, or opened a stream of them. */
  private boolean hasDrawn;

  Generators() {}

  static boolean include(Class<?> type) {
    return hasNames(type) || Own.class.isAssignableFrom(type);
  }

  private static boolean hasNames(Class<?> type) {
    return RandomGenerator.class.isAssignableFrom(type) || Named.class.isAssignableFrom(type);
  }

  /** One that wraps another has no seed of its own. Draws from a stream cannot be seen. */
  void note(Object object, Origin origin) {
    if (holdsNumbers(object)) {
      byCode.add(object, origin);
    }
    if (hasNames(object.getClass())
        && PerTaskObjects.partsOf(object).noneMatch(it -> it != null && hasNames(it.getClass()))) {
      byName.add(object, origin);
    } else if (hasDrawn
        && (object instanceof BaseStream
            || object instanceof Iterator
            || object instanceof Spliterator)) {
      throw Guards.forbidden(origin.place() + " leaves a stream" + repeats(origin.field()));
    }
  }

  private static boolean holdsNumbers(Object object) {
    return switch (object) {
      case Own _, AtomicInteger _, AtomicLong _ -> true;
      default -> object.getClass().isArray() && !(object instanceof Object[]);
    };
  }

  /** For rewritten code: a set-up begins or ends. */
  public static void settingUp(boolean begins) {
    PerTaskState state = Meter.current().perTask;
    if (state != null) {
      state.generators.isSettingUp = begins;
      if (!begins) {
        state.generators.fieldsOfSetUp.clear();
        state.generators.byName.endSetUp();
        state.generators.byCode.endSetUp();
      }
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
    boolean isFirstUse = all.foundEmpty.remove(field);
    if (isFirstUse || all.isSettingUp) {
      all.isOfSetUp = !isFirstUse;
      PerTaskObjects.note(generator, field, place, /* mayRepeat= */ false);
      all.isOfSetUp = false;
    }
  }

  /** For rewritten code: precedes a call such as {@code nextInt}. */
  public static void drawing(@Nullable Object generator) {
    PerTaskState state = Meter.current().perTask;
    if (state != null) {
      state.generators.byName.draw(generator, state);
    }
  }

  /** For rewritten code: precedes a call such as {@code setSeed}. */
  public static void seeding(@Nullable Object generator) {
    PerTaskState state = Meter.current().perTask;
    if (state != null) {
      state.generators.byName.seed(generator);
    }
  }

  /** For rewritten code: precedes the scrambling of a number that the object holds. */
  public static void scrambling(@Nullable Object holder) {
    PerTaskState state = Meter.current().perTask;
    if (state != null) {
      state.generators.byCode.draw(holder, state);
    }
  }

  /** For rewritten code: precedes an assignment to such a number. */
  public static void assigning(@Nullable Object holder) {
    PerTaskState state = Meter.current().perTask;
    if (state != null) {
      state.generators.byCode.seed(holder);
    }
  }

  /** For rewritten code: precedes the scrambling of a marked number. */
  public static void drawingFromField(String field) {
    PerTaskState state = PerTaskState.current();
    Generators all = state.generators;
    if (isInTask(state)
        && !all.seededFields.contains(field)
        && !all.fieldsOfSetUp.contains(field)) {
      throw draws(field);
    }
  }

  /** For rewritten code: precedes an assignment to such a number. */
  public static void seedingField(String field) {
    PerTaskState state = PerTaskState.current();
    Generators all = state.generators;
    if (isInTask(state)) {
      (all.isSettingUp ? all.fieldsOfSetUp : all.seededFields).add(field);
    }
  }

  private static boolean isInTask(PerTaskState state) {
    return !state.isInitialising() && !Initialisers.areRunning();
  }

  private static StepStopped draws(String field) {
    return Guards.forbiddenHere(
        "draws from a generator" + repeats(field) + ", or seed it in every task");
  }

  private static String repeats(String field) {
    return " in the @PerTask field %s, which gives every task the same numbers: %s"
        .formatted(field, ADVICE);
  }

  /** The objects that one of the rules has seen no seed for. */
  @SuppressWarnings("ReferenceEquality")
  private final class Unseeded {
    private final IdentityHashMap<Object, Origin> origins = new IdentityHashMap<>(0);

    /** Those that the set-up has seeded. They come back at its end. */
    private final IdentityHashMap<Object, Origin> ofSetUp = new IdentityHashMap<>(0);

    /** One that may be drawn from. It spares a loop of draws the look-up. */
    private @Nullable Object latest;

    void add(Object object, Origin origin) {
      (isOfSetUp ? ofSetUp : origins).put(object, origin);
      latest = null;
    }

    void draw(@Nullable Object object, PerTaskState state) {
      hasDrawn |= state.isInitialising();
      if (object != latest && !origins.isEmpty()) {
        Origin origin = origins.get(object);
        if (origin != null) {
          throw draws(origin.field());
        }
        latest = object;
      }
    }

    void seed(@Nullable Object object) {
      if (object != latest && !origins.isEmpty()) {
        Origin origin = origins.remove(object);
        if (origin != null && isSettingUp) {
          ofSetUp.put(object, origin);
        }
        latest = object;
      }
    }

    void endSetUp() {
      if (!ofSetUp.isEmpty()) {
        origins.putAll(ofSetUp);
        ofSetUp.clear();
        latest = null;
      }
    }
  }
}
