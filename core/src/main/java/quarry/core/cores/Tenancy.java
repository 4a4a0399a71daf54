package quarry.core.cores;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Tenants;

/**
 * Bounds how many researchers have a worker here, and how often one gives way to another. Without
 * that, serving many in turn would spend the cores on starts, and the memory on idle processes.
 */
final class Tenancy {
  /** A slot's step may be paused for another researcher's. */
  private static final int PER_SLOT = 2;

  /** For checks, and for joins whose inputs are on loan. A spare worker takes one such place. */
  private static final int FURTHER = 2;

  /** Replacing workers that are in use takes at most this part of the slots' time. */
  private static final int TURN_STARTS = 10;

  /** A shorter gap is most likely one between two steps, which a start would slow down. */
  private static final long SPARE_AFTER_MS = 600;

  /** The same between two rounds of a job that has run here. */
  private static final long SPARE_IN_JOB_AFTER_MS = 3_000;

  /** How much a tenant would miss its worker. */
  private enum Need {
    NONE,
    /** A job of theirs that has run here is not over. */
    LIKELY,
    QUEUED
  }

  private final Clock clock;
  private final Tenants tenants;
  private final Slots slots;
  private final Collection<JobQueue> jobQueues;
  private final Predicate<JobQueue> wantsCore;
  private boolean isSpareTimed;
  private long nextTurnMs = Long.MIN_VALUE;

  /** {@code jobQueues} is a live view. One that {@code wantsCore} would take a free slot. */
  Tenancy(
      Clock clock,
      Tenants tenants,
      Slots slots,
      Collection<JobQueue> jobQueues,
      Predicate<JobQueue> wantsCore) {
    this.wantsCore = wantsCore;
    this.clock = clock;
    this.tenants = tenants;
    this.slots = slots;
    this.jobQueues = jobQueues;
  }

  /** Whether a step of the researcher's would run at once. */
  boolean isWarm(OwnerId researcher) {
    return tenants.startMs() == 0 || (tenants.has(researcher) && !tenants.isStarting(researcher));
  }

  /** Whether a job that has had so much has a worker, or may have one now. */
  boolean admits(OwnerId researcher, long attainedMicros) {
    if (tenants.has(researcher)) {
      return true;
    }
    List<OwnerId> all = tenants.all();
    if (all.isEmpty()) {
      return true;
    } else if (all.stream().filter(it -> tenants.isStarting(it) && slots.hasStepOf(it)).count()
        >= slots.count()) {
      return false;
    }
    boolean wouldIdle = slots.free() > 0 && all.stream().noneMatch(this::hasWaitingStep);
    return all.size() < most()
        || wouldIdle
        || leavers(all)
            .findFirst()
            .filter(it ->
                needOf(it) == Need.NONE
                    || clock.nowMs() >= nextTurnMs
                    || outranks(researcher, attainedMicros, it))
            .isPresent();
  }

  /** A step of the researcher's is about to start. */
  void makeRoomFor(OwnerId researcher) {
    if (tenants.has(researcher)) {
      return;
    }
    List<OwnerId> all = tenants.all();
    leavers(all)
        .limit(Math.max(0, all.size() + 1 - most()))
        .toList()
        .forEach(leaver -> {
          if (needOf(leaver) != Need.NONE) {
            nextTurnMs =
                clock.nowMs() + TURN_STARTS * tenants.startMs() / Math.max(1, slots.count());
          }
          tenants.dismiss(leaver);
        });
  }

  /** A core that stays idle spares the next researcher the wait for a start. */
  void startSpareIfIdle() {
    if (tenants.startMs() == 0 || slots.free() == 0 || isSpareTimed) {
      return;
    }
    boolean isInJob = jobQueues.stream().anyMatch(jobQueue -> jobQueue.hasRunHere);
    long dueMs = slots.lastFullMs() + (isInJob ? SPARE_IN_JOB_AFTER_MS : SPARE_AFTER_MS);
    if (clock.nowMs() < dueMs) {
      isSpareTimed = true;
      clock.after(Math.min(SPARE_AFTER_MS, dueMs - clock.nowMs()), () -> isSpareTimed = false);
      return;
    }
    List<OwnerId> all = tenants.all();
    if (all.size() >= most()) {
      leavers(all).findFirst().filter(it -> needOf(it) == Need.NONE).ifPresent(tenants::dismiss);
    }
    if (tenants.all().size() < most()) {
      tenants.startSpare();
    }
  }

  private int most() {
    return PER_SLOT * slots.count() + FURTHER;
  }

  /** First those that need their workers least, and of those the one served longest ago. */
  private Stream<OwnerId> leavers(List<OwnerId> all) {
    return all.stream()
        .filter(it -> !slots.hasStepOf(it))
        .sorted(Comparator.comparing(this::needOf));
  }

  /**
   * Whether a job that has yet to start is so much smaller than the tenant's that it goes first.
   */
  private boolean outranks(OwnerId researcher, long attainedMicros, OwnerId tenant) {
    long startMicros = 1000 * tenants.startMs();
    return attainedMicros < startMicros
        && slots.hasHeadStart(researcher, attainedMicros)
        && jobQueues.stream()
            .filter(it -> it.hasRunHere && it.job.owner().equals(tenant))
            .allMatch(it -> it.attainedMicros() >= TURN_STARTS * startMicros);
  }

  private boolean hasWaitingStep(OwnerId researcher) {
    return jobQueues.stream()
        .anyMatch(it -> it.job.owner().equals(researcher) && wantsCore.test(it));
  }

  private Need needOf(OwnerId researcher) {
    Need need = Need.NONE;
    for (JobQueue jobQueue : jobQueues) {
      if (jobQueue.job.owner().equals(researcher)) {
        if (!jobQueue.queue.isEmpty()) {
          return Need.QUEUED;
        }
        need = jobQueue.hasRunHere ? Need.LIKELY : need;
      }
    }
    return need;
  }
}
