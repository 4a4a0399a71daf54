package quarry.core.checks;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.JobQueue;
import quarry.core.cores.LoadedJobs;
import quarry.core.cores.Scheduler;
import quarry.core.facts.Certified;
import quarry.core.facts.Conviction;
import quarry.core.facts.Defences;
import quarry.core.facts.Facts;
import quarry.core.facts.LieProofs;
import quarry.core.facts.SignedNotes;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Invariant;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.mail.KeeperMail;
import quarry.core.mail.Outbox;
import quarry.core.members.Eligibility;
import quarry.core.members.Members;
import quarry.core.payloads.Payloads;
import quarry.core.stealing.WorkMatcher;
import quarry.model.Hash;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.Fact;
import quarry.wire.LieProof;
import quarry.wire.Specimen;
import quarry.wire.Vote;

/** Turns this peer's own answers into certified facts, a batch at a time. */
public final class Certifier {
  /** Where this peer stands with a job's specimens. */
  interface Screening {
    boolean admit(Job job);

    /** Whether this peer may sign that the item's fact is screened as its host asks. */
    boolean vouchesFor(Job job, CheckItem item);

    void votesIn(Job job);

    boolean isSpecimen(Job job, Hash basis);

    void tellOfRecalls(Job job, PeerId peer);
  }

  /** In one batch. */
  public static final int MAX_ITEMS = 256;

  private static final int MAX_DISPUTES = 8;

  /** A host runs no further ahead of its checks than this, for each slot. */
  private static final int AHEAD_BATCHES = 4;

  /** In a full grid, hosts have seconds of each other's checks queued. */
  private static final int AHEAD_BATCHES_IF_DIVIDED = 8;

  private static final long AHEAD_MICROS = 1_000_000;
  private static final int MAX_BATCHES = 12;

  public final KeeperMail mail;
  public final Outbox outbox;
  final Env env;
  final Eligibility standing;
  final VoteThreshold scrutiny;
  final Payloads payloads;
  final CheckerDraws decks;
  final GridReach reach;
  final NondeterminismReports discords;
  final ItemTimes itemTimes;
  final VerdictTimes verdictTimes = new VerdictTimes();
  final DissentingVotes dissents;
  final LieProofs lies;
  final Scheduler scheduler;
  final LoadedJobs library;
  final UncomparedRuns uncomparedRuns;
  private final FoldedItems foldedItems;
  private final Map<Long, VoteCollector> inquiries = new LinkedHashMap<>();
  private Consumer<Specimen> onProof = _ -> {};
  private Optional<Screening> screening = Optional.empty();
  private int disputes;

  public Certifier(
      Env env,
      Eligibility standing,
      Scheduler scheduler,
      LoadedJobs library,
      Payloads payloads,
      VoteThreshold scrutiny,
      LieProofs lies,
      Defences defences) {
    this.env = env;
    this.standing = standing;
    this.scheduler = scheduler;
    this.library = library;
    this.payloads = payloads;
    this.scrutiny = scrutiny;
    this.lies = lies;
    itemTimes = new ItemTimes(env.clock());
    mail = new KeeperMail(env.clock(), standing.members());
    reach = new GridReach(env, standing.members());
    outbox =
        new Outbox(
            env,
            standing.members(),
            mail,
            scheduler::attainedMicrosOf,
            reach::peak,
            defences.clerklessPeers());
    dissents =
        new DissentingVotes(
            env, outbox, basis -> inquiries.values().stream().anyMatch(it -> it.asksAbout(basis)));
    uncomparedRuns = new UncomparedRuns(env, mail, outbox);
    foldedItems = new FoldedItems(env, standing.members());
    decks = new CheckerDraws(env, standing.members());
    discords = new NondeterminismReports(env, mail);
    env.monitor().watchInvariants(this::checkInvariants, inquiries::size);
  }

  /** The listener hears of each lie that is proven here. */
  public void onProof(Consumer<Specimen> listener) {
    onProof = listener;
  }

  void screenBy(Screening screening) {
    this.screening = Optional.of(screening);
  }

  public FoldedItems foldedItems() {
    return foldedItems;
  }

  /** The peer's votes count for nothing until it knows of them. */
  void tellOfRecalls(Job job, PeerId peer) {
    screening.ifPresent(it -> it.tellOfRecalls(job, peer));
  }

