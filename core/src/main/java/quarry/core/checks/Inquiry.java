package quarry.core.checks;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.Account;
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

  /** A checker that is alive gets so many times its patience, if this peer has no core to spare. */
  private static final int FULL_GRID_PATIENCE = 8;

  /** A shorter batch is cheap to check twice, and waiting for it would hold up small jobs. */
  private static final long COSTLY_MICROS = 1_000_000;

  private static final class Engagement {
    final List<Question> questions;
    final long lastMs;
    long dueMs;
    long heardMs;
    boolean excused;

    Engagement(List<Question> questions, long nowMs, long patienceMs) {
      this.questions = questions;
      dueMs = nowMs + patienceMs;
      heardMs = nowMs;
      lastMs = nowMs + FULL_GRID_PATIENCE * patienceMs;
    }
  }

  final long id;
  final Account account;
  final Purpose purpose;
  final long sinceMs;
  final long micros;
  private final Certifier certifier;
  private final Env env;
  private final Job job;
  private final List<Question> questions;
  private final Count count;
  private final Canvass canvass;

  /** Whether the other vote is only a {@link Witness}'s. */
  private final boolean witnessed;

  /** People who have voted, or are a party to the dispute. */
  private final Set<Person> heard = new HashSet<>();

  /** People who were engaged, refused or stayed silent. They are tried again when none is left. */
  private final Set<Person> tried = new HashSet<>();

  private final Map<PeerId, Engagement> engaged = new LinkedHashMap<>();
  private Clock.@Nullable Timer timer;
  private List<Identity> parties = List.of();
  private int engagements;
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
    canvass = new Canvass(env, certifier.deck);
    witnessed =
        purpose != Purpose.DISPUTE
            && questions.stream().noneMatch(question -> question.own.getOutcome().hasFailure())
            && certifier.scrutiny.settlesForWitness(job);
  }

  /** This peer signs first, and only then learns who will check it. */
  void start(List<Identity> parties) {
    this.parties = parties;
    parties.forEach(party -> heard.add(party.person()));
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

  void receive(Identity from, CheckMessage message) {
    switch (message.getKindCase()) {
      case WAIT_MS -> waits(from.peer(), Integer.toUnsignedLong(message.getWaitMs()));
      case OUTBID -> outbid(from);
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

  private boolean forget(PeerId peer) {
    Person asked = canvass.drop(peer);
    if (asked != null) {
      tried.add(asked);
    }
    boolean involved = engaged.remove(peer) != null || asked != null;
    if (involved) {
      certifier.deck.bench(peer);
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
    heard.add(from.person());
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
      } else {
        question.unproven++;
        certifier.deck.bench(from.peer());
      }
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
    question.addAnswer(answer, fact);
    question.record(from, mask, entry.getVote());
    if (!witnessed && question.item.getStepsCount() > 0) {
      certifier.payloads.heldBy(job, Facts.payloads(fact), from.peer());
    }
  }

  void advance() {
    int missing = decide(false);
    if (closeIfOver()) {
      return;
    }
    long nowMs = env.clock().nowMs();
    List.copyOf(engaged.keySet()).stream()
        .filter(peer -> !certifier.standing.members().isAlive(peer))
        .forEach(this::forget);
    for (Engagement engagement : engaged.values()) {
      // In a full grid a second checker would be no quicker, and both would most likely run.
      if (engagement.dueMs <= nowMs && micros >= COSTLY_MICROS && certifier.isGridFull()) {
        long heardByMs = engagement.heardMs + Timings.STILL_WANTED_MS + Timings.CHECK_SLACK_MS;
        engagement.dueMs =
            Math.min(Math.min(heardByMs, engagement.lastMs), nowMs + Timings.CHECK_SLACK_MS);
      }
      missing -= engagement.dueMs > nowMs ? 1 : 0;
    }
    missing -= engageSoonest(missing);
    if (missing <= 0 || nowMs >= canvass.dueMs()) {
      endCanvass();
    }
    while (missing > 0 && !canvass.isUnderWay()) {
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
      switch (count.of(question, nobodyLeft)) {
        case Count.Carried(Hash answer, List<Vote> votes) ->
            certifier.carried(job, question, answer, votes);
        case Count.Lacking(int votes) when !isMoot && !(nobodyLeft && purpose == Purpose.DISPUTE) ->
            missing = Math.max(missing, votes);
        case Count.Split(List<Discord.Side> sides) when !question.isSpecimen -> {
          certifier.discords.report(job, question, sides);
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

  private boolean startCanvass(int missing) {
    if (!count.counts(env.self())) {
      // Everyone would refuse, as fast as this peer could ask.
      return false;
    }
    Predicate<Identity> wanted =
        it -> !heard.contains(it.person()) && !tried.contains(it.person()) && count.counts(it);
    long openMicros = micros(open());
    // A witness signs at once, however busy it is, and a short check runs beside the slots.
    long worthMicros =
        purpose == Purpose.AWAITED ? Timings.CANVASS_MICROS : Timings.LONG_CHECK_MICROS;
    CheckMessage.Builder ask = CheckMessage.newBuilder().setInquiry(id);
    ask.getAskBuilder()
        .setMicros(openMicros)
        .setResearcher(job.owner().bytes())
        .setAttainedMicros(account.attainedMicros());
    return canvass.start(missing, wanted, witnessed || openMicros < worthMicros ? null : ask);
  }

  private void endCanvass() {
    canvass.end().forEach(silent -> tried.add(silent.person()));
  }

  /** A request or its verdict may have been lost, and asking again costs a checker nothing. */
  private void ranOut(long nowMs) {
    tried.clear();
    boolean waiting = !engaged.isEmpty();
    engaged.values().removeIf(engagement -> engagement.dueMs <= nowMs);
    if (!waiting) {
      decide(true);
    }
  }

  private int engageSoonest(int missing) {
    int taken = 0;
    while (taken < missing) {
      Canvass.Bid bid = canvass.take();
      if (bid == null) {
        break;
      }
      tried.add(bid.card().member().person());
      if (!engaged.containsKey(bid.card().member().peer())) {
        engage(bid);
        taken++;
      }
    }
    return taken;
  }

  private void engage(Canvass.Bid bid) {
    PeerId checker = bid.card().member().peer();
    long waitMs = bid.waitMs();
    List<Question> open = open();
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
    long patienceMs =
        (Timings.CHECK_SLACK_MS + 2 * expectedMs) * (1 + engagements++ / count.votesNeeded());
    engaged.put(checker, new Engagement(open, env.clock().nowMs(), patienceMs));
    CheckMessage.Builder message = CheckMessage.newBuilder().setInquiry(id);
    WorkMessages.send(
        env, checker, witnessed ? message.setShow(request) : message.setRequest(request));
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
      closed = true;
      if (timer != null) {
        timer.cancel();
      }
      endCanvass();
      engaged.forEach((peer, engagement) -> {
        WorkMessages.send(env, peer, CheckMessage.newBuilder().setInquiry(id).setWithdraw(true));
        if (engagement.dueMs <= env.clock().nowMs()) {
          certifier.deck.bench(peer);
        }
      });
      certifier.closed(this);
    }
    return closed;
  }

  private List<Question> open() {
    return questions.stream().filter(Question::isOpen).toList();
  }

  private static long micros(List<Question> questions) {
    return questions.stream().mapToLong(question -> question.item.getCpuMicros()).sum();
  }
}
