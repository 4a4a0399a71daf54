package quarry.core.checks;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import quarry.core.cores.JobQueue;
import quarry.core.facts.Facts;
import quarry.core.facts.SignedNotes;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.JobPace;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.CheckMessage;
import quarry.wire.Discord;
import quarry.wire.Fact;
import quarry.wire.Progress;
import quarry.wire.Vote;

/** Collects votes on one signed batch. It engages more checkers when one is late or disagrees. */
final class VoteCollector {
  /** What kind of batch it is. */
  enum Purpose {
    /** Its host has other work to go on with. */
    ROUTINE,
    /** Something waits for it. */
    AWAITED,
    /** It calls a panel on another peer's vote, and its answer is not used. */
    DISPUTE
  }

  /** It starts within one event, and then always has a timer until it closes. */
  private sealed interface State {
    enum Untimed implements State {
      STARTING,
      CLOSED
    }

    record Waiting(Clock.Timer timer) implements State {}
  }

  /** After so many checkers beyond f have failed to fetch, the next ones are not asked at once. */
  private static final int QUICK_FETCHES = 3;

  /** A checker that is alive gets so many times its patience, if this peer has no core to spare. */
  private static final int FULL_GRID_PATIENCE = 8;

  /** After so many it looks among other unlisted peers, and does not first ask the whole list. */
  private static final int MANY_REFUSALS = 32;

  /** After so many it asks several at once. */
  private static final int FEW_REFUSALS = 8;

  private static final int MAX_ASKED_AT_ONCE = 48;

  private static final long TINY_JOB_BYTES = 64 << 10;

  /** So many more are asked for bids than are needed. */
  private static final int SPARE_CARDS = 3;

  private static final int SPARE_CARDS_IF_LONG = 7;

  private static final class Engagement {
    final CheckerDraw.Card card;
    final List<PendingClaim> questions;
    final long sinceMs;
    final long lastMs;
    final boolean isFirstRound;
    long dueMs;

    /** When it must next say that it is still at work. */
    long heardByMs;

    boolean excused;

    Engagement(
        CheckerDraw.Card card,
        List<PendingClaim> questions,
        long nowMs,
        long patienceMs,
        boolean isFirstRound) {
      this.card = card;
      this.isFirstRound = isFirstRound;
      this.questions = questions;
      dueMs = nowMs + patienceMs;
      sinceMs = nowMs;
      heardByMs = nowMs + Timings.STILL_WANTED_MS + Timings.CHECK_SLACK_MS;
      lastMs = nowMs + FULL_GRID_PATIENCE * Math.max(patienceMs, Timings.CHECK_SLACK_MS);
    }
  }

  final long id;
  final JobQueue jobQueue;
  final Purpose purpose;
  final long sinceMs;
  final long micros;
  private final Certifier certifier;
  private final Env env;
  private final Job job;
  private final List<PendingClaim> questions;
  private final VoteCount voteCount;

  private final CheckerSearch checkerSearch;
  private final VoterRounds voterRounds;

  /** Whether the other vote is only a {@link BatchAuditor}'s. */
  private final boolean witnessed;

  private final Map<PeerId, Engagement> engaged = new LinkedHashMap<>();

  /** The time by the clock of each checker that has found the items too old. */
  private final Map<Person, Long> laterClocks = new HashMap<>(0);

  private CheckerDraw checkerDraw;
  private State state = State.Untimed.STARTING;
  private List<Identity> parties = List.of();
  private long contestedMs = Long.MAX_VALUE;

  /** When its panel was found to be cut off. It waits from then, and a new one takes its place. */
  private long adjournedMs = Long.MAX_VALUE;

  private int engagements;
  private int refusals;

  /** How many verdicts have lacked a vote for want of data that this peer has. */
  private int unfetched;

  VoteCollector(
      Certifier certifier, JobQueue jobQueue, List<PendingClaim> questions, Purpose purpose) {
    this.certifier = certifier;
    this.jobQueue = jobQueue;
    this.questions = new ArrayList<>(questions);
    this.purpose = purpose;
    env = certifier.env;
    job = jobQueue.job();
    id = env.random().nextLong();
    sinceMs = env.clock().nowMs();
    micros = micros(questions);
    voteCount = new VoteCount(job, env.trust(), certifier.standing, certifier.scrutiny);
    checkerDraw = certifier.decks.ofGrid(job);
    voterRounds = new VoterRounds(env.clock());
    checkerSearch = new CheckerSearch(env, checkerDraw, voterRounds);
    witnessed =
        purpose != Purpose.DISPUTE
            && questions.stream()
                .noneMatch(it -> it.own.getOutcome().hasFailure() || it.isContested())
            && certifier.scrutiny.settlesForWitness(job);
  }

