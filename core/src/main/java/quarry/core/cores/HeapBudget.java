package quarry.core.cores;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;
import quarry.core.kernel.Workers;
import quarry.model.Hash;

/**
 * Shares the workers' heap out. A job that is first in line and does not fit has the room kept for
 * it as other steps end, or smaller ones would take each piece as it came free.
 */
final class HeapBudget {
  private final Workers workers;
  private final Clock clock;
  private final Slots slots;

  /** Jobs that have left for want of room, and would otherwise be asked for again at once. */
  private final Lru<Hash, JobQueue> turnedAway = new Lru<>(8);

  private @Nullable JobQueue awaited;
  private long awaitedSinceMs;

  /** Whether several steps have to end for it. */
  private boolean isDraining;

  /**
   * The last job for which they did. It has the room for as long as it waited, or each of its
   * steps, however short, would wait for the heap to drain again.
   */
  private @Nullable JobQueue tenant;

  private long tenancyEndMs;

  /** Whether a step can start whose researcher {@linkplain Workers#hasTurn has the turn}. */
  private boolean isTurnInUse;

  HeapBudget(Workers workers, Clock clock, Slots slots) {
    this.clock = clock;
    this.workers = workers;
    this.slots = slots;
  }

  /**
   * Looks who waits for room.
   *
   * @param next the step that a job would start next, if any
   */
  void review(
      Collection<JobQueue> jobQueues,
      Function<JobQueue, @Nullable QueuedStep> next,
      Function<List<QueuedStep>, @Nullable QueuedStep> firstOf) {
    List<QueuedStep> takingRoom = new ArrayList<>(0);
    boolean isShort = false;
    isTurnInUse = false;
    for (JobQueue jobQueue : jobQueues) {
      QueuedStep queuedStep = jobQueue.queue.isEmpty() ? null : next.apply(jobQueue);
      if (queuedStep != null) {
        isShort |= !workers.hasRoom(jobQueue.job);
        isTurnInUse |= workers.hasTurn(jobQueue.job) && workers.hasRoom(jobQueue.job);
        if (workers.takesRoom(jobQueue.job)) {
          takingRoom.add(queuedStep);
        }
      }
    }
    slots.setShortOfMemory(isShort);
    if (awaited != null && (awaited.queue.isEmpty() || next.apply(awaited) == null)) {
      awaited = null;
    }
    if (tenant != null && clock.nowMs() < tenancyEndMs) {
      if (slots.isFullOf(tenant)) {
        return;
      } else if (workers.hasRoom(tenant.job)
          && !tenant.queue.isEmpty()
          && next.apply(tenant) != null) {
        awaited = tenant;
        isDraining = false;
      }
    }
    QueuedStep first = firstOf.apply(takingRoom);
    // A step of its own leaves just the room that the next needs.
    if (awaited == null
        && first != null
        && !workers.hasRoom(first.jobQueue.job)
        && !slots.isFullOf(first.jobQueue)) {
      awaited = first.jobQueue;
      awaitedSinceMs = clock.nowMs();
      isDraining = slots.takingRoom() > 1;
    }
  }

  /** A step that has to give up its memory now, if any. */
  @Nullable QueuedStep toEvict(
      Collection<JobQueue> jobQueues, Function<JobQueue, @Nullable QueuedStep> next) {
    QueuedStep step = slots.evictable();
    return step != null
            && jobQueues.stream()
                .anyMatch(
                    it -> !it.queue.isEmpty() && next.apply(it) != null && !workers.hasRoom(it.job))
        ? step
        : null;
  }

  void started(JobQueue jobQueue) {
    if (isKeptFor(jobQueue)) {
      awaited = null;
      if (isDraining) {
        tenant = jobQueue;
        tenancyEndMs = 2 * clock.nowMs() - awaitedSinceMs;
      }
    }
  }

  boolean isKeptFor(JobQueue jobQueue) {
    return jobQueue.equals(awaited);
  }

  /** Whether the room that the job would take is another's. A small job passes a large one. */
  boolean isKeptFrom(JobQueue jobQueue) {
    boolean isAnothers =
        isTurnInUse
            || (awaited != null
                && !isKeptFor(jobQueue)
                && (slots.isSmall(awaited) || !slots.isSmall(jobQueue)));
    return isAnothers && workers.takesRoom(jobQueue.job) && !workers.hasTurn(jobQueue.job);
  }

  boolean admits(JobQueue jobQueue) {
    return workers.hasRoom(jobQueue.job) && !isKeptFrom(jobQueue) && !slots.isStarved(jobQueue);
  }

  /** This machine could not do a task of the job, so for a while it leaves them to others. */
  void cramp(JobQueue jobQueue) {
    jobQueue.crampedUntilMs = clock.nowMs() + Timings.NO_ROOM_MS;
  }

  boolean isCramped(JobQueue jobQueue) {
    return clock.nowMs() < jobQueue.crampedUntilMs;
  }

  private boolean wantsMore(JobQueue jobQueue) {
    return (admits(jobQueue) || slots.evictable() != null) && !isCramped(jobQueue);
  }

  void closed(JobQueue jobQueue) {
    if (!wantsMore(jobQueue)) {
      turnedAway.put(jobQueue.job.id(), jobQueue);
    }
  }

  List<Job> withoutRoom(Collection<JobQueue> jobQueues) {
    turnedAway.values().removeIf(this::wantsMore);
    List<Job> jobs = new ArrayList<>(0);
    for (JobQueue jobQueue : jobQueues) {
      if (!wantsMore(jobQueue)) {
        jobs.add(jobQueue.job);
      }
    }
    turnedAway.values().forEach(jobQueue -> jobs.add(jobQueue.job));
    return jobs;
  }

  /**
   * A peer that did not ask for tasks would never learn that they need an evictable step's room.
   */
  int freeMib() {
    if (slots.evictable() != null) {
      return workers.heapMib();
    }
    return awaited == null ? Math.min(workers.freeMib(), workers.heapMib()) : 0;
  }
}