  /** Whether this peer's votes would certify nothing in the job, until it has passed a specimen. */
  public boolean awaitsScreening(Job job) {
    return SignedNotes.areRequiredIn(job) && screening.filter(it -> !it.admit(job)).isPresent();
  }

  /** What this peer signs beside its answer to a verified item. */
  ByteString notesOn(Job job, CheckItem item) {
    screening.ifPresent(it -> it.votesIn(job));
    return SignedNotes.of(item).path(screening.filter(it -> it.vouchesFor(job, item)).isPresent());
  }

  public void tick() {
    reach.count();
  }

  /** Says who checks each job. */
  public void drawFrom(WorkMatcher matcher) {
    decks.drawFrom(matcher);
  }

  /** Questions that need no other vote are settled before this returns. */
  public void certify(Job job, List<PendingClaim> questions, boolean awaited) {
    decks.matcher().needsCheckers(job.owner());
    questions.forEach(pendingClaim -> itemTimes.ran(job, pendingClaim.item.getCpuMicros() / 1000));
    questions.forEach(
        pendingClaim -> pendingClaim.whenWithdrawn(() -> pursueDissent(job, pendingClaim)));
    start(
        job,
        questions,
        awaited ? VoteCollector.Purpose.AWAITED : VoteCollector.Purpose.ROUTINE,
        env.self());
  }

  /** The answer is no longer needed. It is still checked if it may be the only sign of a bug. */
  public void withdraw(Job job, PendingClaim claim, boolean isOvertaken) {
    if (isOvertaken || uncomparedRuns.has(claim)) {
      uncomparedRuns.tellKeepers(job, claim, isOvertaken);
      claim.seeThrough(env.clock());
    } else {
      claim.withdraw();
    }
  }

  /** Whether to start no more first runs until checks come back. */
  public boolean isFarAhead() {
    return isFarAheadFor(null);
  }

  /** A small job is not held up by the checks of large ones. */
  public boolean isFarAhead(JobQueue jobQueue) {
    return isSmall(jobQueue) ? isFull(jobQueue) : isFarAheadFor(jobQueue);
  }

  /** Whether the job's next batch must wait for earlier ones. */
  public boolean isFull(JobQueue jobQueue) {
    return isOver(isSmall(jobQueue) ? 2 * MAX_BATCHES : MAX_BATCHES, jobQueue);
  }

  public boolean isChecking(JobQueue jobQueue) {
    return inquiries.values().stream().anyMatch(inquiry -> inquiry.jobQueue == jobQueue);
  }

  /** Why one of the job's batches has waited far longer than it takes, or empty. */
  public String waitReason(JobQueue jobQueue) {
    for (VoteCollector inquiry : inquiries.values()) {
      long waitedMs = env.clock().nowMs() - inquiry.sinceMs;
      if (inquiry.jobQueue == jobQueue
          && inquiry.purpose != VoteCollector.Purpose.DISPUTE
          && waitedMs > Timings.EXPLAIN_MS + (inquiry.hasChecker() ? inquiry.micros / 1000 : 0)) {
        if (inquiry.isUnfetched()) {
          return "finished work waits for checkers that can fetch its data, and have room for it";
        }
        return inquiry.hasChecker()
            ? "finished work has waited %d s for its check".formatted(waitedMs / 1000)
            : "finished work needs checks by %d other %s, and too few have a core to give"
                .formatted(
                    Math.max(1, jobQueue.job().collusion()),
                    jobQueue.job().collusion() > 1 ? "members" : "member");
      }
    }
    return "";
  }

  public void receive(Identity from, CheckMessage message) {
    VoteCollector inquiry = inquiries.get(message.getInquiry());
    if (inquiry == null && message.hasStillWanted()) {
      WorkMessages.send(env, from.peer(), message.toBuilder().setWithdraw(true));
    } else if (inquiry != null) {
      inquiry.receive(from, message);
    } else if (reach.replied(from.peer(), message.getInquiry())) {
      List.copyOf(inquiries.values()).forEach(VoteCollector::advance);
    }
  }

  /** Someone has been shunned, which may end a dispute. */
  public void doubt() {
    dissents.dropSettled();
    inquiries.values().stream()
        .map(inquiry -> inquiry.jobQueue)
        .distinct()
        .map(JobQueue::job)
        .filter(this::hasConvictedMost)
        .forEach(job -> discords.report(job, CheckItem.getDefaultInstance(), List.of()));
    List.copyOf(inquiries.values()).forEach(VoteCollector::advance);
  }