  /** This peer signs first, and only then learns who will check it. */
  void start(List<Identity> parties) {
    this.parties = parties;
    parties.forEach(party -> voterRounds.heard(party.person()));
    contestedMs = questions.stream().anyMatch(PendingClaim::isContested) ? sinceMs : contestedMs;
    PeerId self = env.self().peer();
    List<Facts.Claim> claims =
        questions.stream()
            .map(q -> new Facts.Claim(q.taskId, q.basis, Facts.mask(q.ownAnswer, self)))
            .toList();
    List<ByteString> notes = questions.stream().map(q -> certifier.notesOn(job, q.item)).toList();
    List<Vote> votes = Facts.sign(claims, notes, env.signer());
    for (int i = 0; i < claims.size(); i++) {
      questions.get(i).record(env.self(), claims.get(i).mask(), votes.get(i));
      questions.get(i).whenWithdrawn(this::closeIfOver);
    }
    advance();
  }

  boolean hasChecker() {
    return !engaged.isEmpty();
  }

  boolean asksAbout(Hash basis) {
    return open().stream().anyMatch(pendingClaim -> pendingClaim.basis.equals(basis));
  }

  boolean isStranded() {
    return env.clock().nowMs() - sinceMs > Timings.STRANDED_MS + 4 * micros / 1000;
  }

  boolean isUnfetched() {
    return unfetched > job.collusion();
  }

  void receive(Identity from, CheckMessage message) {
    voterRounds.replied(from.peer());
    checkerDraw.heard(from.peer(), message);
    switch (message.getKindCase()) {
      case WAIT_MS -> waits(from.peer(), Integer.toUnsignedLong(message.getWaitMs()));
      case OUTBID -> outbid(from);
      case TOO_OLD -> tooOld(from, message.getTooOld());
      case STILL_WANTED ->
          Optional.ofNullable(engaged.get(from.peer()))
              .ifPresent(it ->
                  it.heardByMs =
                      env.clock().nowMs() + pace().stillWantedMs() + Timings.CHECK_SLACK_MS);
      case VERDICT -> record(from, message.getVerdict());
      default -> forget(from.peer());
    }
    advance();
  }

  void unreachable(PeerId peer) {
    if (forget(peer)) {
      advance();
    }
  }

  /** A bid, or an engaged checker's word that it will be late. That buys it one check's time. */
  private void waits(PeerId from, long waitMs) {
    Engagement engagement = engaged.get(from);
    if (!checkerSearch.bid(from, waitMs) && engagement != null && !engagement.excused) {
      engagement.excused = true;
      engagement.dueMs += CheckPatience.excusedMs(micros, waitMs);
    }
  }

  private void outbid(Identity from) {
    Engagement engagement = engaged.remove(from.peer());
    if (engagement != null) {
      checkerDraw.outbid(engagement.card);
      certifier.decks.matcher().refusedBy(from.peer(), job.owner());
      engagements--;
    }
  }

  private void tooOld(Identity from, long wallMs) {
    if (engaged.remove(from.peer()) != null) {
      engagements--;
      if (witnessed) {
        // Or the batch would go back to it with each new date.
        checkerDraw.bench(from.peer());
      }
      if (purpose != Purpose.DISPUTE) {
        laterClocks.put(from.person(), wallMs);
      }
    }
  }

  /** This peer's clock is behind its checkers', or the batch has waited for days. */
  private void askAgainWithTheirDate() {
    List<PendingClaim> open = open();
    open.forEach(pendingClaim -> pendingClaim.redate(job, Collections.max(laterClocks.values())));
    certifier.start(job, open, purpose, env.self());
    close();
  }

  private boolean forget(PeerId peer) {
    Person asked = checkerSearch.drop(peer);
    if (asked != null) {
      voterRounds.tried(asked);
    }
    boolean wasEngaged = engaged.remove(peer) != null;
    engagements -= wasEngaged ? 1 : 0;
    boolean involved = wasEngaged || asked != null;
    if (involved) {
      checkerDraw.refused(peer);
      certifier.decks.matcher().refusedBy(peer, job.owner());
      refusals++;
      if (refusals >= MANY_REFUSALS) {
        certifier.standing.members().sampleFurther();
      }
    }
    return involved;
  }

