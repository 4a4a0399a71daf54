package quarry.core.work;

import quarry.core.identity.OwnerId;
import quarry.core.job.Job;

/** All that tells apart, for a thief, two jobs that have yet to run. */
record Likeness(OwnerId researcher, int priority, String runtime, int memoryMib, int collusion) {
  static Likeness of(Job job) {
    return new Likeness(
        job.owner(),
        job.body().getPriority(),
        job.runtime(),
        job.body().getMemoryMib(),
        job.collusion());
  }
}
