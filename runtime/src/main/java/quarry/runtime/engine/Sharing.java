package quarry.runtime.engine;

import org.jspecify.annotations.Nullable;
import quarry.api.SharedTask;
import quarry.runtime.codec.Baggage;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Fingerprint;
import quarry.runtime.codec.Style;
import quarry.runtime.sandbox.Meter;
import quarry.runtime.search.Memory;
import quarry.runtime.search.Results;
import quarry.runtime.search.Table;

/**
 * Keeps the values of the {@link SharedTask}s that a worker has run inline, and gives them in place
 * of a call. A value holds wherever its tasks would not pass the limit on depth. Failures are not
 * kept, since most end the job.
 */
final class Sharing {
  /** What {@link #find} gives if the task has to run. */
  static final Object UNKNOWN = new Object();

  private static final int LONG = 0;
  private static final int INT = 1;
  private static final int DOUBLE = 2;
  private static final int BOOLEAN = 3;

  /** A shared task that is under way. */
  record Open(
      long high, long low, int depth, int deepestBefore, long fuelBefore, long savedBefore) {}

  /** The encoded size of the value that was found. */
  long bytes;

  /** The task that was not found, if it is shared. */
  @Nullable Open missed;

  long misses;

  /** The step's fuel that has gone into kept values. */
  long savedFuel;

  private final Codec codec;
  private final Fingerprint print;
  private final Table.Cursor table;
  private final Results results;

  /** The depth of the deepest call for the innermost shared task. */
  private int deepest;

  Sharing(Program program) {
    codec = program.codec();
    Memory memory = program.memory();
    print = memory.fingerprint(codec);
    table = memory.tables().large().cursor();
    results = memory.tables().results();
  }

  void startStep() {
    misses = 0;
    savedFuel = 0;
  }

  /** Precedes every call. Gives the held value if it is known and may be used, else UNKNOWN. */
  @Nullable Object find(Object call, byte use, int depth, long fuel, boolean mayUse) {
    missed = null;
    deepest = Math.max(deepest, depth);
    boolean isTask = use == Body.RUN && call instanceof SharedTask;
    Object key = call instanceof Body body ? keyOf(body) : isTask ? call : null;
    if (key == null) {
      return UNKNOWN;
    }
    print.take(key, 0, 0);
    if (mayUse && table.find(print.high, print.low) && fits(depth, table.height)) {
      Object value = boxed(table.kind, table.value);
      bytes = codec.smallBytes(value, Style.VALUE);
      return value;
    }
    Results.Result result = mayUse ? results.get(print.high, print.low) : null;
    if (result != null && fits(depth, result.height())) {
      bytes = result.bytes();
      return result.held();
    }
    misses++;
    missed = new Open(print.high, print.low, depth, deepest, fuel, savedFuel);
    deepest = depth;
    return UNKNOWN;
  }

  /** Takes the outcome of a task that was missed. */
  @SuppressWarnings("IfChainToSwitch") // A type switch costs more than these compares.
  void keep(Open task, @Nullable Object held, long size, long fuel) {
    int height = deepest - task.depth;
    deepest = Math.max(deepest, task.deepestBefore);
    if (held instanceof Held.Failed || height < 0 || height > Limits.MAX_TASK_DEPTH) {
      return;
    }
    // A task that was begun inline has gone on as a step whose fuel starts again.
    long work = Math.max(0, fuel - task.fuelBefore);
    savedFuel = task.savedBefore + work;
    if (held instanceof Long number) {
      table.put(task.high, task.low, number, LONG, height, work);
    } else if (held instanceof Integer number) {
      table.put(task.high, task.low, number, INT, height, work);
    } else if (held instanceof Double number) {
      table.put(task.high, task.low, Double.doubleToRawLongBits(number), DOUBLE, height, work);
    } else if (held instanceof Boolean truth) {
      table.put(task.high, task.low, truth ? 1 : 0, BOOLEAN, height, work);
    } else {
      results.put(task.high, task.low, new Results.Result(held, size, height));
    }
  }

  boolean isShared(Body body) {
    return keyOf(body) != null;
  }

  private boolean fits(int depth, int height) {
    boolean fits = depth >= 0 && depth <= Limits.MAX_TASK_DEPTH - height;
    if (fits) {
      deepest = Math.max(deepest, depth + height);
    }
    return fits;
  }

  /** A small task has one print, whether it is inlined or has arrived as bytes. */
  private @Nullable Object keyOf(Body body) {
    if (body.kind() != Body.RUN) {
      return null;
    }
    Class<?> type = body.parcel().type;
    if (type != null) {
      return SharedTask.class.isAssignableFrom(type) ? body.parcel().rope().wire() : null;
    }
    try {
      Meter.current().begin(Caller.POLL_FUEL);
      Object task = new Baggage(codec).begin(body.parcel(), 0);
      return !(task instanceof SharedTask)
          ? null
          : print.isFlat(task) ? task : body.parcel().rope().wire();
    } catch (Throwable theCallWillFailToo) {
      Failures.rethrowIfLocal(theCallWillFailToo);
      return null;
    }
  }

  private static Object boxed(int kind, long bits) {
    return switch (kind) {
      case LONG -> Long.valueOf(bits);
      case INT -> Integer.valueOf((int) bits);
      case DOUBLE -> Double.valueOf(Double.longBitsToDouble(bits));
      default -> Boolean.valueOf(bits != 0);
    };
  }
}
