package quarry.peer.workers;

import java.util.Collection;
import quarry.wire.FromWorker;

/**
 * Notices a worker that keeps more cores busy than it has steps to run, after its machine's owner
 * has taken cores back. It counts the worker's figures, of which one comes each second.
 */
final class PauseWatch {

  /** The first may be from before the pause, and one more may be the compiler's doing. */
  private static final int MOST_IN_EXCESS = 2;

  private static final double SLACK_CORES = 0.3;

  private boolean isOn;
  private int inExcess;

  void start() {
    isOn = true;
  }

  /** The watch ends once no step is paused. */
  void heard(FromWorker figures, Collection<RunningStep> steps) {
    if (isOn && !isIgnored()) {
      long allowedCores = steps.stream().filter(RunningStep::hasCore).count();
      isOn = allowedCores < steps.size();
      // The load alone is not enough, since a busy machine keeps it low.
      boolean isOver =
          figures.getHasUnheededPause() || figures.getBusyCores() > allowedCores + SLACK_CORES;
      inExcess = isOn && isOver ? inExcess + 1 : 0;
    }
  }

  boolean isIgnored() {
    return inExcess > MOST_IN_EXCESS;
  }
}