  /** One side of a job with two answers may convict the other before any panel splits. */
  private boolean hasConvictedMost(Job job) {
    Members members = standing.members();
    List<Conviction> convictions = lies.convictions();
    return 2 * convictions.size() > members.size()
        && !reach.hasHalved()
        && job.reliesOn(env.self(), env.trust())
        && 2
                * convictions.stream()
                    .filter(it -> members.isAlive(it.liar().peer()))
                    .filter(it -> Facts.isOf(job, Conviction.parse(it.proof()).getBasis()))
                    .count()
            > members.size();
  }

  public void unreachable(PeerId peer) {
    List.copyOf(inquiries.values()).forEach(inquiry -> inquiry.unreachable(peer));
    foldedItems.unreachable(peer);
  }

  /**
   * Calls a panel on a verified vote that differs from what this peer found. {@code over} runs when
   * that has ended, or at once if none is called.
   */
  void dispute(
      Job job,
      CheckItem item,
      Fact found,
      Hash mask,
      Vote vote,
      boolean isSpecimen,
      Consumer<Unheard> over) {
    Identity accused = Facts.signerOf(vote);
    if (disputes < MAX_DISPUTES && !env.trust().shuns(accused.owner(), job.researcher())) {
      PendingClaim pendingClaim = PendingClaim.ofDispute(job, item, found, over);
      pendingClaim.isSpecimen = isSpecimen;
      pendingClaim.mayBeMadeUp =
          item.getCpuMicros() / 1000 > SelfTest.longestItemMs(itemTimes.longestMs(job));
      pendingClaim.provenAgainst = votesProvenAgainst(pendingClaim);
      pendingClaim.record(accused, mask, vote);
      start(job, List.of(pendingClaim), VoteCollector.Purpose.DISPUTE, accused);
    } else {
      over.accept(Unheard.OTHERS);
    }
  }

  private int votesProvenAgainst(PendingClaim claim) {
    return lies.convictions().stream()
        .filter(conviction -> conviction.taskId().equals(claim.taskId))
        .map(conviction -> Conviction.parse(conviction.proof()))
        .filter(proof -> Facts.hash(proof.getBasis()).equals(claim.basis))
        .filter(proof -> !proof.getAnswer().equals(claim.ownAnswer.bytes()))
        .mapToInt(LieProof::getPanelCount)
        .max()
        .orElse(0);
  }

  /**
   * Notes a verified vote that differs from this peer's own, in case the keepers want it judged.
   */
  void differed(Job job, CheckItem item, Fact found, Vote own, Hash mask, Vote vote) {
    // Each machine with the bug differs on a specimen, and the keepers test the voters on it
    // anyway.
    if (screening.filter(it -> it.isSpecimen(job, Hash.from(own.getBasis()))).isPresent()) {
      return;
    }
    LieProof votes =
        LieProof.newBuilder()
            .setBasis(Facts.basis(job, item))
            .setTaskId(found.getTaskId())
            .setAnswer(Facts.answer(found).bytes())
            .addPanel(own)
            .setLieMask(mask.bytes())
            .setLie(vote)
            .build();
    dissents.add(job, votes, item, over -> dispute(job, item, found, mask, vote, true, over));
  }

  /** Whether one of the votes differs from what this peer has found. If so, it calls a panel. */
  boolean contradicts(Job job, CheckItem item, Fact found, LieProof votes) {
    Hash answer = Facts.answer(found);
    Vote vote = votes.getLie();
    Hash mask = Hash.from(votes.getLieMask());
    if (mask.equals(Facts.mask(answer, Facts.signerOf(vote).peer()))) {
      if (votes.getPanelCount() == 0) {
        return false;
      }
      vote = votes.getPanel(0);
      mask = Facts.mask(Hash.from(votes.getAnswer()), Facts.signerOf(vote).peer());
    }
    var claim = Facts.Claim.of(found, Facts.hash(votes.getBasis()), env.self().peer());
    Vote own = Facts.sign(List.of(claim), List.of(notesOn(job, item)), env.signer()).getFirst();
    differed(job, item, found, own, mask, vote);
    dispute(job, item, found, mask, vote, true, _ -> {});
    return true;
  }

