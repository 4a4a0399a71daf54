package quarry.core.checks;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.Account;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.CheckMessage;
import quarry.wire.Discord;
import quarry.wire.Fact;
import quarry.wire.Progress;
import quarry.wire.Vote;

/** Collects votes on one signed batch. It engages more checkers when one is late or disagrees. */
final class Inquiry {
  /** What kind of batch it is. */
  enum Purpose {
    /** Its host has other work to go on with. */
    ROUTINE,
    /** Something waits for it. */
    AWAITED,
    /** It calls a panel on another peer's vote, and its answer is not used. */
    DISPUTE
  }

  /** After so many checkers beyond f have failed to fetch, the next ones are not asked at once. */
  private static final int QUICK_FETCHES = 3;

  /** A checker that is alive gets so many times its patience, if this peer has no core to spare. */
  private static final int FULL_GRID_PATIENCE = 8;

  /** After so many it looks among other unlisted peers, and does not first ask the whole list. */
  private static final int MANY_REFUSALS = 32;

  private static final long TINY_JOB_BYTES = 64 << 10;

  /** A crew that has no room gains none by being asked faster, and each try may cost a link. */
  private static final int REFUSALS_PER_PAUSE = 3;

  private static final class Engagement {
    final List<Question> questions;
    final long sinceMs;
    final long lastMs;
    final boolean isFirstRound;
    long dueMs;
    long heardMs;
    boolean excused;

    Engagement(List<Question> questions, long nowMs, long patienceMs, boolean isFirstRound) {
      this.isFirstRound = isFirstRound;
      this.questions = questions;
      dueMs = nowMs + patienceMs;
      sinceMs = nowMs;
      heardMs = nowMs;
      lastMs = nowMs + FULL_GRID_PATIENCE * Math.max(patienceMs, Timings.CHECK_SLACK_MS);
    }
  }

  final long id;
  final Account account;
  final Purpose purpose;
  final long sinceMs;
  final long micros;
  final boolean isInCrew;
  private final Certifier certifier;
  private final Env env;
  private final Job job;
  private final List<Question> questions;
  private final Count count;

  private final Canvass canvass;
  private final Turnout turnout;

  /** Whether the other vote is only a {@link Witness}'s. */
  private final boolean witnessed;

  private final Map<PeerId, Engagement> engaged = new LinkedHashMap<>();

  /** The time by the clock of each checker that has found the items too old. */
  private final Map<Person, Long> laterClocks = new HashMap<>(0);

  private Deck deck;
  private Clock.@Nullable Timer timer;
  private List<Identity> parties = List.of();
  private int engagements;
  private int refusals;

  /** How many verdicts have lacked a vote for want of data that this peer has. */
  private int unfetched;

  private boolean closed;

  Inquiry(Certifier certifier, Account account, List<Question> questions, Purpose purpose) {
    this.certifier = certifier;
    this.account = account;
    this.questions = questions;
    this.purpose = purpose;
    env = certifier.env;
    job = account.job();
    id = env.random().nextLong();
    sinceMs = env.clock().nowMs();
    micros = micros(questions);
    count = new Count(job, env.trust(), certifier.standing, certifier.scrutiny);
    deck = certifier.decks.of(job);
    isInCrew = deck.isOfCrew();
    turnout = new Turnout(env.clock());
    canvass = new Canvass(env, deck, turnout);
    witnessed =
        purpose != Purpose.DISPUTE
            && questions.stream().noneMatch(question -> question.own.getOutcome().hasFailure())
            && certifier.scrutiny.settlesForWitness(job);
  }

  /** This peer signs first, and only then learns who will check it. */
  void start(List<Identity> parties) {
    this.parties = parties;
    for (Identity party : parties) {
      turnout.heard(party.person());
      turnout.contacted(party.peer());
      turnout.replied(party.peer());
    }
    PeerId self = env.self().peer();
    List<Facts.Claim> claims =
        questions.stream()
            .map(q -> new Facts.Claim(q.taskId, q.basis, Facts.mask(q.ownAnswer, self)))
            .toList();
    List<Vote> votes = Facts.sign(claims, env.signer());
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
    return open().stream().anyMatch(question -> question.basis.equals(basis));
  }

  boolean isStranded() {
    return env.clock().nowMs() - sinceMs > Timings.STRANDED_MS + 4 * micros / 1000;
  }

  boolean isUnfetched() {
    return unfetched > job.collusion();
  }

