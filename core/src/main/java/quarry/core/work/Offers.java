package quarry.core.work;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import quarry.core.facts.Checker;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.stealing.Demand;
import quarry.core.stealing.Workload;
import quarry.wire.Submission;

/** Says what this peer has to give and room to take, and picks the task that a thief gets. */
final class Offers implements Workload {
  private final Host host;
  private final Checker checker;
  private final Runnable wake;

  Offers(Host host, Checker checker, Runnable wake) {
    this.host = host;
    this.checker = checker;
    this.wake = wake;
  }

  @Override
  public List<Surplus> surplus() {
    List<Surplus> surplus = new ArrayList<>();
    for (Share share : host.shares()) {
      int tasks = share.ready.size() + share.overdue.size();
      int spare = share.late.size() + share.speculativeOnOffer().size();
      if (tasks + spare > 0) {
        surplus.add(new Surplus(new Demand(share.job, share.attainedMicros), tasks, spare));
      }
    }
    return surplus;
  }

  @Override
  public int idleSlots() {
    return Math.max(0, host.cores.free() - host.thief.unstarted() - checker.waiting());
  }

  @Override
  public long waitMs() {
    return host.cores.waitMs();
  }

  @Override
  public boolean accepting() {
    return host.thief.isAccepting() && !host.batcher.isFarAhead();
  }

  @Override
  public int heapMib() {
    return Integer.MAX_VALUE;
  }

  @Override
  public List<Demand> running() {
    return host.cores.running();
  }

  @Override
  public boolean yieldsTo(OwnerId researcher, int priority, long attainedMicros) {
    return host.cores.wouldJumpQueue(researcher, attainedMicros);
  }

  @Override
  public void prepare(Submission submission, PeerId source) {
    Job job = host.library.admit(submission);
    if (job != null) {
      host.library.open(job, source, _ -> {});
      host.library.close(job);
    }
  }

  /** Steps are cut by fuel, whoever waits. */
  @Override
  public void thievesArrived() {}

  @Override
  public boolean lend(Identity thief, Job job, boolean backups) {
    if (!host.reliesOn(thief)
        || !job.reliesOn(thief, host.env.trust())
        || thief.peer().equals(host.self())) {
      return false;
    }
    for (Share share : host.shares()) {
      if (share.job.id().equals(job.id())) {
        return lendFrom(share.overdue, thief)
            || lendFrom(share.ready, thief)
            || (backups
                && (lendFrom(share.late, thief) || lendFrom(share.speculativeOnOffer(), thief)));
      }
    }
    return false;
  }

  private boolean lendFrom(Set<Node> nodes, Identity thief) {
    for (Node node : nodes) {
      if (Backups.mayLend(node, thief)) {
        host.lender.lend(node, thief);
        wake.run();
        return true;
      }
    }
    return false;
  }
}
