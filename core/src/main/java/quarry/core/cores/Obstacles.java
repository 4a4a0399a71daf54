package quarry.core.cores;

import java.util.function.Predicate;
import quarry.core.kernel.Workers;

/** Puts into words why a job gets no core on this peer. */
public final class Obstacles {
  private final Slots slots;
  private final Memory memory;
  private final Workers workers;
  private final Predicate<Account> isThrottled;
  private boolean shortOfTraffic;

  Obstacles(Slots slots, Memory memory, Workers workers, Predicate<Account> isThrottled) {
    this.slots = slots;
    this.memory = memory;
    this.isThrottled = isThrottled;
    this.workers = workers;
  }

  /** Other reasons for a pause are the volunteer's own affair. */
  public void setShortOfTraffic(boolean shortOfTraffic) {
    this.shortOfTraffic = shortOfTraffic;
  }

  /** What to say of this peer, or empty if only the job's own work is in its way. */
  public String of(Account account) {
    if (slots.count() == 0) {
      return shortOfTraffic
          ? "has paused, near its daily limit of traffic"
          : "has paused, or its machine is needed for something else";
    } else if (!account.job.runtime().isEmpty()
        && !workers.runtimes().contains(account.job.runtime())) {
      return "lacks this job's runtime, " + account.job.runtime();
    } else if (!workers.canRun(account.job)) {
      return "has too little memory for this job";
    } else if (slots.isStarved(account)) {
      return "waits for the job's inputs";
    } else if (!memory.admits(account)) {
      return "has no memory free until other tasks end";
    } else if (isThrottled.test(account)) {
      return "starts nothing more until its finished work has been checked";
    }
    boolean taken = slots.free() == 0 && !slots.running().contains(account);
    return taken ? "is busy with other jobs" : "";
  }
}
