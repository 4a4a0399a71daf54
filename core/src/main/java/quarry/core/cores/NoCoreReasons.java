package quarry.core.cores;

import java.util.function.Predicate;
import quarry.core.kernel.Workers;

/** Puts into words why a job gets no core on this peer. */
public final class NoCoreReasons {
  private final Slots slots;
  private final HeapBudget heapBudget;
  private final Workers workers;
  private final Predicate<JobQueue> isThrottled;
  private boolean shortOfTraffic;

  NoCoreReasons(
      Slots slots, HeapBudget heapBudget, Workers workers, Predicate<JobQueue> isThrottled) {
    this.slots = slots;
    this.heapBudget = heapBudget;
    this.isThrottled = isThrottled;
    this.workers = workers;
  }

  /** Other reasons for a pause are the volunteer's own affair. */
  public void setShortOfTraffic(boolean shortOfTraffic) {
    this.shortOfTraffic = shortOfTraffic;
  }

  /** What to say of this peer, or empty if only the job's own work is in its way. */
  public String of(JobQueue jobQueue) {
    if (slots.count() == 0) {
      return shortOfTraffic
          ? "has paused, near its daily limit of traffic"
          : "has paused, or its machine is needed for something else";
    } else if (!jobQueue.job.runtime().isEmpty()
        && !workers.runtimes().contains(jobQueue.job.runtime())) {
      return "lacks this job's runtime, " + jobQueue.job.runtime();
    } else if (!workers.canRun(jobQueue.job)) {
      return "has too little memory for this job";
    } else if (slots.isStarved(jobQueue)) {
      return "waits for the job's inputs";
    } else if (!heapBudget.admits(jobQueue)) {
      return "has no memory free until other tasks end";
    } else if (isThrottled.test(jobQueue)) {
      return "starts nothing more until its finished work has been checked";
    }
    boolean taken = slots.free() == 0 && !slots.running().contains(jobQueue);
    return taken ? "is busy with other jobs" : "";
  }
}
