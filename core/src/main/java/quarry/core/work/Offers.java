package quarry.core.work;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.checks.Certifier;
import quarry.core.cores.JobQueue;
import quarry.core.cores.LoadedJobs;
import quarry.core.cores.Scheduler;
import quarry.core.cores.Slots;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.placement.JobContext;
import quarry.core.placement.Offering;
import quarry.core.stealing.Demand;
import quarry.core.stealing.Room;
import quarry.core.stealing.Workload;
import quarry.model.Hash;
import quarry.wire.Submission;

/** Tells the search for work what this peer has to give and room to take. */
final class Offers implements Workload {
  private final JobContext.Services services;
  private final Slots slots;
  private final Holdings holdings;
  private final KeptRoots roots;
  private final Certifier certifier;
  private final LoadedJobs loadedJobs;
  private final Runnable wake;

  Offers(
      JobContext.Services services,
      Holdings holdings,
      KeptRoots roots,
      Certifier certifier,
      LoadedJobs loadedJobs,
      Runnable wake) {
    this.services = services;
    this.holdings = holdings;
    this.roots = roots;
    this.certifier = certifier;
    this.loadedJobs = loadedJobs;
    this.wake = wake;
    slots = services.scheduler().slots();
  }

  @Override
  public List<Surplus> surplus() {
    List<Surplus> surplus = new ArrayList<>();
    for (JobShare jobShare : holdings.shares()) {
      add(surplus, jobShare.placement.offering(), roots.of(jobShare.job.id()));
    }
    for (KeptRoot root : roots.offering()) {
      if (root.tasks() + root.backups() > 0 && holdings.shareOf(root.job()) == null) {
        if (roots.isHeldBack(root.job())) {
          surplus.add(new Surplus(demandOf(root.jobQueue()), 0, 1, 1, 0));
        } else {
          add(surplus, root, null);
        }
      }
    }
    return surplus;
  }

  @Override
  public int idleSlots() {
    return Math.max(0, services.scheduler().idleSlots() - holdings.unstarted());
  }

  @Override
  public int slotsYieldingTo(Hash job) {
    int yielding = services.scheduler().slotsYieldingTo(job);
    return yielding == 0
        ? 0
        : Math.clamp(
            yielding + services.scheduler().idleSlots() - holdings.unstarted(), 0, yielding);
  }

  @Override
  public long speedOn(Hash job) {
    return services.scheduler().speedOn(job);
  }

  @Override
  public boolean isFilledBriefly(Hash job) {
    JobShare jobShare = holdings.shareOf(job);
    return jobShare != null && jobShare.placement.runsWholeTile();
  }

  @Override
  public long waitMs() {
    return slots.waitMs();
  }

  @Override
  public long lastStepMs() {
    return slots.lastStepMs();
  }

  @Override
  public boolean accepting() {
    return holdings.isAccepting() && !certifier.isFarAhead();
  }

  @Override
  public int heapMib() {
    return services.env().workers().heapMib();
  }

  @Override
  public Room room() {
    Scheduler scheduler = services.scheduler();
    return new Room(
        scheduler.freeMib(), scheduler.withoutRoom().stream().map(job -> job.id().a()).toList());
  }

  @Override
  public List<Demand> running() {
    List<Demand> running = new ArrayList<>();
    slots.running().forEach(jobQueue -> running.add(demandOf(jobQueue)));
    return running;
  }

  @Override
  public boolean yieldsTo(OwnerId researcher, int priority, long attainedMicros) {
    return slots.yieldsTo(researcher, priority, attainedMicros)
        && admits(researcher, attainedMicros);
  }

  @Override
  public boolean admits(OwnerId researcher, long attainedMicros) {
    return services.scheduler().admits(researcher, attainedMicros);
  }

  @Override
  public boolean lend(Identity thief, Job job, Backups backups) {
    if (!services.standing().reliesOn(job, thief)
        || thief.peer().equals(services.env().self().peer())) {
      return false;
    }
    KeptRoot root = roots.of(job.id());
    JobShare jobShare = holdings.shareOf(job);
    boolean barred = jobShare != null && jobShare.jobContext.suspects().bars(thief.peer());
    barred |= jobShare == null && roots.isHeldBack(job) && !isForIdleCore(backups);
    boolean lent =
        !barred
            && ((jobShare != null && lend(jobShare.placement.offering(), thief, backups))
                || (root != null && lend(root, thief, backups)));
    if (barred && jobShare != null && isForIdleCore(backups)) {
      lent = jobShare.sideLoans.lend(thief.peer());
    }
    if (lent) {
      wake.run();
    }
    return lent;
  }

  private static boolean isForIdleCore(Backups backups) {
    return backups == Backups.ON_IDLE_CORE || backups == Backups.ON_FURTHER_CORE;
  }

  private static boolean lend(Offering offering, Identity thief, Backups backups) {
    return switch (backups) {
      case ON_BUSY_CORE -> offering.lendToBusyCore(thief);
      case ON_FURTHER_CORE -> offering.lendToFurtherCore(thief);
      case ON_IDLE_CORE, NONE -> offering.lend(thief, backups == Backups.ON_IDLE_CORE);
    };
  }

  @Override
  public void prepare(Submission submission, PeerId source) {
    Job job = slots.count() > 0 ? loadedJobs.admit(submission) : null;
    if (job != null) {
      loadedJobs.open(
          job,
          source,
          hasCode -> {
            if (hasCode && services.scheduler().isWarm(job.owner())) {
              services.env().workers().prepare(job);
            }
            loadedJobs.close(job);
          });
    }
  }

  @Override
  public void thievesArrived() {
    holdings.shares().forEach(jobShare -> jobShare.placement.feed());
  }

  private static void add(List<Surplus> surplus, Offering one, @Nullable Offering other) {
    int tasks = one.tasks() + (other == null ? 0 : other.tasks());
    int backups = one.backups() + (other == null ? 0 : other.backups());
    if (tasks + backups > 0) {
      int unheld = one.unheld() + (other == null ? 0 : other.unheld());
      surplus.add(new Surplus(demandOf(one.jobQueue()), tasks, backups, unheld, one.seats()));
    }
  }

  private static Demand demandOf(JobQueue jobQueue) {
    return new Demand(jobQueue.job(), jobQueue.attainedMicros());
  }
}