  private void record(Identity from, CheckMessage.Verdict verdict) {
    Engagement engagement = engaged.remove(from.peer());
    if (engagement == null) {
      return;
    }
    List<PendingClaim> sent = engagement.questions;
    Malformed.unless(verdict.getEntriesCount() == sent.size(), "a verdict has the wrong length");
    if (witnessed) {
      checkerDraw.witnessed(from.peer(), sent.size());
    } else if (isTiny()) {
      certifier.verdictTimes.add(env.clock().nowMs() - engagement.sinceMs);
    }
    checkerDraw.checked(from.peer());
    boolean isWhole = true;
    Progress.Builder first = sent.getFirst().cost;
    first.setBytesMoved(first.getBytesMoved() + Math.clamp(verdict.getBytesFetched(), 0, 1L << 32));
    for (int i = 0; i < sent.size(); i++) {
      PendingClaim pendingClaim = sent.get(i);
      CheckMessage.Verdict.Entry entry = verdict.getEntries(i);
      pendingClaim.cost.setCheckCpuMicros(
          pendingClaim.cost.getCheckCpuMicros()
              + Math.clamp(entry.getCpuMicros(), 0, Integer.MAX_VALUE));
      if (entry.hasVote()) {
        record(from, pendingClaim, entry);
        continue;
      }
      checkerDraw.bench(from.peer());
      if (!entry.hasLacks()) {
        pendingClaim.unproven(from.person(), entry.getTrouble());
      } else if (pendingClaim.payloads.contains(entry.getLacks())
          && certifier.payloads.missingBytes(List.of(entry.getLacks())) > 0) {
        pendingClaim.unproven(from.person(), "its data is at no peer that answers");
      } else {
        isWhole = false;
      }
    }
    if (isWhole) {
      voterRounds.heard(from.person());
    } else if (++unfetched > job.collusion() + QUICK_FETCHES) {
      voterRounds.pause();
    }
  }

  private void record(Identity from, PendingClaim pendingClaim, CheckMessage.Verdict.Entry entry) {
    Fact fact = entry.hasDissent() ? entry.getDissent() : pendingClaim.own;
    Hash answer = entry.hasDissent() ? Facts.answer(fact) : pendingClaim.ownAnswer;
    Hash mask = Facts.mask(answer, from.peer());
    Hash basis = witnessed ? Facts.SEEN : pendingClaim.basis;
    Facts.Claim claim = new Facts.Claim(pendingClaim.taskId, basis, mask);
    Malformed.unless(
        Facts.voter(claim, entry.getVote(), env.trust().signatures()).equals(from)
            && fact.getTaskId().equals(pendingClaim.own.getTaskId())
            && entry.getVote().getBasis().equals(basis.bytes())
            && (!SignedNotes.areRequiredIn(job) || pendingClaim.notes.areIn(entry.getVote()))
            && !(witnessed && entry.hasDissent()),
        "a verdict is on something else");
    pendingClaim.record(from, mask, entry.getVote());
    pendingClaim.addAnswer(answer, fact);
    if (!answer.equals(pendingClaim.ownAnswer)) {
      contestedMs = Math.min(contestedMs, env.clock().nowMs());
      endCanvass();
      Vote own = pendingClaim.ballotOf(env.self()).vote();
      certifier.differed(job, pendingClaim.item, pendingClaim.own, own, mask, entry.getVote());
    }
    if (!witnessed && pendingClaim.item.getStepsCount() > 0) {
      certifier.payloads.heldBy(job, Facts.payloads(fact), from.peer());
    }
  }

