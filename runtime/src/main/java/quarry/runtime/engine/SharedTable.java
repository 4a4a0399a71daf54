package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.api.SharedTask;
import quarry.model.Join;
import quarry.model.Rope;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Fingerprint;
import quarry.runtime.codec.Style;
import quarry.runtime.codec.TaskCodec;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.search.Memory;
import quarry.runtime.search.Results;
import quarry.runtime.search.Table;
import quarry.runtime.search.Tables;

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
  private final Fingerprint.Scope scope;
  private final long[] expected = new long[Limits.FAN_OUT];
  private final Tables kept;
  private Table.Cursor table;
  private Results results;

  // The values that this step's input gives for the tasks of a level.
  private Level level = Level.NONE;
  private ByteString[] assumed = {};
  private int assumedHeight;

  SharedTable(Program program) {
    codec = program.codec();
    Memory memory = program.memory();
    print = memory.fingerprint(codec);
    scope = print.scope(Fingerprint.Use.SHARED_TASK);
    kept = memory.tables();
    table = kept.large().cursor();
    results = kept.results();
  }

  /** They may be a liar's, so nothing that is found from now on outlasts the step. */
  void assume(Level level, ByteString[] values, int height) {
    this.level = level;
    assumed = values;
    assumedHeight = height;
    use(Memory.withOwnTables().tables());
  }

  boolean assumes() {
    return assumed.length > 0;
  }

  void startStep() {
    if (assumes()) {
      level = Level.NONE;
      assumed = new ByteString[0];
      use(kept);
    }
  }

  private void use(Tables tables) {
    table = tables.large().cursor();
    results = tables.results();
  }

  /** Takes the print of a call, if it is a shared task. */
  boolean names(Object call, byte use) {
    boolean isTask = use == Body.RUN && call instanceof SharedTask;
    Object key = call instanceof Body body ? keyOf(body) : isTask ? call : null;
    if (key != null) {
      print.take(key, scope);
    }
    return key != null;
  }

  /** Says that these calls will soon be looked up. */
  void expect(Object[] calls) {
    int count = 0;
    for (int i = 0; i < calls.length && count < expected.length; i++) {
      if (calls[i] instanceof SharedTask && print.isFlat(calls[i])) {
        print.take(calls[i], scope);
        expected[count++] = print.low;
      }
    }
    table.fetch(expected, count);
  }

  boolean find(long high, long low) {
    int index = assumes() ? level.indexOf(high, low) : Prints.ABSENT;
    if (index != Prints.ABSENT) {
      held = Held.of(Rope.of(assumed[index]));
      bytes = assumed[index].size();
      height = assumedHeight;
      cuts = 0;
      return true;
    }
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
