package quarry.core.work;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.loans.Leases;
import quarry.core.loans.Warrants;
import quarry.core.members.Eligibility;
import quarry.model.Hash;
import quarry.wire.LoanMessage;

/**
 * A holder's proof that its loan is needed: a second member has lent the task's ancestor to its
 * lender, and finds the task lent to few. The holder demands that now and then, and rests while it
 * is overdue. A job's root is warranted by the claims of two keepers. See journal/warrants.md.
 */
final class Warrant {
  /** Shorter loans would end before the answer came. */
  private static final long UNASKED_MS = 200;

  /** Two round trips over slow relays, and a second try. */
  private static final long ANSWER_MS = 800;

  private static final long RETRY_MS = 400;

  /** Between these, a warrant lasts for as long as the loan has, or a lease does. */
  private static final long MIN_LIFE_MS = 4_000;

  private static final long MAX_LIFE_MS = 64_000;

  /** The lender is waiting for a task that has not been started. */
  private static final long UNSTARTED_MS = 1_000;

  private static final long NEVER = Long.MAX_VALUE;

  /** One that has no answer yet. */
  private static final class Demand {
    final long nonce;
    final long sinceMs;
    final int maxTrailBytes;
    long lender;
    long sentMs = Long.MIN_VALUE;
    int attempts;

    Demand(long nonce, long sinceMs, int maxTrailBytes) {
      this.nonce = nonce;
      this.sinceMs = sinceMs;
      this.maxTrailBytes = maxTrailBytes;
    }
  }

  private final Holding holding;
  private final Env env;
  private final Eligibility standing;
  private final LenderRecords records;
  private final TrailAudit audit;
  private Clock.Timer timer = () -> {};
  private long dueMs;
  private @Nullable Demand demand;

  /** Since when it has been overdue. */
  private long lackingMs = NEVER;

  /** Of a loan from a member in doubt, which starts only with a warrant. */
  private @Nullable Runnable start;

  /** Such a loan is lent on only after an audit. */
  private boolean isDoubted;

  private boolean hasSpawned;
  private boolean wasShown;

  /** Who has defaulted on this loan, and on one above it by its lender's word. 0 for nobody. */
  private long defaulter;

  private long heardDefaulter;

  Warrant(Holding holding, LenderRecords records) {
    this.holding = holding;
    this.records = records;
    env = holding.share.jobContext.services().env();
    standing = holding.share.jobContext.services().standing();
    audit = new TrailAudit(holding, records);
    dueMs = env.clock().nowMs() + MIN_LIFE_MS;
  }

  boolean isLacking() {
    return lackingMs != NEVER;
  }

  /** Whether the task had better go back. */
  boolean isHopeless() {
    long patienceMs = start == null ? Timings.ORPHAN_TICKS * Timings.TICK_MS : UNSTARTED_MS;
    return lackingMs < env.clock().nowMs() - patienceMs && !audit.isRunning();
  }

  /** For a new loan. It starts at once, unless its lender is in doubt. */
  void whenFitToStart(Identity lender, Runnable action) {
    isDoubted = records.doubts(lender) && isNeeded();
    if (isDoubted) {
      env.monitor().count("loans_from_the_doubted", 1);
      start = action;
      holdUp();
    } else {
      timer = env.clock().after(UNASKED_MS, () -> drawFirstDemand(lender));
      action.run();
    }
  }

  /** The task has a graph, whose parts are about to go on offer. */
  void spawned() {
    if (isDoubted && isNeeded()) {
      isDoubted = false;
      audit.require();
      holdUp();
    } else if (holding.isJobRoot() && !hasSpawned) {
      dueMs = Math.min(dueMs, env.clock().nowMs() + UNASKED_MS);
    }
    hasSpawned = true;
  }