  void receive(Identity from, CheckMessage message) {
    turnout.replied(from.peer());
    switch (message.getKindCase()) {
      case WAIT_MS -> waits(from.peer(), Integer.toUnsignedLong(message.getWaitMs()));
      case OUTBID -> outbid(from);
      case TOO_OLD -> tooOld(from, message.getTooOld());
      case STILL_WANTED ->
          Optional.ofNullable(engaged.get(from.peer()))
              .ifPresent(it -> it.heardMs = env.clock().nowMs());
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
    if (!canvass.bid(from, waitMs) && engagement != null && !engagement.excused) {
      engagement.excused = true;
      engagement.dueMs += Math.min(waitMs, Timings.CHECK_SLACK_MS + micros / 1000);
    }
  }

  /** Its draw is spent, or it could pick among batches that it has seen. */
  private void outbid(Identity from) {
    if (engaged.remove(from.peer()) != null) {
      engagements--;
    }
  }

  private void tooOld(Identity from, long wallMs) {
    if (engaged.remove(from.peer()) != null) {
      engagements--;
      if (witnessed) {
        // Or the batch would go back to it with each new date.
        deck.bench(from.peer());
      }
      if (purpose != Purpose.DISPUTE) {
        laterClocks.put(from.person(), wallMs);
      }
    }
  }

  /** This peer's clock is behind its checkers', or the batch has waited for days. */
  private void askAgainWithTheirDate() {
    List<Question> open = open();
    open.forEach(question -> question.redate(job, Collections.max(laterClocks.values())));
    certifier.start(job, open, purpose, env.self());
    close();
  }

  private boolean forget(PeerId peer) {
    Person asked = canvass.drop(peer);
    if (asked != null) {
      turnout.tried(asked);
    }
    boolean wasEngaged = engaged.remove(peer) != null;
    engagements -= wasEngaged ? 1 : 0;
    boolean involved = wasEngaged || asked != null;
    if (involved) {
      deck.bench(peer);
      refusals++;
      if (deck.isOfCrew() && refusals % REFUSALS_PER_PAUSE == 0 && purpose == Purpose.ROUTINE) {
        turnout.pause();
      } else if (!deck.isOfCrew() && refusals >= MANY_REFUSALS) {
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
    List<Question> sent = engagement.questions;
    Malformed.unless(verdict.getEntriesCount() == sent.size(), "a verdict has the wrong length");
    if (witnessed) {
      deck.witnessed(from.peer(), sent.size());
    } else if (isTiny()) {
      certifier.verdictTimes.add(env.clock().nowMs() - engagement.sinceMs);
    }
    boolean isWhole = true;
    Progress.Builder first = sent.getFirst().cost;
    first.setBytesMoved(first.getBytesMoved() + Math.clamp(verdict.getBytesFetched(), 0, 1L << 32));
    for (int i = 0; i < sent.size(); i++) {
      Question question = sent.get(i);
      CheckMessage.Verdict.Entry entry = verdict.getEntries(i);
      question.cost.setCheckCpuMicros(
          question.cost.getCheckCpuMicros()
              + Math.clamp(entry.getCpuMicros(), 0, Integer.MAX_VALUE));
      if (entry.hasVote()) {
        record(from, question, entry);
        continue;
      }
      deck.bench(from.peer());
      if (!entry.hasLacks()) {
        question.unproven(from.person(), entry.getTrouble());
      } else if (question.payloads.contains(entry.getLacks())
          && certifier.payloads.missingBytes(List.of(entry.getLacks())) > 0) {
        question.unproven(from.person(), "its data is at no peer that answers");
      } else {
        isWhole = false;
      }
    }
    if (isWhole) {
      turnout.heard(from.person());
    } else if (++unfetched > job.collusion() + QUICK_FETCHES) {
      turnout.pause();
    }
  }

  private void record(Identity from, Question question, CheckMessage.Verdict.Entry entry) {
    Fact fact = entry.hasDissent() ? entry.getDissent() : question.own;
    Hash answer = entry.hasDissent() ? Facts.answer(fact) : question.ownAnswer;
    Hash mask = Facts.mask(answer, from.peer());
    Hash basis = witnessed ? Facts.SEEN : question.basis;
    Facts.Claim claim = new Facts.Claim(question.taskId, basis, mask);
    Malformed.unless(
        Facts.voter(claim, entry.getVote(), env.trust().signatures()).equals(from)
            && fact.getTaskId().equals(question.own.getTaskId())
            && entry.getVote().getBasis().equals(basis.bytes())
            && !(witnessed && entry.hasDissent()),
        "a verdict is on something else");
    question.record(from, mask, entry.getVote());
    question.addAnswer(answer, fact);
    if (!answer.equals(question.ownAnswer)) {
      turnout.dissented(peer -> engaged.containsKey(peer) || question.hasVoteOf(peer));
      Vote own = question.ballotOf(env.self()).vote();
      certifier.differed(job, question.item, question.own, own, mask, entry.getVote());
    }
    if (!witnessed && question.item.getStepsCount() > 0) {
      certifier.payloads.heldBy(job, Facts.payloads(fact), from.peer());
    }
  }

  void advance() {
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
        long heardByMs = engagement.heardMs + Timings.STILL_WANTED_MS + Timings.CHECK_SLACK_MS;
        engagement.dueMs =
            Math.min(Math.min(heardByMs, engagement.lastMs), nowMs + Timings.CHECK_SLACK_MS);
      }
      missing -= engagement.dueMs > nowMs ? 1 : 0;
    }
    if (purpose == Purpose.DISPUTE || open().stream().anyMatch(Question::isContested)) {
      // A few liars may be most of a crew, so a panel comes from the whole grid.
      deck = certifier.decks.of(job.runtime());
      canvass.drawFrom(deck);
    }
    missing -= engageSoonest(missing);
    if (missing <= 0 || nowMs >= canvass.dueMs()) {
      endCanvass();
    }
    turnout.advance();
    // Everyone would refuse a peer that is shunned, which says nothing of who is left.
    boolean mayAsk = count.counts(env.self()) && !turnout.isPaused();
    while (mayAsk && missing > 0 && !canvass.isUnderWay()) {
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

  /** Settles the questions whose votes allow it, and says how many more the others need. */
  private int decide(boolean nobodyLeft) {
    int missing = 0;
    for (Question question : questions) {
      // The accused is convicted already, or this peer is, and a lift must not let that recur.
      boolean isMoot = purpose == Purpose.DISPUTE && !parties.stream().allMatch(count::counts);
      if (!question.isOpen()) {
        continue;
      }
      switch (verdictOn(question, nobodyLeft)) {
        case Count.Carried(Hash answer, List<Vote> votes) -> {
          if (mayConvict(votes.size(), question.against(answer).size(), nobodyLeft)) {
            certifier.convict(job, question, answer, votes);
            certifier.carried(job, question, answer, votes);
          } else if (nobodyLeft || isMoot) {
            certifier.carried(job, question, answer, votes);
          } else {
            missing = Math.max(missing, 1);
          }
        }
        case Count.Lacking(int votes) when !isMoot && !(nobodyLeft && purpose == Purpose.DISPUTE) ->
            missing = Math.max(missing, votes);
        case Count.Split(List<Discord.Side> sides) when !question.isSpecimen -> {
          certifier.discords.report(job, question.item, sides);
          question.settle(null);
        }
        default -> {
          env.monitor().event("checks_unproven", "task " + question.taskId);
          question.settle(null);
        }
      }
    }
    return missing;
  }

  /**
   * Machines with one bug may be cut off together, and then a panel is no random draw. So it needs
   * one more reply for each peer that is silent, or else twice the votes. See
   * journal/small-sides.md.
   */
  private boolean mayConvict(int votes, int outvoted, boolean nobodyLeft) {
    int panel = Conviction.panelSize(job.collusion(), env.trust());
    return outvoted == 0
        || votes >= Math.min(Facts.MAX_VOTES, 2 * panel)
        || (!certifier.gridSize.hasHalved()
            && turnout.replyMargin() >= (nobodyLeft ? 1 : panel + outvoted));
  }

  /**
   * Those who have refused may only be busy, so their absence fails nothing until it has lasted.
   */
  private Count.Verdict verdictOn(Question question, boolean nobodyLeft) {
    Count.Verdict verdict = count.of(question, nobodyLeft);
    boolean isHasty =
        nobodyLeft
            && (verdict instanceof Count.Split
                || (verdict instanceof Count.Unproven && question.unproven() <= job.collusion()))
            && !turnout.ranOutFor(Timings.ABSENT_MS + 4 * micros / 1000)
            && !certifier
                .standing
                .members()
                .sampleWith(
                    job.runtime(),
                    1,
                    it -> !turnout.hasHeard(it.person()) && count.counts(it.identity()))
                .isEmpty();
    return isHasty ? count.of(question, false) : verdict;
  }

  private boolean startCanvass(int missing) {
    Predicate<Identity> wanted = it -> turnout.mayAsk(it.person()) && count.counts(it);
    if (witnessed) {
      return canvass.startWithWitness(wanted);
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
        .setAttainedMicros(account.attainedMicros());
    // Bids in a crew would cost more traffic than its checks. Its busy members refuse instead.
    boolean takesBids =
        openMicros >= worthMicros && !(purpose == Purpose.ROUTINE && deck.isOfCrew());
    return canvass.start(missing, wanted, takesBids ? ask : null);
  }

  private void endCanvass() {
    canvass.end().forEach(silent -> turnout.tried(silent.person()));
  }

  /** Only those of the first round are waited for, or liars could take turns at being awaited. */
  private void ranOut(long nowMs) {
    turnout.ranOut();
    if (engaged.values().stream().noneMatch(it -> it.isFirstRound && it.dueMs > nowMs)) {
      decide(true);
      // The word of f or fewer may be false, and a new date voids the votes so far.
      if (!laterClocks.isEmpty() && turnout.ranOutFor(Timings.ABSENT_MS) && !closeIfOver()) {
        askAgainWithTheirDate();
      }
    }
  }

  private int engageSoonest(int missing) {
    int taken = 0;
    while (taken < missing) {
      Canvass.Bid bid = canvass.take();
      if (bid == null) {
        break;
      }
      turnout.tried(bid.card().member().person());
      Engagement earlier = engaged.get(bid.card().member().peer());
      // A request or its verdict may have been lost, and the same again costs a checker nothing.
      if (earlier == null || earlier.dueMs <= env.clock().nowMs()) {
        engage(bid, earlier == null ? open() : earlier.questions);
        taken++;
      }
    }
    return taken;
  }

  private void engage(Canvass.Bid bid, List<Question> open) {
    PeerId checker = bid.card().member().peer();
    turnout.contacted(checker);
    long waitMs = bid.waitMs();
    var request =
        CheckMessage.Request.newBuilder()
            .setSubmission(job.submission())
            .setDispute(purpose == Purpose.DISPUTE)
            .setAttainedMicros(account.attainedMicros())
            .addAllStock(
                certifier.payloads.stock(open.stream().flatMap(q -> q.payloads.stream()).toList()));
    if (bid.isOffer() && micros(open) >= Timings.LONG_CHECK_MICROS) {
      // Hosts that finish together get the same bids, and would all queue at one peer.
      request.setMaxWaitMs(waitMs == 0 ? 0 : waitMs + Timings.CHECK_SLACK_MS);
    }
    for (Question question : open) {
      Question.Ballot own = question.ballotOf(env.self());
      request
          .addEntriesBuilder()
          .setItem(question.item)
          .setMask(own.mask().bytes())
          .setVote(own.vote())
          .setAnswer(witnessed ? question.ownAnswer.bytes() : ByteString.EMPTY);
    }
    // Patience grows with each checker, in case it is this peer's estimate that is wrong.
    long expectedMs = Math.min(waitMs, Timings.LONGEST_STEP_MS / 2) + micros(open) / 1000;
    long slackMs =
        engagements == 0 && isTiny() ? certifier.verdictTimes.slackMs() : Timings.CHECK_SLACK_MS;
    long patienceMs = (slackMs + 2 * expectedMs) * (1 + engagements++ / count.votesNeeded());
    engaged.put(
        checker, new Engagement(open, env.clock().nowMs(), patienceMs, turnout.isFirstRound()));
    CheckMessage.Builder message = CheckMessage.newBuilder().setInquiry(id);
    WorkMessages.send(
        env, checker, witnessed ? message.setShow(request) : message.setRequest(request));
  }

  /** Whether a second checker would have little to run, and no data or large code to fetch. */
  private boolean isTiny() {
    return micros <= Timings.SMALL_BATCH_MICROS
        && account.attainedMicros() <= Timings.BATCH_MICROS
        && job.collusion() > 0
        && purpose != Purpose.DISPUTE
        && job.blobBytes() + job.inputBytes() <= TINY_JOB_BYTES
        && questions.stream().allMatch(question -> question.payloads.isEmpty());
  }

  private void wakeLater(long nowMs) {
    long delayMs = canvass.isUnderWay() ? canvass.dueMs() - nowMs : Timings.TICK_MS;
    for (Engagement engagement : engaged.values()) {
      delayMs = engagement.dueMs > nowMs ? Math.min(delayMs, engagement.dueMs - nowMs) : delayMs;
    }
    if (timer != null) {
      timer.cancel();
    }
    timer = env.clock().after(delayMs, this::advance);
  }

  private boolean closeIfOver() {
    if (!closed && questions.stream().noneMatch(Question::isOpen)) {
      close();
    }
    return closed;
  }

  private void close() {
    closed = true;
    if (timer != null) {
      timer.cancel();
    }
    endCanvass();
    engaged.forEach((peer, engagement) -> {
      WorkMessages.send(env, peer, CheckMessage.newBuilder().setInquiry(id).setWithdraw(true));
      long nowMs = env.clock().nowMs();
      if (nowMs >= Math.max(engagement.dueMs, engagement.sinceMs + Timings.CHECK_SLACK_MS)) {
        deck.bench(peer);
      } else if (nowMs >= engagement.dueMs) {
        // Only until gossip would tell of a frozen one, or draws would favour the quickest.
        deck.bench(peer, Timings.POOL_MS);
      }
    });

    certifier.closed(this);
  }

  private List<Question> open() {
    return questions.stream().filter(Question::isOpen).toList();
  }

  private static long micros(List<Question> questions) {
    return questions.stream().mapToLong(question -> question.item.getCpuMicros()).sum();
  }
}
