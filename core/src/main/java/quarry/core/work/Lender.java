package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Lru;
import quarry.core.work.Node.State;
import quarry.wire.Fact;
import quarry.wire.LoanMessage;
import quarry.wire.Progress;
import quarry.wire.Snapshot;

/**
 * Lends tasks, keeps their leases, and takes them back. A task stays here until it is certified.
 */
final class Lender {
  private static final int MAX_UNANSWERED = 3;

  /** A holder may be too young to hand over when it is first asked. */
  private static final int MERGE_TICKS = 3;

  private static final long MAX_ADOPTED_AGE_MS = 60_000;

  /** A thief that only keeps the proof of a hint hears from its lender once in so many ticks. */
  static final int PARKED_RENEWAL_TICKS = 30;

  private final Host host;
  private final Map<Long, Loan> loans = new LinkedHashMap<>();

  /** Loans given up for lost. If the thief was only asleep, its result is still welcome. */
  private final Lru<Long, Loan> lost = new Lru<>(64);

  /** Finished loans whose thieves keep their results until this peer's homes have them. */
  private final List<Loan> toRelease = new ArrayList<>();

  private long ticks;

  Lender(Host host) {
    this.host = host;
  }

  boolean isIdle() {
    return loans.isEmpty() && toRelease.isEmpty();
  }

  /** Lends a ready task, or backs up a lent one. */
  void lend(Node node, Identity thief) {
    Lending lending = lendingOf(node);
    boolean backup = !lending.loans.isEmpty();
    host.count(backup ? "loans_backups" : "loans_made");
    if (node.is(State.READY)) {
      host.runner.remove(node);
      node.become(State.LENT);
      node.holding.share.lent(node);
    }
    lending.lentTo(thief.owner(), host.nowMs());
    Loan loan = open(node, thief.peer());
    loan.backup = backup;
    loan.progress = lending.loans.getFirst().progress;
    loan.doubtsLeft = lending.attempts;
    offer(loan);
    host.roots.lent(node, thief.peer());
  }

  /** Keeps a second holder of a lent task under a lease too, until the two can be made one. */
  void addRival(Node node, PeerId holder) {
    if (lendingOf(node).isHeldBy(holder) || host.isGone(holder, node.holding.job())) {
      return;
    }
    Loan rival = open(node, holder);
    rival.adopted = true;
    renew(List.of(rival));
  }

  /** A thief that was given up for lost is still at work. Whoever has the task now takes over. */
  void recall(Loan gone) {
    Node node = gone.node;
    if (node.loans().isEmpty()) {
      // A keeper has no use for a frontier. The root's next holder will ask for it.
      if (!node.holding.kept) {
        host.send(gone.thief, LoanMessage.newBuilder().setTakeOver(gone.asTicket()));
      }
    } else if (!lendingOf(node).isHeldBy(gone.thief) && Integer.bitCount(++gone.recalls) == 1) {
      offer(node.loans().getLast(), List.of(gone));
    }
  }

  /** Sends the task, with the tickets of its other loans, which the thief is to take over. */
  void offer(Loan loan) {
    offer(loan, loan.node.loans().stream().filter(other -> !other.equals(loan)).toList());
  }

  private void offer(Loan loan, List<Loan> earlier) {
    Node node = loan.node;
    Share share = node.holding.share;
    Lending lending = lendingOf(node);
    boolean resumed =
        node.unread || !earlier.isEmpty() || (node.holding.kept && node.holding.inheritedMs > 0);
    var lend =
        LoanMessage.Lend.newBuilder()
            .setTicket(loan.ticket)
            .setSubmission(share.job.submission())
            .setTask(node.task)
            .setCertify(node.wanted)
            .setLenderTaskId(lenderTaskId(node))
            .setAgeMs(resumed ? 1 + host.nowMs() - lending.sinceMs : 0)
            .setLongestStepMs(Math.clamp(share.longestStepMs, 0, Integer.MAX_VALUE))
            .setDecisive(Hints.isDecisive(node))
            .setAttainedMicros(share.attainedMicros)
            .addAllSuspects(share.suspects.names())
            .setExhaustive(share.isExhaustive());
    node.holding.knowledge.passOn(lend);
    earlier.forEach(other -> lend.addEarlier(other.asTicket()));
    host.send(loan.thief, LoanMessage.newBuilder().setLend(lend));
  }