  void advance() {
    if (closeIfOver()) {
      return;
    } else if (isAdjourned()) {
      awaitTheGrid();
      return;
    }
    int missing = decide(false);
    if (closeIfOver()) {
      return;
    } else if (laterClocks.size() > job.collusion()) {
      askAgainWithTheirDate();
      return;
    }

    long nowMs = env.clock().nowMs();
    List.copyOf(engaged.keySet()).stream()
        .filter(peer -> !certifier.standing.members().isAlive(peer))
        .forEach(this::forget);
    for (Engagement engagement : engaged.values()) {
      // In a full grid a second checker would be no quicker, and both would most likely run.
      // A second witness would sign at once, and let the job end before the first one's audit.
      if (engagement.dueMs <= nowMs
          && (certifier.isGridFull() || (witnessed && engagement.excused))) {
        engagement.dueMs =
            Math.min(
                Math.min(engagement.heardByMs, engagement.lastMs), nowMs + Timings.CHECK_SLACK_MS);
      }
      missing -= engagement.dueMs > nowMs ? 1 : 0;
    }
    if (isLate(nowMs + certifier.outbox.leadMs())) {
      open().stream()
          .max(Comparator.comparingLong(it -> it.item.getCpuMicros()))
          .ifPresent(longest -> certifier.uncomparedRuns.tellKeepers(job, longest, false));
    }
    missing -= engageSoonest(missing);
    if (missing <= 0 || nowMs >= checkerSearch.dueMs()) {
      endCanvass();
    }
    voterRounds.advance();
    // Everyone would refuse a peer that is shunned, which says nothing of who is left.
    boolean mayAsk = voteCount.counts(env.self()) && !voterRounds.isPaused();
    while (mayAsk && missing > 0 && !checkerSearch.isUnderWay() && chooseDeck()) {
      if (!startCanvass(missing)) {
        ranOut(nowMs);
        break;
      }
      missing -= engageSoonest(missing);
    }
    if (missing <= 0) {
      endCanvass();
    }
    if (!closeIfOver()) {
      wakeLater(nowMs);
    }
  }

  /** Whether a backup may win first. Its lender may be gone by then, and never say so. */
  private boolean isLate(long nowMs) {
    return purpose != Purpose.DISPUTE
        && job.collusion() > 0
        && engaged.values().stream()
            .anyMatch(it -> it.dueMs <= nowMs && (it.heardByMs <= nowMs || isStranded()));
  }

  /** A silence may be the first sign of a split. */
  private boolean isAdjourned() {
    if (adjournedMs == Long.MAX_VALUE && contestedMs != Long.MAX_VALUE) {
      voterRounds
          .lastSilence(GridReach.SILENCE_MS)
          .ifPresent(askedMs -> certifier.reach.hasReachedHalfSince(askedMs, job));
      if (certifier.reach.wasCutOffSince(contestedMs)) {
        adjournedMs = env.clock().nowMs();
        env.monitor().event("checks_panels_adjourned", "job " + job.id());
        endCanvass();
        // The batch's other items need no panel.
        List<PendingClaim> others = open().stream().filter(it -> !it.isContested()).toList();
        if (questions.removeAll(others)) {
          certifier.start(job, others, purpose, env.self());
        }
        withdrawRequests();
      }
    }
    return adjournedMs != Long.MAX_VALUE;
  }

  /** The votes so far are of those who were cut off too, so they neither convict nor certify. */
  private void awaitTheGrid() {
    if (isMoot()) {
      open().forEach(pendingClaim -> pendingClaim.settle(null));
    }
    if (closeIfOver()) {
      return;
    } else if (!certifier.reach.hasReachedHalfSince(adjournedMs, job)) {
      wakeLater(env.clock().nowMs());
      return;
    }
    for (PendingClaim pendingClaim : open()) {
      pendingClaim.dismissPanel();
      Identity other = pendingClaim.against(pendingClaim.ownAnswer).getFirst().voter();
      certifier.start(job, List.of(pendingClaim), purpose, other);
    }
    if (!closeIfOver()) {
      close();
    }
  }

  /** The accused is convicted already, or this peer is, and a lift must not let that recur. */
  private boolean isMoot() {
    return purpose == Purpose.DISPUTE && !parties.stream().allMatch(voteCount::counts);
  }

