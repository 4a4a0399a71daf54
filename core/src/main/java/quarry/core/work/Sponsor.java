package quarry.core.work;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.facts.Certified;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.ByteQuota;
import quarry.core.kernel.Env;
import quarry.core.kernel.Repeater;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.loans.Leases;
import quarry.core.loans.Lender;
import quarry.core.loans.Loan;
import quarry.core.loans.Warrants;
import quarry.core.members.Eligibility;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.JobRecord;
import quarry.wire.LoanMessage;
import quarry.wire.StepReport;

/**
 * This peer's part in others' {@link Warrant}s. A demand goes up the loans until it comes to
 * another member than the lender, who signs. The answer gathers its trail on the way down.
 */
final class Sponsor {
  /** A member's machines may lend to each other all the way down a job. */
  private static final int MAX_HOPS = 64;

  /** One member's allowance takes a quarter of a minute to push the others' out. */
  private static final int MAX_PASSED = 1 << 14;

  /** The largest trail has come by then. */
  private static final long PASSED_MS = 60_000;

  /** What one member can make this peer send in a second, with a signature at so many bytes. */
  private static final long MAX_BYTES_PER_OWNER = 4 << 20;

  private static final long SIGNATURE_BYTES = 4 << 10;

  /**
   * A demand that has gone up, as it came and as it went. The answer says only which one it is for.
   */
  private record Passed(LoanMessage.Demand below, long ticketAbove, long sinceMs) {}

  private final Env env;
  private final Lender lender;
  private final Holdings holdings;
  private final Eligibility standing;
  private final Supplier<KeeperRecords> keepers;
  private final ByteQuota quota;
  private final Lru<Long, Passed> passed = new Lru<>(MAX_PASSED);
  private final Repeater sweeps;
  private long lastNumber;

  Sponsor(
      Env env,
      Lender lender,
      Holdings holdings,
      Eligibility standing,
      Supplier<KeeperRecords> keepers) {
    this.standing = standing;
    this.keepers = keepers;
    this.env = env;
    this.lender = lender;
    this.holdings = holdings;
    quota = new ByteQuota(env.clock(), MAX_BYTES_PER_OWNER, Timings.TICK_MS);
    sweeps =
        new Repeater(
            env.clock(),
            () -> PASSED_MS,
            () -> !passed.isEmpty(),
            () -> passed.values().removeIf(it -> env.clock().nowMs() - it.sinceMs() >= PASSED_MS));
  }

  void demanded(Identity from, LoanMessage.Demand demand) {
    Malformed.unless(
        Integer.toUnsignedLong(demand.getHops()) <= MAX_HOPS, "a demand has come too far");
    Loan loan = lender.loanOf(demand.getTicket());
    if (loan == null
        || !loan.holder().equals(from.peer())
        || loan.task().terms().getResting()
        || (demand.getHops() > 0 && !loan.task().mayBeLentOn())
        || quota.isSpent(from.owner())) {
      return;
    }
    var next = demand.toBuilder();
    boolean isLender = demand.getHops() == 0;
    if (isLender) {
      next.setTaskId(loan.task().taskId().bytes()).setHolder(from.peer().bytes());
    }
    if (!isLender && !from.person().equals(env.self().person())) {
      countersign(from, loan, next.build(), null);
    } else if (loan.task() instanceof KeptRoot root) {
      countersign(from, loan, next.build(), keepers.get().recordOf(root.job().id()));
    } else {
      quota.charge(from.owner(), SIGNATURE_BYTES);
      passUp(loan, next.build());
    }
  }

  void answered(Identity from, LoanMessage.Warrant warrant) {
    Holding holding = holdings.byTicket(warrant.getTicket());
    if (holding == null || holding.claims.isAnothers(warrant.getTicket(), from.peer())) {
      return;
    } else if (warrant.getNumber() == 0) {
      holding.warrant.shown(
          from, warrant, sponsor -> isSecondWord(sponsor, from, holding, warrant));
    } else if (!quota.isSpent(from.owner())) {
      Passed demand = passed.get(warrant.getNumber());
      if (demand != null && demand.ticketAbove() == warrant.getTicket()) {
        passed.remove(warrant.getNumber());
        passDown(from, holding, demand.below(), warrant);
      }
    }
  }

  /** A job goes on under its last keepers, though they may have nobody to sign for them. */
  private boolean isSecondWord(
      Identity sponsor, Identity lender, Holding holding, LoanMessage.Warrant warrant) {
    if (!warrant.hasRecord()) {
      return !holding.isJobRoot() && !sponsor.person().equals(lender.person());
    }
    Job job = holding.share.job;
    List<PeerId> seated = keepers.get().keepersIn(warrant.getRecord(), job.id());
    long others =
        seated.stream()
            .filter(it ->
                !it.equals(sponsor.peer())
                    && standing.members().isAlive(it)
                    && !standing.isGone(job, it))
            .count();
    return seated.contains(sponsor.peer()) && others <= (seated.size() - 1) / 3;
  }