  /** Each tick, with the CPU time that the loan has had here and below. */
  void spent(long micros) {
    if (holding.node().isOpen() && isFromTheDoubted()) {
      audit.require();
    }
    if (isNeeded() && !isLacking() && demand == null && audit.isDue(micros)) {
      dueMs = env.clock().nowMs();
      review();
    }
  }

  /** Takes a lender's word on who has defaulted above it, so that all below are spared that lie. */
  void hear(long name) {
    if (name == heardDefaulter) {
      return;
    } else if (heardDefaulter != 0) {
      records.excused(heardDefaulter);
    }
    heardDefaulter = name;
    if (name != 0) {
      records.defaulted(name);
      excuse(true);
    }
    holding.root.setDefaulter(name != 0 ? name : defaulter);
  }

  /** After each tick, renewal and timer. */
  void review() {
    long nowMs = env.clock().nowMs();
    if (nowMs < dueMs || holding.isEnded() || audit.isRunning()) {
      return;
    }
    List<Leases.Claim> lenders =
        holding.claims.awaiting().stream()
            .filter(it -> !standing.distrusts(it.identity().owner()))
            .toList();
    if (isSelfEvident(lenders) || (demand == null && !isNeeded())) {
      demand = null;
      renew();
      restore();
    } else if (demand != null) {
      press(demand, lenders, nowMs);
    } else if (!lenders.isEmpty()) {
      demand = new Demand(env.random().nextLong(), nowMs, audit.wantedBytes());
      press(demand, lenders, nowMs);
    }
  }

  void shown(Identity lender, LoanMessage.Warrant warrant, Predicate<Identity> maySponsor) {
    Demand asked = demand;
    if (asked == null || !isSigned(warrant, asked.nonce, maySponsor)) {
      return;
    }
    demand = null;
    wasShown = true;
    records.answered(lender);
    if (asked.maxTrailBytes > 0 && isNeeded()) {
      renew();
      audit.start(warrant, finding -> audited(lender, finding));
    } else if (audit.wantedBytes() > 0 && isNeeded()) {
      review();
    } else {
      renew();
      restore();
    }
  }

  /** The loan needs no answer any more. Needless ones of the right length would all end so. */
  void abandon() {
    if (demand != null && !holding.isJobRoot()) {
      records.evaded(demand.lender);
    }
    demand = null;
  }

  void close() {
    timer.cancel();
    audit.cancel();
    if (start != null && demand != null) {
      records.prolong(demand.lender);
    }
  }

  /** A finished task takes no more cores, and one with a parent here is known to be true. */
  private boolean isNeeded() {
    return holding.node().outcome() == null && holding.node().parent() == null;
  }

  private boolean isFromTheDoubted() {
    return holding.claims.awaiting().stream()
        .limit(1)
        .anyMatch(it -> records.doubts(it.identity()));
  }

  /** Other keepers do not follow a second run of a root's first step. */
  private boolean isSelfEvident(List<Leases.Claim> lenders) {
    var persons = lenders.stream().map(it -> it.identity().person()).distinct().toList();
    return persons.contains(env.self().person())
        || (holding.isJobRoot()
            && (persons.size() > 1 || (start == null && !holding.node().isOpen())));
  }

  private void drawFirstDemand(Identity lender) {
    if (isNeeded() && !isSelfEvident(holding.claims.awaiting())) {
      long delayMs = records.drawDelayMs(lender);
      dueMs = env.clock().nowMs() + delayMs;
      timer = env.clock().after(delayMs, this::review);
    }
  }