  /** Settles the questions whose votes allow it, and says how many more the others need. */
  private int decide(boolean nobodyLeft) {
    int missing = 0;
    for (PendingClaim pendingClaim : questions) {
      if (!pendingClaim.isOpen()) {
        continue;
      }
      switch (verdictOn(pendingClaim, nobodyLeft)) {
        case VoteCount.Carried(Hash answer, List<Vote> votes) -> {
          if (pendingClaim.against(answer).isEmpty() || isFairlyDrawn()) {
            certifier.convict(job, pendingClaim, answer, votes);
            pendingClaim.unheard = nobodyLeft ? unheard(pendingClaim) : Unheard.NOBODY;
            certifier.carried(job, pendingClaim, answer, votes);
          }
        }
        case VoteCount.Lacking(int votes)
            when !isMoot() && !(nobodyLeft && purpose == Purpose.DISPUTE) ->
            missing = Math.max(missing, votes);
        case VoteCount.Split(List<Discord.Side> sides) when !pendingClaim.isSpecimen -> {
          if (isFairlyDrawn()) {
            certifier.discords.report(job, pendingClaim.item, sides);
            pendingClaim.settle(null);
          }
        }
        default -> {
          env.monitor().event("checks_unproven", "task " + pendingClaim.taskId);
          pendingClaim.unheard = unheard(pendingClaim);
          pendingClaim.settle(null);
        }
      }
    }
    return missing;
  }

  /** A draw counts once a poll shows that it was not from the small side of a split. */
  private boolean isFairlyDrawn() {
    long askedMs = voterRounds.lastSilence(0).orElse(contestedMs);
    return certifier.reach.hasReachedHalfSince(Math.max(contestedMs, askedMs), job);
  }

  private Unheard unheard(PendingClaim pendingClaim) {
    if (purpose != Purpose.DISPUTE
        || isMoot()
        || pendingClaim.unproven() > job.collusion()
        || !hasUnheardOver(job.collusion(), _ -> true)) {
      return Unheard.NOBODY;
    }
    return voterRounds.isFirstRound()
            || hasUnheardOver(job.collusion(), it -> voterRounds.isSilent(it.peer()))
        ? Unheard.OTHERS
        : Unheard.REFUSERS;
  }

  private boolean hasUnheardOver(int count, Predicate<Member> among) {
    Predicate<Member> unheard =
        it -> !voterRounds.hasHeard(it.person()) && voteCount.counts(it.identity());
    Members members = certifier.standing.members();
    return members.sampleWith(job.runtime(), count + 1, unheard.and(among)).size() > count;
  }

  /**
   * Those who have refused may only be busy, so their absence fails nothing until it has lasted.
   */
  private VoteCount.Verdict verdictOn(PendingClaim pendingClaim, boolean nobodyLeft) {
    VoteCount.Verdict verdict = voteCount.of(pendingClaim, nobodyLeft);
    boolean isHasty =
        nobodyLeft
            && (verdict instanceof VoteCount.Split
                || (verdict instanceof VoteCount.Unproven
                    && pendingClaim.unproven() <= job.collusion()))
            && !voterRounds.isSpentFor(Timings.ABSENT_MS + 4 * micros / 1000)
            && hasUnheardOver(0, _ -> true);
    return isHasty ? voteCount.of(pendingClaim, false) : verdict;
  }

  private boolean isWanted(Identity checker) {
    return voterRounds.mayAsk(checker.person()) && voteCount.counts(checker);
  }

  /** Says false if the batch is to wait until one of the job's hosts has room. */
  private boolean chooseDeck() {
    CheckerDraw next;
    if (open().stream().anyMatch(PendingClaim::isContested)) {
      // A few liars may be most of a job's hosts, a pool, the idle, or those who are just back.
      next = new CheckerDraw(env, certifier.standing.members(), job.runtime());
    } else if (contestedMs != Long.MAX_VALUE) {
      next = checkerDraw;
    } else if (witnessed || engagements >= 2 * Math.max(1, job.collusion())) {
      // Anyone can pose as a host, so only two of them in turn may keep a vote waiting.
      next = certifier.decks.ofGrid(job);
    } else {
      boolean mayWait = isUnhurried() && env.clock().nowMs() < sinceMs + Timings.HOSTS_FIRST_MS;
      next = certifier.decks.forCheck(jobQueue, this::isWanted, mayWait);
    }
    if (next != null) {
      checkerDraw = next;
      checkerSearch.drawFrom(next);
    }
    return next != null;
  }

  /**
   * Whether bids would cost more traffic than the check, and a stranger more than a wait. An old
   * job can spare the wait for a short check, even if thieves here have nothing to do.
   */
  private boolean isUnhurried() {
    boolean isSpared =
        purpose == Purpose.AWAITED && pace().stretch() > 1 && micros < Timings.LONG_CHECK_MICROS;
    return (purpose == Purpose.ROUTINE || isSpared) && certifier.decks.matcher().isGridDivided();
  }

