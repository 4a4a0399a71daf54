package quarry.core.work;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.stealing.Demand;
import quarry.core.stealing.Finder;
import quarry.core.work.Borrowing.Lease;
import quarry.core.work.Node.State;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.LoanMessage;

/** Takes loans, and answers their lenders. */
final class Thief implements Holding.Destination {
  private static final int MAX_BORROWINGS = 20_000;
  private static final int MAX_LEASES = 64;
  private static final int MAX_UNSTARTED_PER_SLOT = 4;

  private static final long STUCK_MS = 500;

  private final Host host;
  private final Map<Hash, Borrowing> borrowings = new LinkedHashMap<>();
  private final Map<Long, Borrowing> byTicket = new HashMap<>();

  /** Loans whose code or homes have yet to answer. */
  private final Set<Node> arriving = new LinkedHashSet<>();

  private Predicate<PeerId> asked = _ -> false;
  private BiConsumer<Identity, Job> borrowed = (_, _) -> {};
  private Consumer<Demand> gather = _ -> {};

  Thief(Host host) {
    this.host = host;
  }

  void findThrough(Finder finder) {
    asked = finder::claimAsked;
    borrowed = finder::borrowed;
    gather = finder::gather;
  }

  boolean isIdle() {
    return borrowings.isEmpty();
  }

  List<Borrowing> all() {
    return List.copyOf(borrowings.values());
  }

  boolean holds(Hash taskId) {
    return borrowings.containsKey(taskId);
  }

  @Nullable Borrowing byTicket(long ticket) {
    return byTicket.get(ticket);
  }

  void add(Borrowing borrowing) {
    borrowings.put(borrowing.root().id, borrowing);
  }

  List<Node> roots() {
    return borrowings.values().stream().map(Borrowing::root).toList();
  }

  /** How many loans have not had their first step started. */
  int unstarted() {
    arriving.removeIf(
        root -> !(root.is(State.NEW) || root.is(State.RECOVERING) || root.is(State.READY)));
    return arriving.size();
  }

  boolean isAccepting() {
    return unstarted() < MAX_UNSTARTED_PER_SLOT * host.cores.slots()
        && borrowings.size() < MAX_BORROWINGS;
  }

  void receive(Identity from, LoanMessage message) {
    switch (message.getKindCase()) {
      case LEND -> borrow(from, message.getLend());
      case RENEW -> renewed(from, message.getRenew());
      case RELEASE -> message.getRelease().getTicketsList().forEach(this::released);
      default -> host.handover.takenOver(from.peer(), message.getTakeOver().getTicket());
    }
  }

  @Override
  public void finished(Holding holding) {
    Borrowing borrowing = borrowings.get(holding.root.id);
    if (borrowing != null) {
      borrowing.leases.values().forEach(lease -> sendResult(borrowing, lease));
      if (borrowing.leases.isEmpty() && holding.root.certificate != null) {
        host.upkeep.leaveNote(borrowing);
      }
    }
  }

  @Override
  public void failed(Holding holding, String trouble) {
    Borrowing borrowing = Objects.requireNonNull(borrowings.get(holding.root.id));
    giveBack(borrowing, LoanMessage.GiveBack.newBuilder().setTrouble(trouble));
    end(borrowing, true);
  }

