package quarry.runtime.sandbox.support;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Set;
import java.util.Spliterator;
import java.util.random.RandomGenerator;
import java.util.stream.BaseStream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.PerTaskObjects.Origin;

/**
 * The generators that a task's {@code PerTask} initialisers have made, and that it has yet to seed.
 * Every task would draw the same numbers from them, so a draw fails.
 */
public final class Generators {
  /** Added to each of the job's classes that has a method such as {@code nextInt}. */
  public interface Own {}

  static final String ADVICE =
      "make the generator inside the task, in a local variable, with a seed from the task's fields";

  private final IdentityHashMap<Object, Origin> unseeded = new IdentityHashMap<>(0);

  /** The marked fields in which the task has looked for a generator, and found none. */
  private final Set<String> foundEmpty = new HashSet<>(0);

  /** An initialiser has drawn numbers, or opened a stream of them. */
  private boolean hasDrawn;

  Generators() {}

  static boolean include(Class<?> type) {
    return RandomGenerator.class.isAssignableFrom(type) || Own.class.isAssignableFrom(type);
  }

  /** One that wraps another has no seed of its own. Draws from a stream cannot be seen. */
  void note(Object object, Origin origin) {
    if (include(object.getClass())
        && PerTaskObjects.partsOf(object).noneMatch(it -> it != null && include(it.getClass()))) {
      unseeded.put(object, origin);
    } else if (hasDrawn
        && (object instanceof BaseStream
            || object instanceof Iterator
            || object instanceof Spliterator)) {
      throw Guards.forbidden(origin.place() + " leaves a stream" + repeats(origin));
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
    if (PerTaskState.current().generators.foundEmpty.remove(field)) {
      PerTaskObjects.note(generator, field, place, /* mayRepeat= */ false);
    }
  }

  /** For rewritten code: precedes a draw. */
  public static void drawing(@Nullable Object generator) {
    PerTaskState state = Meter.current().perTask;
    if (state == null) {
      return;
    }
    Generators all = state.generators;
    all.hasDrawn |= state.isInitialising();
    Origin origin = all.unseeded.isEmpty() ? null : all.unseeded.get(generator);
    if (origin != null) {
      throw Guards.forbiddenHere(
          "draws from a generator" + repeats(origin) + ", or call setSeed first");
    }
  }

  /** For rewritten code: precedes a call such as {@code setSeed}. */
  public static void seeding(@Nullable Object generator) {
    PerTaskState state = Meter.current().perTask;
    if (state != null) {
      state.generators.unseeded.remove(generator);
    }
  }

  private static String repeats(Origin origin) {
    return " in the @PerTask field %s, which gives every task the same numbers: %s"
        .formatted(origin.field(), ADVICE);
  }
}