  private boolean startCanvass(int missing) {
    Predicate<Identity> wanted = this::isWanted;
    if (witnessed) {
      return checkerSearch.startWithWitness(wanted);
    } else if (open().stream().anyMatch(PendingClaim::isContested)) {
      if (voterRounds.isResting()) {
        return false;
      } else if (open().stream().noneMatch(it -> it.mayBeMadeUp)) {
        return checkerSearch.start(missing, 0, wanted, null);
      }
    }
    boolean isStranger = contestedMs == Long.MAX_VALUE && !checkerDraw.isOfHosts();
    if (isStranger && certifier.decks.areStrangersCostly() && refusals < FEW_REFUSALS) {
      // While bids came, the job's next batch would draw a second stranger.
      return checkerSearch.start(missing, 0, wanted, null);
    }
    long openMicros = micros(open());
    // A short check runs beside the slots.
    long worthMicros =
        purpose == Purpose.AWAITED ? Timings.CANVASS_MICROS : Timings.LONG_CHECK_MICROS;
    CheckMessage.Builder ask = CheckMessage.newBuilder().setInquiry(id);
    ask.getAskBuilder()
        .setMicros(openMicros)
        .setResearcher(job.owner().bytes())
        .setCollusion(job.collusion())
        .setAttainedMicros(jobQueue.attainedMicros())
        .addAllLongSteps(Items.longSteps(open().stream().map(it -> it.item)));
    if (refusals >= FEW_REFUSALS && isStranger) {
      // No more than have refused, so a quick liar's odds at most double.
      return checkerSearch.startWidely(missing, Math.min(refusals, MAX_ASKED_AT_ONCE), wanted, ask);
    }
    boolean isLong = openMicros >= Timings.LONG_CHECK_MICROS;
    int spare =
        isLong && !certifier.decks.matcher().isGridDivided() ? SPARE_CARDS_IF_LONG : SPARE_CARDS;
    boolean takesBids = openMicros >= worthMicros && !(isUnhurried() && checkerDraw.isOfHosts());
    return checkerSearch.start(missing, spare, wanted, takesBids ? ask : null);
  }

  private void endCanvass() {
    checkerSearch.end().forEach(silent -> voterRounds.tried(silent.person()));
  }

  /** Only those of the first round are waited for, or liars could take turns at being awaited. */
  private void ranOut(long nowMs) {
    voterRounds.ranOut();
    if (engaged.values().stream().noneMatch(it -> it.isFirstRound && it.dueMs > nowMs)) {
      decide(true);
      // The word of f or fewer may be false, and a new date voids the votes so far.
      if (!laterClocks.isEmpty() && voterRounds.ranOutFor(Timings.ABSENT_MS) && !closeIfOver()) {
        askAgainWithTheirDate();
      }
    }
  }

  private int engageSoonest(int missing) {
    int taken = 0;
    while (taken < missing) {
      CheckerSearch.Bid bid = checkerSearch.take();
      if (bid == null) {
        break;
      }
      voterRounds.tried(bid.card().member().person());
      Engagement earlier = engaged.get(bid.card().member().peer());
      // A request or its verdict may have been lost, and the same again costs a checker nothing.
      if (earlier == null || earlier.dueMs <= env.clock().nowMs()) {
        engage(bid, earlier == null ? open() : earlier.questions);
        taken++;
      }
    }
    return taken;
  }

