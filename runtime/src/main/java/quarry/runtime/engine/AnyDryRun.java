package quarry.runtime.engine;

import java.util.function.IntFunction;
import quarry.model.Rope;
import quarry.runtime.sandbox.support.Meter;
import quarry.wire.Vertex;

/**
 * Calls the maker of an {@code any} from left to right, and hands out only the part that leaves it
 * unchanged. A batch after a change would make tasks that a plain loop never makes, and a true one
 * would outweigh the failure. The parts double in size, so an early true task still ends the join.
 */
final class AnyDryRun {
  private static final long MAX_FUEL = 1_000 * Meter.FUEL_PER_MILLI;

  private final Range.Indexed range;
  private final IntFunction<?> maker;
  private final Planner planner;

  AnyDryRun(Range.Indexed range, IntFunction<?> maker, Planner planner) {
    this.range = range;
    this.maker = maker;
    this.planner = planner;
  }

  /** The gate over the rehearsed part of the range, and the rest. */
  Node plan() {
    Rope before = state();
    long wanted = Math.max(range.from, JoinMaker.batchOf(range.maker));
    int end = (int) Math.min(range.to, range.from + wanted);
    int batch =
        callFrom(
            range.from,
            Math.min(end - range.from, JoinMaker.batchOf(range.maker)),
            JoinMaker.BATCH_FUEL);
    if (!state().isSameAs(before)) {
      throw JoinMaker.changesLate(maker, planner);
    }
    int next = range.from + batch;
    while (next < end && Meter.current().used() < MAX_FUEL) {
      int calls = Math.min(end - next, batch);
      if (callFrom(next, calls, 4 * JoinMaker.BATCH_FUEL) < calls || !state().isSameAs(before)) {
        break;
      }
      next += calls;
    }
    var rehearsed = new Range.Indexed(range.gate, range.maker, range.from, next, batch);
    if (next == range.to) {
      return planner.gate(rehearsed);
    }
    planner.add(2 * range.bytes());
    return planner.gate(Vertex.Kind.ANY, new Object[] {rehearsed, range.part(next, range.to)});
  }

  private Rope state() {
    planner.taskCodec.ran(maker);
    return planner.snapshot(maker, Body.RUN).rope();
  }

  /** Says how many of the calls it made before the fuel ran out. */
  private int callFrom(int index, int count, long fuel) {
    long fuelBefore = Meter.current().used();
    int calls = 0;
    do {
      Meter.current().forgetPerTask();
      try {
        var _ = maker.apply(index + calls);
      } catch (Throwable ofThatTask) {
        Failures.rethrowIfLocal(ofThatTask);
        Meter.current().throwIfStopped();
      }
    } while (++calls < count && Meter.current().used() - fuelBefore < fuel);
    return calls;
  }
}
