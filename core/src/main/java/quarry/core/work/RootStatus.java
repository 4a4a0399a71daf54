package quarry.core.work;

import java.util.function.Supplier;
import quarry.core.cores.JobQueue;
import quarry.core.cores.NoCoreReasons;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;
import quarry.core.loans.Loan;
import quarry.core.placement.WaitReasons;
import quarry.wire.Progress;

/** A keeper's word on why its job stands still. It always has one. */
final class RootStatus {
  private static final String UNKNOWN =
      "its tasks are changing hands, or their holders are doing nothing";

  private final Clock clock;
  private String lastCause = UNKNOWN;
  private long lastCauseMs = Long.MIN_VALUE;
  private long totalMicros;
  private long changedMs;
  private long wholeMs;
  private long spentMicros;
  private long spentMs;

  /** A holder that takes over knows nothing of it, and tries the same task again. */
  private String lastTrouble = "";

  RootStatus(Clock clock) {
    this.clock = clock;
    changedMs = clock.nowMs();
  }

  /**
   * It times the stillness itself, since a holder's count starts again at each hand-over. That
   * count only dates the news, which a keeper may hear late.
   */
  void explain(Progress.Builder sum, boolean hearsSeldom, Supplier<String> cause) {
    long micros = sum.getCpuMicros() + sum.getCheckCpuMicros();
    if (micros >= totalMicros || clock.nowMs() - wholeMs > Timings.REGAIN_MS) {
      totalMicros = Math.min(totalMicros, micros);
      wholeMs = clock.nowMs();
    }
    if (micros - totalMicros >= Timings.LEAST_PROGRESS_MICROS) {
      lastTrouble = "";
      // A keeper that has just started may hear of work that has long stood still.
      long oldestMs = totalMicros == 0 ? Timings.REGAIN_MS : clock.nowMs() - changedMs;
      totalMicros = micros;
      changedMs = clock.nowMs() - Math.clamp(sum.getMsSinceProgress(), 0, oldestMs);
    }
    boolean isBusy = sum.getRunning() > 0 && sum.getMsSinceProgress() < Timings.TICK_MS;
    sum.setMsSinceProgress(clock.nowMs() - changedMs);
    if (!sum.getWaitReason().isEmpty()) {
      lastTrouble = sum.getWaitReason();
    } else if (!lastTrouble.isEmpty()) {
      sum.setWaitReason("nothing has finished since this: " + lastTrouble);
    } else if (!hearsSeldom && sum.getMsSinceProgress() >= Timings.EXPLAIN_MS) {
      if (totalMicros - micros < Timings.LEAST_PROGRESS_MICROS) {
        sum.setWaitReason(steady(cause.get()));
      } else {
        sum.setWaitReason(
            "it is regaining work that changed hands" + (isBusy ? "" : "; " + steady(cause.get())));
      }
    }
    sum.clearStall().setIsLagging(hearsSeldom);
  }

  /** A successor counts work again only as it finds it, but the time has been spent. */
  void keepSpentTime(Progress.Builder sum) {
    if (sum.getCpuMicros() >= spentMicros || clock.nowMs() - spentMs > Timings.REGAIN_MS) {
      spentMicros = sum.getCpuMicros();
      spentMs = clock.nowMs();
    }
    sum.setCpuMicros(spentMicros);
  }

  /** Work is between two peers for a moment at each hand-over, which is no new cause. */
  private String steady(String cause) {
    if (!cause.equals(UNKNOWN)) {
      lastCause = cause;
      lastCauseMs = clock.nowMs();
    }
    return lastCauseMs > changedMs && clock.nowMs() - lastCauseMs <= 2 * Timings.TICK_MS
        ? lastCause
        : cause;
  }

  /** Any keeper that could take the root would have, so this one's obstacle is a true example. */
  static String untaken(NoCoreReasons noCoreReasons, JobQueue jobQueue) {
    String obstacle = noCoreReasons.of(jobQueue);
    int memoryMib = jobQueue.job().body().getMemoryMib();
    return "no peer has taken the root task yet"
        + (memoryMib > 0 ? ", which needs " + memoryMib + " MiB" : "")
        + (obstacle.isEmpty() ? "" : "; the keeper that says so " + obstacle);
  }

  static String held(Loan loan) {
    Progress progress = loan.progress();
    if (loan.isSilent()) {
      return WaitReasons.of(loan);
    } else if (!progress.getStall().isEmpty()) {
      return progress.getStall();
    } else if (progress.getRunning() > 0) {
      return progress.getRunning() == 1 ? "a long task is running" : "long tasks are running";
    }
    return UNKNOWN;
  }
}
