package quarry.model;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import quarry.wire.StepOrder;

/**
 * When a host cuts a subtree into steps, and how it tells a checker where. The times are the host's
 * own affair, so peers need not agree on them. The simulator's model of a worker uses them too.
 */
public final class Cuts {
  /** From this age on, a step ends just after it has finished a subtree of {@link #GRAIN_MS}. */
  public static final int STEP_MS = 200;

  /** What is left beside such a subtree is about as large, so each part is worth a step. */
  public static final int GRAIN_MS = 100;

  /** From this age on, a step starts no other task. Only continuations still run. */
  public static final int LAST_TASK_MS = 400;

  /** At this age a step ends even inside a task, which goes on as the next step. */
  public static final int LONGEST_MS = 800;

  /** An eager step ends once a join with tasks to spare has been open for this long. */
  public static final int EAGER_MS = 2;

  /**
   * Whatever its order says, a step starts no other call once it has used this much: some 2 s of a
   * tight loop. This one belongs to the runtime version, and bounds what a liar can ask a checker.
   */
  public static final long MAX_FUEL = 20_000_000_000L;

  /**
   * The parts of a wide join's range. A thief takes one, so more would mean more and smaller loans.
   */
  public static final int FAN_OUT = 8;

  /**
   * Has a step run its own task and nothing that this spawns. It means that in every job, also in
   * one with shared tasks, whose other cuts count no calls.
   */
  public static final ByteString SPLIT_ONLY = after(1);

  /** A checker allows this stake whatever is claimed. It is twice what one task may use. */
  private static final long FREE_STAKE = 300 * MAX_FUEL;

  /** What a byte costs that a cut has to store, move and have fetched for a check. */
  private static final long SPILL_NANOS_PER_BYTE = 10;

  private Cuts() {}

  /** How long a narrow fork stays uncut, if its values are so large. */
  public static long spillNanos(long valueBytes) {
    return Math.min(SPILL_NANOS_PER_BYTE * valueBytes, STEP_MS * 1_000_000L);
  }

  /**
   * A step that draws on a table may cost its checker far more than its host, and nobody can say
   * how much. So its check may pass the order's fuel by a minute or so. One that has come this far
   * gives no result, and the next starts with a fuller table.
   */
  public static long maxFuelWithTable(StepOrder check) {
    return Math.clamp(check.getMaxFuel(), 0, Long.MAX_VALUE / 2) + 16 * MAX_FUEL;
  }

  /**
   * What such a step reports. Its check takes nothing from those of the steps after it. A host
   * claims any great stake that its table may have spared it, since a checker's may not.
   */
  public static long fuelWithTable(boolean isCheck, long usedFuel, long largestStake) {
    return isCheck ? 0 : Math.max(usedFuel, 2 * largestStake > FREE_STAKE ? largestStake : 0);
  }

  /**
   * The fuel that counts against a step's limits. Its stake is the most work that it has had under
   * way on a cycle or in unfinished shared tasks. No table holds that, so a step that gave up for
   * it would leave the next no better off.
   */
  public static long beyondStake(long fuel, long stake, long maxStake) {
    return fuel - Math.min(stake, maxStake);
  }

  /** A host may stake any amount. A checker goes by the claim, which also sets its turn. */
  public static long maxStake(StepOrder order) {
    return order.hasMaxFuel()
        ? FREE_STAKE + 2 * Math.clamp(order.getMaxFuel(), 0, Long.MAX_VALUE / 4)
        : Long.MAX_VALUE;
  }

  /** Whatever its order allows, a check of a search ends here, unless it made few, long calls. */
  public static boolean isTooLongToCheck(long fuel, long calls) {
    return fuel > 16 * MAX_FUEL && calls > 50_000;
  }

  /** A host ends its step here at any cost. One whose clock stands still has no checker. */
  public static boolean isNearlyTooLongToCheck(long ageNanos, long fuel, long stake, long calls) {
    return ageNanos > 0 && isTooLongToCheck(2 * (fuel - stake), 2 * calls);
  }

  /** The cut just before the call that follows so many. */
  public static ByteString after(long calls) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(calls).flip());
  }

  /** How many calls come before the cut. Bytes that name none give {@link Long#MAX_VALUE}. */
  public static long callsBefore(ByteString cut) {
    long calls = cut.size() == Long.BYTES ? cut.asReadOnlyByteBuffer().getLong() : 0;
    return calls > 0 ? calls : Long.MAX_VALUE;
  }
}
