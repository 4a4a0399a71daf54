package quarry.runtime.codec;

import quarry.runtime.sandbox.support.MachineErrors;
import quarry.runtime.sandbox.support.StepStopped;

/** Tells whose fault an exception is that interrupts encoding or decoding. */
final class Blame {
  private Blame() {}

  /** Whether the job's own code threw it, as against the runtime or this machine. */
  static boolean isTheJobs(Throwable thrown) {
    return !(thrown instanceof TaskFailure
        || thrown instanceof StepStopped
        || MachineErrors.includes(thrown));
  }
}
