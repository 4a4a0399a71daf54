package quarry.core.work;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Checker;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.stealing.Workload;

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
    Map<OwnerId, Surplus> byOwner = new LinkedHashMap<>();
    for (Share share : host.shares()) {
      OwnerId owner = share.job.owner();
      int tasks = share.ready.size() + share.overdue.size();
      int spare = share.late.size() + share.speculativeOnOffer().size();
      if (tasks + spare > 0) {
        byOwner.merge(
            owner,
            new Surplus(owner, tasks, spare),
            (a, b) -> new Surplus(owner, a.tasks() + b.tasks(), a.backups() + b.backups()));
      }
    }
    return List.copyOf(byOwner.values());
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
  public List<OwnerId> running() {
    return host.cores.researchers();
  }

  @Override
  public boolean lend(Identity thief, @Nullable OwnerId researcher, boolean backups) {
    if (!host.reliesOn(thief) || thief.peer().equals(host.self())) {
      return false;
    }
    // The job that has had least goes first, so that a small one is not crowded out.
    List<Share> shares =
        host.shares().stream()
            .filter(share -> researcher == null || share.job.owner().equals(researcher))
            .filter(share -> share.job.reliesOn(thief, host.env.trust()))
            .sorted(Comparator.comparingLong(share -> share.attainedMicros))
            .toList();
    for (Share share : shares) {
      if (lendFrom(share.overdue, thief) || lendFrom(share.ready, thief)) {
        return true;
      }
    }
    return backups
        && shares.stream()
            .anyMatch(share ->
                lendFrom(share.late, thief) || lendFrom(share.speculativeOnOffer(), thief));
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