  private void borrow(Identity lender, LoanMessage.Lend lend) {
    Job job = host.library.admit(lend.getSubmission());
    Hash lenderTaskId = optionalHash(lend.getLenderTaskId());
    Malformed.unless(lend.getEarlierCount() <= MAX_LEASES, "a loan backs up too many others");
    List<LoanMessage.Ticket> earlier = lend.getEarlierList();
    earlier.forEach(ticket -> PeerId.from(ticket.getHolder()));
    Knowledge passedOn = Knowledge.passedOn(lend);
    Borrowing held = job == null ? null : borrowings.get(job.taskId(lend.getTask()));
    if (held != null) {
      lease(held, lender.peer(), lend.getTicket(), lend.getCertify(), false, lenderTaskId);
      if (!earlier.isEmpty()) {
        host.recovery.merge(held.root(), earlier);
      }
      return;
    }
    // Without its member list a newcomer finds neither homes nor holders, and would start afresh.
    boolean blind = lend.getAgeMs() != 0 && !host.members.settled();
    // Nothing shows that a job needs a task, so a lender could otherwise keep every peer from it.
    boolean welcome = lender.peer().equals(host.self()) || asked.test(lender.peer());
    if (job == null || !welcome || blind || !isAccepting() || !host.env.trust().reliesOn(lender)) {
      var back = LoanMessage.GiveBack.newBuilder().setTicket(lend.getTicket());
      host.send(lender.peer(), LoanMessage.newBuilder().setGiveBack(back));
      return;
    }
    Share share = host.join(job);
    share.longestStepMs = Math.max(share.longestStepMs, Math.min(lend.getLongestStepMs(), 30_000));
    share.attainedMicros = Math.max(share.attainedMicros, lend.getAttainedMicros());
    share.suspects.addAll(lend.getSuspectsList());
    if (lend.getExhaustive()) {
      share.assumeExhaustive();
    }
    Holding holding = new Holding(share, this, lend.getTask(), false, host.nowMs());
    holding.inheritedMs = Math.clamp(lend.getAgeMs(), 0, Integer.MAX_VALUE);
    holding.knowledge = passedOn;
    holding.decisive = lend.getDecisive();
    Borrowing borrowing = new Borrowing(holding);
    Node root = holding.root;
    add(borrowing);
    arriving.add(root);
    root.wanted = lend.getCertify();
    lease(borrowing, lender.peer(), lend.getTicket(), false, false, lenderTaskId);
    borrowed.accept(lender, job);
    if (root.id.equals(job.rootId())) {
      gather.accept(new Demand(job, share.attainedMicros));
    }
    host.library.open(
        job,
        lender.peer(),
        ready -> {
          if (!root.is(State.NEW)) {
            return;
          }
          if (!ready) {
            failed(holding, "its code or inputs could not be fetched or stored");
          } else if (holding.inheritedMs > 0 || !earlier.isEmpty()) {
            host.recovery.resume(root, earlier);
          } else {
            host.tree.place(root);
          }
          if (host.cores.free() < unstarted()) {
            returnIfStuck(borrowing);
          }
        });
  }

  /** A loan that waits behind a long step is better off on another core. */
  private void returnIfStuck(Borrowing borrowing) {
    host.cores.after(
        STUCK_MS,
        () -> {
          Node root = borrowing.root();
          if (root.is(State.READY) && !root.pinned) {
            boolean resumed = borrowing.holding.inheritedMs > 0;
            giveBack(borrowing, LoanMessage.GiveBack.newBuilder().setDeposited(resumed));
            end(borrowing, false);
          }
        });
  }

  private void renewed(Identity lender, LoanMessage.Renew renew) {
    List<LoanMessage.Report.Entry> reports = new ArrayList<>();
    for (LoanMessage.Renew.Entry entry : renew.getEntriesList()) {
      if (entry.getResigned()) {
        resigned(entry.getTicket());
        continue;
      }
      Borrowing borrowing = borrowings.get(Hash.from(entry.getTaskId()));
      Hash lenderTaskId = optionalHash(entry.getLenderTaskId());
      if (borrowing != null) {
        lease(
            borrowing,
            lender.peer(),
            entry.getTicket(),
            entry.getCertify(),
            entry.getAdrift(),
            lenderTaskId);
      }
      reports.add(report(borrowing, entry.getTicket()));
    }
    if (!reports.isEmpty()) {
      answer(lender.peer(), reports);
    }
  }

  private void lease(
      Borrowing borrowing,
      PeerId lender,
      long ticket,
      boolean certify,
      boolean adrift,
      @Nullable Hash lenderTaskId) {
    Lease lease = borrowing.leases.get(ticket);
    if (lease == null) {
      if (borrowing.leases.size() >= MAX_LEASES || byTicket.containsKey(ticket)) {
        return;
      }
      lease = new Lease(lender, ticket);
      borrowing.leases.put(ticket, lease);
      byTicket.put(ticket, borrowing);
      borrowing.released = false;
      borrowing.lenderTaskId = lenderTaskId;
    }
    lease.silentTicks = 0;
    lease.adrift = adrift;
    host.upkeep.reviewDrift(borrowing);
    Node root = borrowing.root();
    if (certify) {
      lease.parked = false;
      host.proofs.want(root);
    }
    boolean hasResult = root.certificate != null || (root.is(State.DONE) && !certify);
    if (hasResult && Integer.bitCount(++lease.renewalsSinceResult) == 1) {
      sendResult(borrowing, lease);
    }
  }

