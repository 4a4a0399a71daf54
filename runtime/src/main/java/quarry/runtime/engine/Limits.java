package quarry.runtime.engine;

import quarry.model.Values;
import quarry.runtime.codec.Codec;
import quarry.runtime.sandbox.support.Meter;

/**
 * Where a step ends whatever its order says, and when a task fails for its size. Peers must agree
 * on all of these, so they belong to the runtime version.
 *
 * @param stepCalls a step makes no more calls than this
 * @param taskFuel a task or continuation that passes this fails
 */
public record Limits(long stepCalls, long taskFuel) {
  public static final Limits STANDARD = new Limits(Long.MAX_VALUE, 600_000 * Meter.FUEL_PER_MILLI);

  /** Every task and continuation is a step of its own. */
  public static final Limits NO_INLINING = new Limits(1, STANDARD.taskFuel);

  /** Spawns, forwards, continuations and each level of a wide join's ranges add one. */
  static final int MAX_TASK_DEPTH = 100_000;

  /** A shared task runs at this depth, so that no label or failure shows where it was called. */
  static final int SHARED_DEPTH = 1;

  /** All that one run spawns, captures and returns. An array that tasks share counts once. */
  static final int MAX_SPAWNED_BYTES = Values.MAX_JOIN_BYTES;

  /** The same in a graph, where large parts are only named and a wide join is a few ranges. */
  static final int MAX_GRAPH_BYTES = 17 << 20;

  /** Slots, formulas and waiting tasks in what one run returns. */
  static final int MAX_FORMULA_NODES = 100_000;

  /** A join wider than this becomes a tree of ranges. */
  static final int FAN_OUT = 32;

  /** A step ends when its frontier passes either of these, which keeps graphs small. */
  static final int FRONTIER_BYTES = 256 << 10;

  static final int FRONTIER_FRAMES = 512;

  /** Data counts this much less in a frontier than in memory, so a step holds 64 MiB of it. */
  static final int DATA_PER_FRONTIER_BYTE = 256;

  /**
   * The limit on depth, counted from the job's root. The task that lends a shared one its objects
   * takes a level too, which the job did not ask for.
   */
  static int maxDepth(Codec codec) {
    return codec.hasLoans ? 2 * MAX_TASK_DEPTH : MAX_TASK_DEPTH;
  }
}
