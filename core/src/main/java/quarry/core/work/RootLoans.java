package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.members.Member;
import quarry.core.work.Node.State;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.LoanMessage;
import quarry.wire.Progress;
import quarry.wire.Snapshot;

/**
 * A keeper's side of a job's root. The first keeper that is there lends it, and the others adopt
 * that loan. None is a coordinator: each lends the root itself if those before it do not.
 */
final class RootLoans implements Roots, Holding.Destination {
  private static final int TICKS_PER_RANK = 2;
  private static final int MAX_FALSE_LEADS = 3;
  private static final long MAX_WAIT_MS = 150;
  private static final long LASTING_MS = 10_000;
  private static final int ANNOUNCE_TICKS = 4;
  private static final long PATIENCE_MS = 3_000;

  private final Host host;
  private final Runnable wake;
  private final Map<Hash, Kept> kept = new LinkedHashMap<>();

  RootLoans(Host host, Runnable wake) {
    this.host = host;
    this.wake = wake;
  }

  @Override
  public void keep(Job job, List<PeerId> committee, boolean resumed, Consumer<Fact> certified) {
    Kept root = kept.get(job.id());
    if (root != null) {
      root.committee = committee;
      root.certified = certified;
      finished(root.holding);
      return;
    }
    Holding holding = new Holding(host.join(job), this, job.body().getRoot(), true, host.nowMs());
    holding.root.wanted = true;
    holding.inheritedMs = resumed ? 1 : 0;
    root = new Kept(holding, committee, certified);
    kept.put(job.id(), root);
    if (!resumed && rank(root) == 0) {
      offer(root);
    } else {
      tellOthers(root, ByteString.EMPTY);
    }
    wake.run();
  }

  @Override
  public void drop(Hash jobId) {
    Kept root = kept.remove(jobId);
    if (root != null) {
      host.tree.drop(root.holding.root, true);
      host.leave(root.holding.share);
      wake.run();
    }
  }

  @Override
  public Progress progress(Hash jobId) {
    Kept root = kept.get(jobId);
    if (root == null) {
      return Progress.getDefaultInstance();
    }
    Progress progress = root.holding.progress(host.nowMs());
    if (progress.getTasksDone() == 0) {
      // Between two holders, what the last one finished still stands.
      progress =
          progress.toBuilder()
              .setTasksDone(root.lastProgress.getTasksDone())
              .setCpuMicros(root.lastProgress.getCpuMicros())
              .setWorkDone(root.lastProgress.getWorkDone())
              .build();
    }
    boolean unclaimed = root.node().is(State.NEW) || root.node().is(State.READY);
    return unclaimed
        ? progress.toBuilder()
            .setWaitReason(
                root.holding.trouble.isEmpty()
                    ? "no peer has taken the root task yet (all may be busy or paused)"
                    : root.holding.trouble)
            .build()
        : progress;
  }

  @Override
  public void finished(Holding holding) {
    Kept root = kept.get(holding.job().id());
    Fact certificate = holding.root.certificate;
    if (root != null && certificate != null) {
      // Later, since the keeper may well drop the job in answer.
      host.env
          .clock()
          .after(0, () -> root.certified.accept(certificate.toBuilder().clearSources().build()));
    }
  }

  @Override
  public void failed(Holding holding, String trouble) {
    throw new IllegalStateException("a kept root is held and retried, never given back");
  }

  boolean isIdle() {
    return kept.isEmpty();
  }

  /** Later keepers wait longer, so that they make a backup only if those before them do not. */
  long patienceMs(Node node, Lending lending) {
    long usualMs = Lending.patienceMs(node.holding.share);
    Kept root = of(node);
    if (root == null) {
      return usualMs;
    }
    long rank = rank(root);
    long firstMs = Math.max(PATIENCE_MS, usualMs) * (1 + 4 * rank * rank);
    return rank == 0 ? firstMs : Math.max(firstMs, (2 + rank) * (lending.lentMs - lending.sinceMs));
  }

  /**
   * Takes a move to a new owner for another keeper's backup, since two at once would leave two
   * holders. The first keeper does so only every other time, so to stall the root by passing it
   * round takes that keeper and five more owners.
   */
  void moved(Node node, PeerId successor) {
    Kept root = of(node);
    Member member = host.members.find(successor);
    if (root != null
        && (rank(root) > 0 || !root.sparedBackup)
        && member != null
        && node.lending != null
        && !node.lending.hasTried(member.owner())) {
      root.sparedBackup = true;
      node.lending.lentTo(member.owner(), host.nowMs());
    }
  }

  void lent(Node node, PeerId thief) {
    Kept root = of(node);
    if (root != null) {
      root.waitedTicks = 0;
      root.sparedBackup = false;
      tellOthers(root, thief.bytes());
    }
  }

  void lost(Node node, Loan loan) {
    Kept root = Objects.requireNonNull(of(node));
    node.holding.inheritedMs = 1;
    root.noteProgress(loan);
    // A holder that another keeper named, and that did not last, soon earns that keeper no more
    // time.
    boolean lasted = loan.confirmed && host.nowMs() - loan.sinceMs >= LASTING_MS;
    root.falseLeads = lasted ? 0 : root.falseLeads + 1;
    root.lostMs = host.nowMs();
    root.waitedTicks = loan.confirmed && root.falseLeads < MAX_FALSE_LEADS ? 0 : root.waitedTicks;
    if (loan.confirmed && rank(root) == 0) {
      offer(root);
    }
  }