  /**
   * A backup often overtakes a task whose voters differ. That dissent may be the only sign of a bug
   * that has won elsewhere in the job, so a panel still judges it, and can fail no job.
   */
  private void pursueDissent(Job job, PendingClaim withdrawn) {
    withdrawn.against(withdrawn.ownAnswer).stream()
        .filter(ballot -> job.reliesOn(ballot.voter(), env.trust()))
        .findFirst()
        .ifPresent(other ->
            dispute(job, withdrawn.item, withdrawn.own, other.mask(), other.vote(), true, _ -> {}));
  }

  void convict(Job job, PendingClaim pendingClaim, Hash answer, List<Vote> votes) {
    for (PendingClaim.Ballot lie : pendingClaim.against(answer)) {
      LieProof proof =
          lies.expose(
              Facts.basis(job, pendingClaim.item),
              pendingClaim.taskId,
              answer,
              votes,
              lie.mask(),
              lie.vote());
      if (proof != null) {
        onProof.accept(
            Specimen.newBuilder()
                .setSubmission(job.submission())
                .setItem(pendingClaim.item)
                .setProof(proof)
                .build());
      }
    }
  }

  void carried(Job job, PendingClaim pendingClaim, Hash answer, List<Vote> votes) {
    Fact.Builder fact =
        pendingClaim.answer(answer).toBuilder()
            .addAllVotes(votes)
            .setContested(!pendingClaim.against(answer).isEmpty());
    if (SignedNotes.areRequiredIn(job)) {
      pendingClaim.notes.addTo(job, fact);
      if (!pendingClaim.notes.areSignedOn(job, fact.build())) {
        // Only in a dispute, whose accused may have signed any notes.
        pendingClaim.settle(null);
        return;
      }
    }
    foldedItems.keep(job, pendingClaim.basis, pendingClaim.item, pendingClaim.microsBelow);
    pendingClaim.settle(Certified.verify(job, fact.build(), env.trust().signatures()));
  }

  void closed(VoteCollector inquiry) {
    inquiries.remove(inquiry.id);
    env.monitor().count("checks_batches", 1);
    env.monitor().count("checks_batches_ms", env.clock().nowMs() - inquiry.sinceMs);
    tally(inquiry, -1);
    library.close(inquiry.jobQueue.job());
    scheduler.close(inquiry.jobQueue);
  }

  void start(Job job, List<PendingClaim> questions, VoteCollector.Purpose purpose, Identity party) {
    VoteCollector inquiry = new VoteCollector(this, scheduler.open(job), questions, purpose);
    // Checkers fetch the job's blobs from this peer.
    library.open(job, env.self().peer(), _ -> {});
    inquiries.put(inquiry.id, inquiry);
    tally(inquiry, 1);
    inquiry.start(List.of(env.self(), party));
  }

  private void tally(VoteCollector inquiry, int sign) {
    disputes += inquiry.purpose == VoteCollector.Purpose.DISPUTE ? sign : 0;
  }

  boolean isGridFull() {
    return scheduler.idleSlots() == 0;
  }

  private boolean isFarAheadFor(@Nullable JobQueue jobQueue) {
    return isOver(MAX_BATCHES, jobQueue)
        || (isOver(AHEAD_BATCHES, jobQueue)
            && (isOver(AHEAD_BATCHES_IF_DIVIDED, jobQueue) || !decks.matcher().isGridDivided())
            && inTheWayOf(jobQueue).mapToLong(inquiry -> inquiry.micros).sum()
                > AHEAD_MICROS * scheduler.slots().count());
  }

  private boolean isOver(int batchesPerSlot, @Nullable JobQueue jobQueue) {
    long most = (long) batchesPerSlot * Math.max(1, scheduler.slots().count());
    return inquiries.size() > most && inTheWayOf(jobQueue).count() > most;
  }

  /** A job that finds no checkers holds only itself back. */
  private Stream<VoteCollector> inTheWayOf(@Nullable JobQueue jobQueue) {
    return inquiries.values().stream()
        .filter(it -> it.purpose != VoteCollector.Purpose.DISPUTE)
        .filter(it -> it.jobQueue == jobQueue || !it.isStranded());
  }

  private boolean isSmall(JobQueue jobQueue) {
    return scheduler.slots().hasHeadStart(jobQueue.job().owner(), jobQueue.attainedMicros());
  }

  private void checkInvariants() {
    int open = 0;
    for (VoteCollector batch : inquiries.values()) {
      Invariant.holds(batch.isWaiting(), "each open batch has a timer");
      open += batch.purpose == VoteCollector.Purpose.DISPUTE ? 1 : 0;
    }
    Invariant.holds(open == disputes, "open disputes are counted");
  }
}