  void sendResult(Borrowing borrowing, Lease lease) {
    Node root = borrowing.root();
    var result = LoanMessage.Result.newBuilder().setTicket(lease.ticket);
    if (root.certificate != null) {
      result.setCertified(root.certificate);
    } else if (!root.wanted && root.outcome != null) {
      result.setHint(root.outcome);
      lease.parked = true;
    } else if (root.outcome != null
        && borrowing.lenderTaskId != null
        && Hints.mayLead(root.outcome)) {
      result.setHint(root.outcome).setChecking(true);
    } else {
      return;
    }
    lease.silentTicks = 0;
    result.addAllSuspects(borrowing.holding.share.suspects.names());
    result.setProgress(borrowing.holding.progress(host.nowMs()));
    host.send(lease.lender, LoanMessage.newBuilder().setResult(result));
  }

  LoanMessage.Report.Entry report(@Nullable Borrowing borrowing, long ticket) {
    var entry = LoanMessage.Report.Entry.newBuilder().setTicket(ticket);
    if (borrowing != null) {
      entry.setStage(borrowing.stage()).setProgress(borrowing.holding.progress(host.nowMs()));
    }
    return entry.build();
  }

  void answer(PeerId lender, List<LoanMessage.Report.Entry> reports) {
    var report = LoanMessage.Report.newBuilder().addAllEntries(reports);
    host.send(lender, LoanMessage.newBuilder().setReport(report));
  }

  private void released(long ticket) {
    Borrowing borrowing = byTicket.get(ticket);
    if (borrowing != null) {
      removeLease(borrowing, ticket);
      borrowing.released = true;
      if (borrowing.leases.isEmpty()) {
        end(borrowing, true);
      }
    }
  }

  private void resigned(long ticket) {
    Borrowing borrowing = byTicket.get(ticket);
    if (borrowing != null) {
      Objects.requireNonNull(borrowing.leases.get(ticket)).resigned = true;
    }
  }

  void giveBack(Borrowing borrowing, LoanMessage.GiveBack.Builder back) {
    for (Lease lease : borrowing.leases.values()) {
      host.send(lease.lender, LoanMessage.newBuilder().setGiveBack(back.setTicket(lease.ticket)));
    }
  }

  void removeLease(Borrowing borrowing, long ticket) {
    borrowing.leases.remove(ticket);
    byTicket.remove(ticket);
  }

  /** {@code needless} says that nobody will carry on, so thieves and homes can forget it too. */
  void end(Borrowing borrowing, boolean needless) {
    Node root = borrowing.root();
    borrowings.remove(root.id);
    borrowing.leases.keySet().forEach(byTicket::remove);
    host.tree.drop(root, needless);
    if (needless && root.certificate != null && borrowing.holding.inheritedMs > 0) {
      host.recovery.announceEnd(root, root.certificate);
    }
    if (needless && borrowing.hasDeposited()) {
      eraseLater(root.id, root.id);
    }
    if (needless && borrowing.notedTaskId != null) {
      eraseLater(borrowing.notedTaskId, root.id);
    }
    host.leave(borrowing.holding.share);
    host.library.close(borrowing.holding.job());
  }

  /** The lender, or whoever has just taken over from it, may die before storing the result. */
  private void eraseLater(Hash taskId, Hash subjectId) {
    Runnable erase =
        () -> {
          if (!holds(subjectId)) {
            host.recovery.erase(taskId, subjectId);
          }
        };
    host.env.clock().after(Recovery.LATE_NEWS_MS, erase);
  }

  private static @Nullable Hash optionalHash(ByteString bytes) {
    return bytes.isEmpty() ? null : Hash.from(bytes);
  }
}