  private void press(Demand open, List<Leases.Claim> lenders, long nowMs) {
    long transferMs = open.maxTrailBytes > 0 ? audit.transferMs() : 0;
    // The lender may need a whole lease to find that its sponsor has gone, and be adopted.
    long leaseMs =
        wasShown && open.maxTrailBytes == 0
            ? Math.min(open.sinceMs - holding.root.sinceMs(), leaseMs())
            : 0;
    boolean isOverdue = nowMs >= open.sinceMs + ANSWER_MS + transferMs + leaseMs;
    if (isOverdue && !isNeeded()) {
      abandon();
      renew();
      restore();
      return;
    } else if (nowMs >= open.sentMs + RETRY_MS + transferMs && !lenders.isEmpty()) {
      open.sentMs = nowMs;
      open.lender = LenderRecords.nameOf(lenders.getFirst().identity());
      var message = LoanMessage.Demand.newBuilder().setNonce(open.nonce).setAttempt(open.attempts);
      // Anyone can pose as a further lender, and would learn the nonce.
      for (Leases.Claim claim : open.attempts++ == 0 ? lenders.subList(0, 1) : lenders) {
        message.setTicket(claim.ticket()).setMaxTrailBytes(open.maxTrailBytes);
        WorkMessages.send(env, claim.lender(), LoanMessage.newBuilder().setDemand(message));
      }
    }
    if (nowMs < open.sinceMs + ANSWER_MS) {
      timer.cancel();
      timer = env.clock().after(RETRY_MS, this::review);
    } else if (isOverdue && start == null) {
      lapse(open.lender);
    }
  }

  /** A late answer to an earlier demand fails too, so this proves no lie. */
  private boolean isSigned(
      LoanMessage.Warrant warrant, long nonce, Predicate<Identity> maySponsor) {
    Hash topId = Hash.from(warrant.getTopId());
    Hash digest =
        Warrants.digest(holding.share.job, topId, holding.node().id(), env.self().peer(), nonce);
    Identity sponsor = Warrants.signerOf(digest, warrant, env.trust());
    return sponsor != null && maySponsor.test(sponsor);
  }

  private void audited(Identity lender, TrailAudit.Finding finding) {
    if (finding == TrailAudit.Finding.FALSE) {
      env.monitor().event("loans_false_trails", "lent by " + lender);
      standing.distrust(lender.owner());
    }
    if (finding == TrailAudit.Finding.FALSE || finding == TrailAudit.Finding.UNKNOWN) {
      lapse(LenderRecords.nameOf(lender));
    } else {
      restore();
    }
  }

  private void holdUp() {
    dueMs = env.clock().nowMs();
    lackingMs = Math.min(lackingMs, dueMs);
    review();
    holding.reviewRest();
  }

  private void lapse(long lender) {
    // An honest lender rests while it blames another. One that does so early is still marked.
    boolean blamesAnother = heardDefaulter != 0 && holding.claims.awaiting().isEmpty();
    if (blamesAnother && !isLacking()) {
      records.evaded(lender);
    }
    lackingMs = Math.min(lackingMs, env.clock().nowMs());
    if (defaulter == 0 && !blamesAnother) {
      env.monitor().count("loans_unwarranted", 1);
      defaulter = lender;
      records.defaulted(lender);
      holding.root.setDefaulter(lender);
    }
    holding.reviewRest();
  }

  /** {@code isUnproven} says that the lender only blames another. */
  private void excuse(boolean isUnproven) {
    if (defaulter != 0) {
      records.excused(defaulter);
      if (isUnproven) {
        records.evaded(defaulter);
      }
      defaulter = 0;
      holding.root.setDefaulter(heardDefaulter);
    }
  }

  private void restore() {
    if (isLacking()) {
      lackingMs = NEVER;
      excuse(false);
      holding.reviewRest();
    }
    Runnable action = start;
    start = null;
    if (action != null) {
      action.run();
    }
  }

  /** Ticks see to the next demand. */
  private void renew() {
    timer.cancel();
    long nowMs = env.clock().nowMs();
    dueMs =
        nowMs
            + Math.clamp(
                Math.max(nowMs - holding.root.sinceMs(), leaseMs()), MIN_LIFE_MS, MAX_LIFE_MS);
  }

  private long leaseMs() {
    return holding.share.jobContext.jobQueue().pace().ticks() * Timings.TICK_MS;
  }
}