  private void engage(CheckerSearch.Bid bid, List<PendingClaim> open) {
    PeerId checker = bid.card().member().peer();
    voterRounds.contacted(checker);
    certifier.tellOfRecalls(job, checker);
    long waitMs = bid.waitMs();
    var request =
        CheckMessage.Request.newBuilder()
            .setSpareMs(pace().spareMs())
            .setSubmission(job.submission())
            .setDispute(purpose == Purpose.DISPUTE)
            .setAttainedMicros(jobQueue.attainedMicros())
            .addAllStock(
                certifier.payloads.stock(open.stream().flatMap(q -> q.payloads.stream()).toList()));
    if (bid.isOffer() && micros(open) >= Timings.LONG_CHECK_MICROS) {
      // Hosts that finish together get the same bids, and would all queue at one peer.
      request.setMaxWaitMs(waitMs == 0 ? 0 : waitMs + Timings.CHECK_SLACK_MS);
    }
    for (PendingClaim pendingClaim : open) {
      PendingClaim.Ballot own = pendingClaim.ballotOf(env.self());
      request
          .addEntriesBuilder()
          .setItem(pendingClaim.item)
          .setMask(own.mask().bytes())
          .setVote(own.vote())
          .setAnswer(witnessed ? pendingClaim.ownAnswer.bytes() : ByteString.EMPTY);
    }
    // Patience grows with each checker, in case it is this peer's estimate that is wrong.
    long expectedMs = Math.min(waitMs, Timings.LONGEST_STEP_MS / 2) + micros(open) / 1000;
    long slackMs =
        engagements == 0 && isTiny() ? certifier.verdictTimes.slackMs() : Timings.CHECK_SLACK_MS;
    long patienceMs = (slackMs + 2 * expectedMs) * (1 + engagements++ / voteCount.votesNeeded());
    patienceMs += certifier.decks.matcher().sendsTo(checker, job);
    engaged.put(
        checker,
        new Engagement(
            bid.card(), open, env.clock().nowMs(), patienceMs, voterRounds.isFirstRound()));
    CheckMessage.Builder message = CheckMessage.newBuilder().setInquiry(id);
    WorkMessages.send(
        env, checker, witnessed ? message.setShow(request) : message.setRequest(request));
  }

  /** Whether a second checker would have little to run, and no data or large code to fetch. */
  private boolean isTiny() {
    return micros <= Timings.SMALL_BATCH_MICROS
        && jobQueue.attainedMicros() <= Timings.BATCH_MICROS
        && job.collusion() > 0
        && purpose != Purpose.DISPUTE
        && (env.workers().tenants().startMs() == 0
            || certifier.decks.matcher().warmFor(job.owner()).size() > job.collusion())
        && job.blobBytes() + job.inputBytes() <= TINY_JOB_BYTES
        && questions.stream().allMatch(pendingClaim -> pendingClaim.payloads.isEmpty());
  }

  /** An audit holds its job's end up, and a panel's silence may be the first sign of a split. */
  private JobPace pace() {
    return witnessed || purpose == Purpose.DISPUTE ? new JobPace(0) : jobQueue.pace();
  }

  private void wakeLater(long nowMs) {
    long delayMs = checkerSearch.isUnderWay() ? checkerSearch.dueMs() - nowMs : Timings.TICK_MS;
    for (Engagement engagement : engaged.values()) {
      delayMs = engagement.dueMs > nowMs ? Math.min(delayMs, engagement.dueMs - nowMs) : delayMs;
    }
    boolean onlyPolls =
        hasChecker()
            && !checkerSearch.isUnderWay()
            && (delayMs == Timings.TICK_MS || pace().ticks() > 1);
    Clock clock = env.clock();
    become(
        new State.Waiting(
            onlyPolls ? clock.atTick(this::advance) : clock.after(delayMs, this::advance)));
  }

  private void become(State next) {
    if (state instanceof State.Waiting(Clock.Timer timer)) {
      timer.cancel();
    }
    state = next;
  }

  boolean isWaiting() {
    return state instanceof State.Waiting;
  }

  private boolean closeIfOver() {
    if (state != State.Untimed.CLOSED && questions.stream().noneMatch(PendingClaim::isOpen)) {
      close();
    }
    return state == State.Untimed.CLOSED;
  }

  private void close() {
    become(State.Untimed.CLOSED);
    endCanvass();
    withdrawRequests();
    certifier.closed(this);
  }

  private void withdrawRequests() {
    engaged.forEach((peer, engagement) -> {
      WorkMessages.send(env, peer, CheckMessage.newBuilder().setInquiry(id).setWithdraw(true));
      long nowMs = env.clock().nowMs();
      if (nowMs >= Math.max(engagement.dueMs, engagement.sinceMs + Timings.CHECK_SLACK_MS)) {
        checkerDraw.bench(peer);
      } else if (nowMs >= engagement.dueMs) {
        // Only until gossip would tell of a frozen one, or draws would favour the quickest.
        checkerDraw.bench(peer, Timings.POOL_MS);
      }
    });
    engaged.clear();
  }

  private List<PendingClaim> open() {
    return questions.stream().filter(PendingClaim::isOpen).toList();
  }

  private static long micros(List<PendingClaim> questions) {
    return questions.stream().mapToLong(pendingClaim -> pendingClaim.item.getCpuMicros()).sum();
  }
}
