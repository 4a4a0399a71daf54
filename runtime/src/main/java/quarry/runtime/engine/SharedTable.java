package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.api.SharedTask;
import quarry.model.Join;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Fingerprint;
import quarry.runtime.codec.Style;
import quarry.runtime.codec.TaskCodec;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.search.Memory;
import quarry.runtime.search.Results;
import quarry.runtime.search.Table;

/**
 * One step's view of the outcomes of the {@link SharedTask}s that this worker has run. Each follows
 * from the task's bytes alone, since such a task always runs at {@link Limits#SHARED_DEPTH}. It
 * holds wherever the levels that it took would not pass the limit on depth.
 */
final class SharedTable {
  private static final int LONG = 0;
  private static final int INT = 1;
  private static final int DOUBLE = 2;
  private static final int BOOLEAN = 3;

  /** It has no outcome at any depth. */
  private static final int ENDLESS = 4;

  /** No outcome, but how often a step was cut inside the task. */
  private static final int CUT = 5;

  // What a failure that has come from below adds to memory: the rest of it is held there.
  private static final int FAILURE_BYTES = 150;
  private static final int PATH_ENTRY_BYTES = 3;

  /** Of the task that was named last. */
  final Fingerprint print;

  // What was found last: the outcome as it is held, its encoded size, and the levels that it took.
  @Nullable Object held;
  long bytes;
  int height;

  /** If none was found: how often this worker has begun the task and left it unfinished. */
  long cuts;

  private final Codec codec;
  private final Table.Cursor table;
  private final Results results;

  SharedTable(Program program) {
    codec = program.codec();
    Memory memory = program.memory();
    print = memory.fingerprint(codec);
    table = memory.tables().large().cursor();
    results = memory.tables().results();
  }

  /** Takes the print of a call, if it is a shared task. */
  boolean names(Object call, byte use) {
    boolean isTask = use == Body.RUN && call instanceof SharedTask;
    Object key = call instanceof Body body ? keyOf(body) : isTask ? call : null;
    if (key != null) {
      print.take(key, 0, 0);
    }
    return key != null;
  }

  boolean find(long high, long low) {
    boolean isFound = table.find(high, low);
    cuts = isFound && table.kind == CUT ? table.value : 0;
    if (isFound && table.kind != CUT) {
      held = table.kind == ENDLESS ? Held.Failed.ENDLESS : boxed(table.kind, table.value);
      bytes = table.kind == ENDLESS ? 0 : codec.smallBytes(held, Style.VALUE);
      height = table.height;
      return true;
    }
    Results.Result result = results.get(high, low);
    if (result != null) {
      held = result.held();
      bytes = result.bytes();
      height = result.height();
    }
    return result != null;
  }

  /** Give it {@link Join#ENDLESS} only for a task that has no other outcome at any depth. */
  @SuppressWarnings("IfChainToSwitch") // A type switch costs more than these compares.
  void put(long high, long low, @Nullable Object outcome, long size, int levels, long work) {
    if (outcome instanceof Long number) {
      table.put(high, low, number, LONG, levels, work);
    } else if (outcome instanceof Integer number) {
      table.put(high, low, number, INT, levels, work);
    } else if (outcome instanceof Double number) {
      table.put(high, low, Double.doubleToRawLongBits(number), DOUBLE, levels, work);
    } else if (outcome instanceof Boolean truth) {
      table.put(high, low, truth ? 1 : 0, BOOLEAN, levels, work);
    } else if (!(outcome instanceof Held.Failed failed)) {
      results.put(high, low, new Results.Result(outcome, size, levels));
    } else if (failed.outcome.equals(Join.ENDLESS)) {
      table.put(high, low, 0, ENDLESS, 0, work);
    } else {
      int path = failed.outcome.getFailure().getPathCount();
      long own = path <= 1 ? size : FAILURE_BYTES + PATH_ENTRY_BYTES * (long) path;
      results.put(high, low, new Results.Result(failed, own, levels));
    }
  }

  /** Notes one more cut inside a task that has no outcome here. */
  void noteCut(long high, long low) {
    if (!find(high, low)) {
      table.put(high, low, cuts + 1, CUT, 0, Integer.MAX_VALUE);
    }
  }

  /**
   * A small task has one print, whether it is inlined or has arrived as bytes. Other bytes that
   * decode to it, such as a liar's with a label, are another task.
   */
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
      Object task = new TaskCodec(codec).begin(body.parcel(), Limits.SHARED_DEPTH);
      if (!(task instanceof SharedTask)) {
        return null;
      }
      ByteString wire = body.parcel().rope().wire();
      return print.isFlat(task) && codec.pack(task, Style.TASK).rope().wire().equals(wire)
          ? task
          : wire;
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
