package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quarry.model.Cuts;
import quarry.model.Malformed;
import quarry.model.Rope;
import quarry.runtime.codec.Holders;
import quarry.runtime.codec.Names;
import quarry.runtime.codec.Parcel;
import quarry.runtime.codec.Style;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.sandbox.support.Meter;
import quarry.wire.Failure;
import quarry.wire.Vertex;

/**
 * Calls the function of {@code Step.all(count, maker)}, with the effect of a plain loop.
 *
 * <p>A wide join's maker that holds nothing mutable is called in small batches, where the tasks
 * run. Any other makes its first batch at once. If that changed it, it goes on to make the rest in
 * order; if not, the rest can be made anywhere. Its batches grow with its size, so that unpacking
 * it costs each task little.
 */
final class JoinMaker {
  private static final int MIN_BATCH = 64;
  private static final int MAKER_BYTES_PER_TASK = 8;

  /** A batch ends early, and the batches become smaller, when it passes either of these. */
  private static final long BATCH_BYTES = 4 << 20;

  static final long BATCH_FUEL = 20 * Meter.FUEL_PER_MILLI;

  private final Vertex.Kind gate;
  private final IntFunction<?> maker;
  private final Planner planner;
  private final int from;
  private final long bytesBefore;
  private final long graphBytesBefore;
  private final List<Object> tasks = new ArrayList<>();

  /** The maker before its first call. Null if it cannot travel. */
  private final @Nullable Body packed;

  private boolean failed;

  /** A range of one task fails with its maker's exception, which is how that is replayed. */
  private boolean alone;

  private JoinMaker(
      Vertex.Kind gate, @Nullable Object maker, @Nullable Body packed, int from, Planner planner) {
    if (!(maker instanceof IntFunction<?> function)) {
      throw TaskFailure.mistake("the function that makes a join's tasks is null");
    }
    this.gate = gate;
    this.maker = function;
    this.packed = packed;
    this.from = from;
    this.planner = planner;
    bytesBefore = planner.bytes;
    graphBytesBefore = planner.graphBytes;
  }

  /** The gate for a join that a run returned. */
  static Node ofJoin(Vertex.Kind gate, Object maker, int count, Planner planner) {
    if (count > Cuts.FAN_OUT && cannotChange(maker, planner)) {
      Body body = planner.encode(maker, Body.RUN, Holders.Use.REPEATED);
      return planner.gate(
          new Range.Indexed(
              gate, body, 0, count, batchFor(gate, maker, count, Cuts.FAN_OUT, planner)));
    }
    planner.taskCodec.makesTasks(maker);
    Body packed = packIfItCanTravel(maker, planner);
    // What it captures stays in memory, and is not counted again for the tasks that share it.
    planner.add(packed == null ? 0 : packed.size() - planner.taskCodec.repeatedBytes(), 0);
    JoinMaker making = new JoinMaker(gate, maker, packed, 0, planner);
    if (packed != null) {
      making.makeBatch(Math.min(count, batchOf(packed)));
      making.dealOut(count, packed.parcel().objects >= count);
      if (!making.isComplete(count) && !making.hasChanged()) {
        int batch = batchFor(gate, maker, count, making.tasks.size(), planner);
        return making.inBatches(
            planner.encode(maker, Body.RUN, Holders.Use.REPEATED), count, batch);
      }
    }
    while (!making.isComplete(count)) {
      making.makeNext();
    }
    return planner.gate(gate, making.tasks.toArray());
  }

  /** The gate for a range that is not wide. */
  static Node ofRange(Range.Indexed range, @Nullable Object maker, Planner planner) {
    JoinMaker making = new JoinMaker(range.gate, maker, range.maker, range.from, planner);
    if (range.batch() == Range.Indexed.UNREHEARSED) {
      return new AnyDryRun(range, making.maker, planner).plan();
    }
    making.alone = range.to - range.from == 1;
    making.makeBatch(range.to);
    try {
      // All that it holds is shared with the other ranges, and so is watched.
      planner.taskCodec.end();
    } catch (TaskFailure changed) {
      throw changesLate(making.maker, planner);
    }
    return making.isComplete(range.to)
        ? planner.gate(range.gate, making.tasks.toArray())
        : making.inBatches(range.maker, range.to, making.tasks.size());
  }