  void placeAgain(Node node) {
    Kept root = Objects.requireNonNull(of(node));
    node.holding.inheritedMs = 1;
    if (rank(root) == 0) {
      offer(root);
    }
  }

  void receive(Identity from, LoanMessage.Root message) {
    Kept root = kept.get(Hash.from(message.getJobId()));
    if (root == null || !root.committee.contains(from.peer())) {
      return;
    }
    Node node = root.node();
    if (message.getHolder().isEmpty()) {
      node.loans().stream()
          .findFirst()
          .ifPresent(loan -> tell(from.peer(), root, loan.thief.bytes()));
    } else if ((node.is(State.NEW) || node.is(State.READY)) && takesLeads(root)) {
      PeerId holder = PeerId.from(message.getHolder());
      if (host.isGone(holder, node.holding.job())) {
        // Honest keepers name a dead holder for a while. That must not use up the false leads.
        return;
      }
      host.runner.remove(node);
      var entry = Snapshot.Entry.newBuilder().setHolder(holder.bytes());
      host.lender.adopt(node, entry.build());
      // The loan itself may be a moment behind this news of it.
      node.loans().forEach(loan -> loan.doubtsLeft = 1);
    } else if (node.is(State.LENT)
        && isSenior(root, from.peer())
        && node.loans().stream().noneMatch(loan -> loan.backup)) {
      // Two holders, as after a partition. A backup is exempt, or a lying keeper could undo each
      // one.
      host.lender.addRival(node, PeerId.from(message.getHolder()));
    }
  }

  void tick() {
    for (Kept root : List.copyOf(kept.values())) {
      Node node = root.node();
      node.loans().forEach(root::noteProgress);
      root.holding.updateShare();
      if (node.is(State.READY)) {
        offer(root);
      } else if (node.is(State.NEW) && root.waitedTicks++ > TICKS_PER_RANK * rank(root)) {
        node.holding.inheritedMs = 1;
        offer(root);
      } else if (node.is(State.NEW)) {
        tellOthers(root, ByteString.EMPTY);
      } else if (++root.lentTicks % ANNOUNCE_TICKS == 0 && rank(root) == 0) {
        node.loans().stream()
            .filter(loan -> loan.confirmed)
            .findFirst()
            .ifPresent(loan -> tellOthers(root, loan.thief.bytes()));
      }
    }
  }

  /** Takes the root here if this peer would, since that is soonest; otherwise it awaits a thief. */
  private void offer(Kept root) {
    Node node = root.node();
    if (node.is(State.NEW)) {
      host.runner.add(node);
    }

    boolean failedHere =
        node.troubles > 0 && node.lending != null && node.lending.refuses(host.env.self().owner());
    if (host.wouldTake(root.holding.share)
        && !failedHere
        && (host.cores.waitMs() <= MAX_WAIT_MS || host.jumpsQueue(root.holding.share))) {
      host.lender.lend(node, host.env.self());
    }
  }

  /** In a full grid no thief may come, and status would stand still without one more lead. */
  private boolean takesLeads(Kept root) {
    return root.falseLeads < MAX_FALSE_LEADS || host.nowMs() - root.lostMs >= LASTING_MS;
  }

  /** How many keepers before this one seem to be there. */
  private int rank(Kept root) {
    return (int)
        root.committee.stream()
            .takeWhile(keeper -> !keeper.equals(host.self()))
            .filter(keeper -> !host.isGone(keeper))
            .count();
  }

  private boolean isSenior(Kept root, PeerId keeper) {
    return root.committee.indexOf(keeper) < root.committee.indexOf(host.self());
  }

  private @Nullable Kept of(Node node) {
    return node.holding.kept ? kept.get(node.holding.job().id()) : null;
  }

  private void tellOthers(Kept root, ByteString holder) {
    for (PeerId keeper : root.committee) {
      if (!keeper.equals(host.self())) {
        tell(keeper, root, holder);
      }
    }
  }

  private void tell(PeerId keeper, Kept root, ByteString holder) {
    var message =
        LoanMessage.Root.newBuilder().setJobId(root.holding.job().id().bytes()).setHolder(holder);
    host.send(keeper, LoanMessage.newBuilder().setRoot(message));
  }

  /** One job of which this peer is a keeper. */
  private static final class Kept {
    final Holding holding;
    List<PeerId> committee;
    Consumer<Fact> certified;
    int waitedTicks;
    int falseLeads;
    long lostMs;
    Progress lastProgress = Progress.getDefaultInstance();
    int lentTicks;
    boolean sparedBackup;

    Kept(Holding holding, List<PeerId> committee, Consumer<Fact> certified) {
      this.holding = holding;
      this.committee = committee;
      this.certified = certified;
    }

    void noteProgress(Loan loan) {
      if (loan.progress.getTasksDone() > 0) {
        lastProgress = loan.progress;
      }
    }

    Node node() {
      return holding.root;
    }
  }
}
