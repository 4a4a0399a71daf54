package quarry.runtime.sandbox.support;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.api.PerTask;

/**
 * One task's values of the {@link PerTask} fields. It hangs on the {@link Meter}, and each task
 * starts without one, so neither values nor fuel depend on the tasks before.
 */
public final class PerTaskState {
  private static final int HOLDER_FUEL = 100;
  private static final int FIELD_FUEL = 100;

  /** For each class whose marked fields the task has used, an object that has them. */
  private @Nullable Object[] holders = {};

  /** What the task has assigned to the listed fields of frozen objects, by the field's name. */
  private @Nullable IdentityHashMap<Object, Map<String, @Nullable Object>> overlay;

  final PerTaskObjects made = new PerTaskObjects();
  final Generators generators = new Generators();

  /** For each initialiser that is running, how far its sequence of hash codes has got. */
  private final Deque<int[]> sequences = new ArrayDeque<>(1);

  private PerTaskState() {}

  boolean isInitialising() {
    return !sequences.isEmpty();
  }

  /** Even, unlike all others, and the same in each task. */
  int nextHash() {
    return Math.max(2, (++sequences.element()[0] * 0x9E3779B9) << 2 >>> 1);
  }

  void initialiserEnds() {
    sequences.poll();
  }

  static PerTaskState current() {
    Meter meter = Meter.current();
    if (meter.perTask == null) {
      meter.perTask = new PerTaskState();
    }
    return meter.perTask;
  }

  /** Whether any marked field has been used since {@link Meter#forgetPerTask}. */
  public static boolean isUsed() {
    PerTaskState state = Meter.current().perTask;
    return state != null && state.holders.length > 0;
  }

  void setHolder(int index, @Nullable Object holder) {
    if (index >= holders.length) {
      holders = Arrays.copyOf(holders, index + 1);
    }
    holders[index] = holder;
  }

  /** For rewritten code: the running task's holder with this index, if it has one yet. */
  public static @Nullable Object holder(int index) {
    PerTaskState state = Meter.current().perTask;
    return state == null || index >= state.holders.length ? null : state.holders[index];
  }

  /** For rewritten code: the initialiser of this new holder begins. */
  public static void begins(Object holder, int index, String className, int fields) {
    Meter meter = Meter.current();
    meter.charge(HOLDER_FUEL + 2L * index + 4L * fields);
    if (meter.initialisers != null) {
      meter.initialisers.holderBegins(className);
    } else {
      current().sequences.push(new int[] {className.hashCode() * 0x85EBCA6B});
    }
    current().setHolder(index, holder);
  }

  /** For rewritten code: what the task finds in a listed field, which really holds {@code real}. */
  public static @Nullable Object field(Object owner, @Nullable Object real, String field) {
    PerTaskState state = Meter.current().perTask;
    Map<String, @Nullable Object> assigned =
        state == null || state.overlay == null || !Frozen.holds(owner)
            ? null
            : state.overlay.get(owner);
    return assigned == null ? real : assigned.getOrDefault(field, real);
  }

  /** For rewritten code: the task assigns to a listed field of a frozen object. */
  public static void assign(Object owner, @Nullable Object value, String field) {
    Meter.current().charge(FIELD_FUEL);
    PerTaskState state = current();
    if (state.overlay == null) {
      state.overlay = new IdentityHashMap<>();
    }
    state.overlay.computeIfAbsent(owner, _ -> new HashMap<>()).put(field, value);
  }
}