  private static int batchFor(
      Vertex.Kind gate, Object maker, int count, int usual, Planner planner) {
    return gate == Vertex.Kind.ANY
            && (planner.taskCodec.mayLeaveAChange(maker)
                || (count > usual && planner.taskCodec.mayChangeStatics(maker)))
        ? Range.Indexed.UNREHEARSED
        : usual;
  }

  static int batchOf(Body maker) {
    return Math.max(MIN_BATCH, maker.size() / MAKER_BYTES_PER_TASK);
  }

  static TaskFailure changesLate(Object maker, Planner planner) {
    return TaskFailure.mistake(
        Names.of(maker)
            + planner.taskCodec.place()
            + " makes a join's tasks and changes what it captures, but only for some of them:"
            + " make the tasks in a loop, and give the join their list");
  }

  /** Such a body holds the size of the failure, the failure, and the range that shows it again. */
  static Held.Failed failureIn(Body unmade) {
    Rope rope = unmade.parcel().rope();
    try {
      CodedInputStream in = rope.head().newCodedInput();
      Failure.Builder failure = Failure.parseFrom(in.readBytes()).toBuilder().clearTask();
      return Failures.carrying(failure, rope.from(in.getTotalBytesRead()), 0, Rope.EMPTY);
    } catch (IOException e) {
      throw new Malformed("a task that could not be made holds no failure");
    }
  }

  private static boolean cannotChange(@Nullable Object maker, Planner planner) {
    return planner.codec.smallBytes(maker, Style.TASK) >= 0;
  }

  private static @Nullable Body packIfItCanTravel(Object maker, Planner planner) {
    try {
      return planner.snapshot(maker, Body.RUN);
    } catch (TaskFailure staysHere) {
      return null;
    }
  }

  private boolean hasChanged() {
    Body now = packIfItCanTravel(maker, planner);
    return now == null || packed == null || !now.rope().isSameAs(packed.rope());
  }

  /** Only an {@code any} can still be decided by a task to the right of a failure. */
  private boolean isComplete(int to) {
    return from + tasks.size() == to || (failed && gate != Vertex.Kind.ANY);
  }

  private void makeBatch(int to) {
    long fuelBefore = Meter.current().used();
    do {
      makeNext();
    } while (!isComplete(to)
        && planner.bytes - bytesBefore < BATCH_BYTES
        && Meter.current().used() - fuelBefore < BATCH_FUEL);
  }

  /**
   * Goes on while the maker may be dealing out its objects, one to a task. In batches, no task
   * could be sure of having its object to itself, and so none could change it.
   */
  private void dealOut(int to, boolean hasOneForEach) {
    int given = -1;
    while (hasOneForEach
        && !isComplete(to)
        && planner.taskCodec.holders().count() > given
        && planner.bytes < Limits.MAX_SPAWNED_BYTES / 2) {
      given = planner.taskCodec.holders().count();
      makeNext();
    }
  }

  /** Drops what was made, for ranges that each make a batch. */
  private Node inBatches(Body body, int to, int batch) {
    planner.bytes = bytesBefore;
    planner.graphBytes = graphBytesBefore;
    return planner.gate(new Range.Indexed(gate, body, from, to, batch));
  }

  private void makeNext() {
    int index = from + tasks.size();
    Object task;
    Meter.current().forgetPerTask();
    try {
      task = maker.apply(index);
    } catch (Throwable thrown) {
      Failures.rethrowIfLocal(thrown);
      Meter.current().throwIfStopped();
      if (alone) {
        throw thrown;
      }
      tasks.add(unmade(thrown, index));
      return;
    } finally {
      planner.taskCodec.ran(maker);
    }
    planner.codec.leavesItsTask(task);
    tasks.add(planner.holdTask(task));
  }

  /** The exception is that one task's failure, which the gate may not need. */
  private Body unmade(Throwable thrown, int index) {
    ByteString failure = Failures.of(thrown, null).build().toByteString();
    Rope.Builder body = new Rope.Builder().add(Range.varints(failure.size())).add(failure);
    if (packed != null && !failed) {
      body.add(new Range.Indexed(gate, packed, index, index + 1, 1).encode(planner.codec));
    }
    failed = true;
    planner.add(failure.size());
    return new Body(Body.UNMADE, Parcel.of(body.build()));
  }
}