  private void passUp(Loan loan, LoanMessage.Demand demand) {
    JobShare share = holdings.shareOf(loan.task().job());
    List<Leases.Claim> sponsors = new ArrayList<>();
    Node lent = share == null ? null : share.graph.find(loan.task().taskId());
    if (share == null || lent == null) {
      return;
    }
    // The task may be held here too, but its own lender will seldom sign for a copy.
    Stream.concat(Stream.iterate(lent.parent(), Objects::nonNull, Node::parent), Stream.of(lent))
        .filter(Node::isRoot)
        .map(it -> share.holdings.get(it.id()))
        .filter(Objects::nonNull)
        .forEach(it -> sponsors.addAll(it.claims.awaiting()));
    // A keeper of this member's own is the last resort.
    sponsors.sort(Comparator.comparing(it -> it.identity().person().equals(env.self().person())));
    if (!sponsors.isEmpty() && demand.getHops() < MAX_HOPS) {
      Leases.Claim sponsor = sponsors.get(Math.floorMod(demand.getAttempt(), sponsors.size()));
      passed.put(++lastNumber, new Passed(demand, sponsor.ticket(), env.clock().nowMs()));
      sweeps.keepGoing();
      var next =
          demand.toBuilder()
              .setTicket(sponsor.ticket())
              .setNumber(lastNumber)
              .setHops(demand.getHops() + 1);
      WorkMessages.send(env, sponsor.lender(), LoanMessage.newBuilder().setDemand(next));
    }
  }

  private void countersign(
      Identity from, Loan loan, LoanMessage.Demand demand, @Nullable JobRecord record) {
    Hash taskId = Hash.from(demand.getTaskId());
    PeerId holder = PeerId.from(demand.getHolder());
    Hash topId = loan.task().taskId();
    // Only a holder that has kept a step at a hand-over may have lent its own task whole.
    if ((taskId.equals(topId) && record == null && !loan.isAdopted())
        || !loan.admitsSubloan(taskId, holder, env.clock().nowMs())) {
      env.monitor().count("loans_copies_refused", 1);
      return;
    }
    env.monitor().count("loans_warrants_signed", 1);
    Hash digest = digestOf(loan.task().job(), topId, demand);
    var warrant =
        LoanMessage.Warrant.newBuilder()
            .setTicket(demand.getTicket())
            .setNumber(demand.getNumber())
            .setTopId(topId.bytes())
            .setSignature(env.signer().sign(digest));
    if (record != null) {
      warrant.setRecord(record);
    }
    quota.charge(from.owner(), SIGNATURE_BYTES + warrant.getRecord().getSerializedSize());
    WorkMessages.send(env, from.peer(), LoanMessage.newBuilder().setWarrant(warrant));
  }

  private void passDown(
      Identity from, Holding top, LoanMessage.Demand demand, LoanMessage.Warrant warrant) {
    Loan loan = lender.loanOf(demand.getTicket());
    Node node = loan == null ? null : top.share.graph.find(loan.task().taskId());
    // Another member gives only its signature. Its word must not put this peer in the wrong.
    boolean isOwn = from.person().equals(env.self().person());
    if (loan == null || node == null || !(isOwn || isSignedFor(top, demand, warrant))) {
      return;
    }
    var next =
        isOwn
            ? warrant.toBuilder()
            : LoanMessage.Warrant.newBuilder()
                .setTopId(top.node().id().bytes())
                .setSignature(warrant.getSignature());
    next.setTicket(demand.getTicket()).setNumber(demand.getNumber());
    if (demand.getMaxTrailBytes() > 0) {
      List<LoanMessage.Link> trail = trail(top.node(), node);
      if (trail == null) {
        return;
      }
      long bytes =
          Stream.concat(next.getTrailList().stream(), trail.stream())
              .mapToLong(LoanMessage.Link::getSerializedSize)
              .sum();
      if (next.getOmittedBytes() > 0
          || bytes > Math.min(demand.getMaxTrailBytes(), TrailAudit.MAX_BYTES)) {
        next.clearTrail().setOmittedBytes(next.getOmittedBytes() + bytes);
      } else {
        next.addAllTrail(trail);
      }
    }
    LoanMessage.Warrant built = next.build();
    quota.charge(from.owner(), built.getSerializedSize());
    WorkMessages.send(env, loan.holder(), LoanMessage.newBuilder().setWarrant(built));
  }

  private boolean isSignedFor(Holding top, LoanMessage.Demand demand, LoanMessage.Warrant warrant) {
    Hash digest = digestOf(top.share.job, top.node().id(), demand);
    return Warrants.signerOf(digest, warrant, env.trust()) != null;
  }

  private static Hash digestOf(Job job, Hash topId, LoanMessage.Demand demand) {
    return Warrants.digest(
        job,
        topId,
        Hash.from(demand.getTaskId()),
        PeerId.from(demand.getHolder()),
        demand.getNonce());
  }

  /** Null if the node is no longer below the top, or a graph between them is only a hint. */
  private static @Nullable List<LoanMessage.Link> trail(Node top, Node node) {
    List<LoanMessage.Link> links = new ArrayList<>();
    for (Node child = node; child != top; ) {
      Node parent = child.parent();
      if (parent == null) {
        return null;
      }
      var link = LoanMessage.Link.newBuilder().setTask(parent.task());
      StepReport step = parent.spawn() instanceof OwnEvidence own ? own.spawningStep() : null;
      if (step != null) {
        link.setStep(step);
      } else if (parent.spawn() instanceof Certified certified) {
        link.setCertified(certified.fact().toBuilder().clearSources());
      } else {
        return null;
      }
      links.add(link.build());
      child = parent;
    }
    return links.reversed();
  }
}