  /** Becomes the lender of a task that an earlier host lent. */
  void adopt(Node node, Snapshot.Entry entry) {
    long nowMs = host.nowMs();
    boolean known = node.holding.kept && node.lending != null;
    Lending lending = lendingOf(node);
    // A liar's figures must not put a backup off for long, and the holding's age may be one.
    long ageMs = Math.min(MAX_ADOPTED_AGE_MS, node.holding.ageMs(nowMs));
    long longestMs = Math.max(host.roots.patienceMs(node, lending), ageMs);
    // A task that goes from holder to holder keeps its date, or it might never get a backup.
    if (!known) {
      lending.sinceMs = nowMs - Math.clamp(entry.getAgeMs(), 0, longestMs);
      lending.lentMs = nowMs - Math.clamp(entry.getHeldMs(), 0, nowMs - lending.sinceMs);
    }
    node.become(State.LENT);
    host.count("loans_adopted");
    Loan loan = open(node, PeerId.from(entry.getHolder()));
    loan.adopted = true;
    if (entry.hasHint() && !node.wanted) {
      host.tree.hinted(node, loan.thief, entry.getHint());
      renew(List.of(loan));
    } else {
      press(loan);
    }
    // The renewal has given a suspect the ticket to hand over to.
    if (!loan.isParked() && isHopeless(loan)) {
      lose(loan);
    }
  }

  /** The node's certificate is now needed, so its thieves are asked for that. */
  void wanted(Node node) {
    if (node.lending != null && node.is(State.DONE)) {
      node.lending.restart(host.nowMs());
    }
    node.loans().forEach(this::press);
  }

  /** Tells a holding's thieves that its successor may give them orders from now on. */
  void resign(Holding holding) {
    renew(holding.loans.stream().filter(loan -> !loan.isParked()).toList(), true);
  }

  void closeAll(Node node, boolean release) {
    if (node.lending != null) {
      node.loans().forEach(loan -> close(loan, release));
    }
  }

  void unreachable(PeerId peer) {
    // One broken link is not a death: the thief gets one more renewal to answer.
    List<Loan> affected =
        loans.values().stream().filter(l -> l.thief.equals(peer) && !l.isParked()).toList();
    List<Loan> toAsk = new ArrayList<>();
    for (Loan loan : affected) {
      if (loan.unanswered >= MAX_UNANSWERED - 1) {
        lose(loan);
      } else {
        loan.unanswered = MAX_UNANSWERED - 1;
        toAsk.add(loan);
      }
    }
    renew(toAsk);
  }

  /** Runs after the tick's snapshots have gone to their homes. */
  void tick() {
    toRelease.forEach(this::release);
    toRelease.clear();
    host.backups.noteRunningSteps();
    boolean renewParked = ++ticks % PARKED_RENEWAL_TICKS == 0;
    long nowMs = host.nowMs();
    List<Loan> toRenew = new ArrayList<>();
    for (Loan loan : List.copyOf(loans.values())) {
      if (loan.isParked()) {
        if (renewParked && !host.isGone(loan.thief, loan.node.holding.job())) {
          toRenew.add(loan);
        }
      } else if (loan.unanswered++ >= MAX_UNANSWERED || isHopeless(loan)) {
        lose(loan);
      } else {
        toRenew.add(loan);
        host.backups.review(loan.node, nowMs);
        if (ticks % MERGE_TICKS == 0 && loan.equals(loan.node.loans().getLast())) {
          host.backups.mergeRivals(loan.node);
        }
      }
    }
    renew(toRenew);
    host.backups.takeSmallJobsHere();
  }

  /** Ends a loan whose result is believed. */
  void repaid(Loan loan, Fact fact) {
    Backups.suspectOutrun(loan);
    if (loans.containsKey(loan.ticket)) {
      close(loan, false);
      loan.node.holding.addFinished(loan.progress, host.nowMs());
    }
    toRelease.add(loan);
    host.tree.accept(loan.node, fact);
  }

  void lose(Loan loan) {
    if (!loans.containsKey(loan.ticket)) {
      return;
    }
    close(loan, false);
    lost.put(loan.ticket, loan);
    // An inherited loan that its thief had already finished or passed on is no loss.
    host.count(loan.adopted && !loan.confirmed ? "loans_stale" : "loans_lost");
    Node node = loan.node;
    if (node.loans().isEmpty()) {
      Progress recovery = Progress.newBuilder().setRecoveries(loan.confirmed ? 1 : 0).build();
      node.holding.addFinished(recovery, host.nowMs());
      retake(node, loan);
    }
  }

  void retake(Node node, Loan loan) {
    host.tree.reset(node, false);
    if (node.holding.kept) {
      host.roots.lost(node, loan);
    } else {
      host.recovery.afterLoss(node, loan);
    }
  }

  /** Asks at once, or gives up at once on a thief that is known to be gone. */
  private void press(Loan loan) {
    loan.unanswered = 0;
    if (host.isGone(loan.thief, loan.node.holding.job())) {
      lose(loan);
    } else {
      renew(List.of(loan));
    }
  }

  /** A task that a suspect only claims to hold is not left to it. */
  private boolean isHopeless(Loan loan) {
    return host.isGone(loan.thief, loan.node.holding.job())
        || (loan.adopted && loan.node.holding.share.suspects.include(loan.thief));
  }

  private Lending lendingOf(Node node) {
    if (node.lending == null) {
      node.lending = new Lending(host.nowMs());
    }
    return node.lending;
  }

  Loan open(Node node, PeerId thief) {
    Lending lending = lendingOf(node);
    if (lending.loans.size() == Lending.MAX_LOANS) {
      // The oldest is the nearest to its end if the step is just long.
      close(lending.loans.get(1), true);
    }
    Loan loan = new Loan(host.env.random().nextLong(), node, thief, host.nowMs());
    loan.backsUpAStep =
        !lending.loans.isEmpty() && lending.loans.getFirst().stage == LoanMessage.Stage.FIRST_STEP;
    loans.put(loan.ticket, loan);
    lending.loans.add(loan);
    node.holding.loans.add(loan);
    node.holding.dirty = true;
    Backups.withdraw(node);
    return loan;
  }

  void close(Loan loan, boolean release) {
    Node node = loan.node;
    loans.remove(loan.ticket);
    Objects.requireNonNull(node.lending).loans.remove(loan);
    node.holding.loans.remove(loan);
    Backups.withdraw(node);
    if (release) {
      release(loan);
      if (node.loans().isEmpty()) {
        node.holding.addFinished(loan.progress, node.holding.progressedMs);
      }
    }
  }

  private void release(Loan loan) {
    var release = LoanMessage.Release.newBuilder().addTickets(loan.ticket);
    host.send(loan.thief, LoanMessage.newBuilder().setRelease(release));
  }

  void renew(List<Loan> toRenew) {
    renew(toRenew, false);
  }

  private void renew(List<Loan> toRenew, boolean resigned) {
    Map<PeerId, LoanMessage.Renew.Builder> byThief = new LinkedHashMap<>();
    for (Loan loan : toRenew) {
      byThief
          .computeIfAbsent(loan.thief, _ -> LoanMessage.Renew.newBuilder())
          .addEntries(
              LoanMessage.Renew.Entry.newBuilder()
                  .setTicket(loan.ticket)
                  .setTaskId(loan.node.id.bytes())
                  .setCertify(loan.node.wanted)
                  .setAdrift(loan.node.holding.adrift)
                  .setResigned(resigned)
                  .setLenderTaskId(lenderTaskId(loan.node)));
    }
    byThief.forEach((thief, renew) -> host.send(thief, LoanMessage.newBuilder().setRenew(renew)));
  }

  private static ByteString lenderTaskId(Node node) {
    return node.holding.kept ? ByteString.EMPTY : node.holding.root.id.bytes();
  }

  @Nullable Loan findOpen(Identity thief, long ticket) {
    return find(loans, thief, ticket);
  }

  /** A lost loan would keep its whole holding in memory after the job has left this peer. */
  void forgetLost(Share share) {
    lost.values().removeIf(loan -> loan.node.holding.share == share);
  }

  @Nullable Loan findLost(Identity thief, long ticket) {
    return find(lost, thief, ticket);
  }

  private static @Nullable Loan find(Map<Long, Loan> among, Identity thief, long ticket) {
    Loan loan = among.get(ticket);
    return loan != null && loan.thief.equals(thief.peer()) ? loan : null;
  }
}
