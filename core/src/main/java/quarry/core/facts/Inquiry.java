package quarry.core.facts;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.CheckMessage;
import quarry.wire.Fact;
import quarry.wire.Vote;

/**
 * Collects votes on one signed batch. It draws a few peers, asks how soon each could start, and
 * engages the soonest. It draws more when a checker is late or disagrees.
 */
final class Inquiry {
  /** Drawn beyond the number needed, so that a check rarely lands behind a long step. */
  private static final int SPARE_CANDIDATES = 2;

  /** Behind a check this long, another would wait for seconds while peers are idle. */
  private static final long LONG_MICROS = 2_000_000;

  private static final int SPARE_CANDIDATES_IF_LONG = 7;
  private static final long BID_WAIT_MS = 400;
  private static final long RETRY_MS = 1_000;

  /** So many checkers that run out of fuel mean that the fault is here. */
  private static final int MAX_UNPROVEN = 3;

  private record Bid(Identity bidder, long waitMs) {}

  private record Engagement(List<Question> questions, long dueMs) {}

  private final Certifier certifier;
  private final Env env;
  final long id;
  final Job job;
  final boolean dispute;
  private final List<Question> questions;
  private final long attainedMicros;
  private final int votesNeeded;

  /** Whether the other vote is only a {@link Witness}'s. */
  private final boolean witnessed;

  /** Owners who have voted, or are a party to the dispute. */
  private final Set<OwnerId> heard = new HashSet<>();

  /** Owners who were engaged, refused or stayed silent. They are tried again when none is left. */
  private final Set<OwnerId> tried = new HashSet<>();

  private final Map<PeerId, OwnerId> asked = new LinkedHashMap<>();
  private final List<Bid> bids = new ArrayList<>();
  private final Map<PeerId, Engagement> engaged = new LinkedHashMap<>();
  private Clock.@Nullable Timer timer;
  private long bidsDueMs;
  private int engagements;
  private boolean closed;

  Inquiry(
      Certifier certifier,
      Job job,
      long attainedMicros,
      List<Question> questions,
      @Nullable Identity accused) {
    this.attainedMicros = attainedMicros;
    this.certifier = certifier;
    this.job = job;
    this.questions = questions;
    env = certifier.env;
    id = env.random().nextLong();
    dispute = accused != null;
    votesNeeded = certifier.scrutiny.votesFor(job);
    witnessed =
        !dispute
            && questions.stream().noneMatch(question -> question.own.getOutcome().hasFailure())
            && certifier.scrutiny.settlesForWitness(job);
    heard.add(env.self().owner());
    if (accused != null) {
      heard.add(accused.owner());
    }
  }

  /** This peer signs first, and only then learns who will check it. */
  void start() {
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

  void receive(Identity from, CheckMessage message) {
    switch (message.getKindCase()) {
      case WAIT_MS -> {
        if (asked.remove(from.peer()) != null) {
          bids.add(new Bid(from, Integer.toUnsignedLong(message.getWaitMs())));
        }
      }
      case VERDICT -> count(from, message.getVerdict());
      default -> forget(from.peer());
    }
    advance();
  }

  void unreachable(PeerId peer) {
    if (forget(peer)) {
      advance();
    }
  }

  private boolean forget(PeerId peer) {
    OwnerId owner = asked.remove(peer);
    if (owner != null) {
      tried.add(owner);
    }
    boolean involved = engaged.remove(peer) != null || owner != null;
    if (involved) {
      certifier.pool.remove(peer);
    }
    return involved;
  }

  private void count(Identity from, CheckMessage.Verdict verdict) {
    Engagement engagement = engaged.remove(from.peer());
    if (engagement == null) {
      return;
    }
    List<Question> sent = engagement.questions();
    Malformed.unless(verdict.getEntriesCount() == sent.size(), "a verdict has the wrong length");
    heard.add(from.owner());
    for (int i = 0; i < sent.size(); i++) {
      Question question = sent.get(i);
      CheckMessage.Verdict.Entry entry = verdict.getEntries(i);
      question.checkMicros += Math.clamp(entry.getCpuMicros(), 0, Integer.MAX_VALUE);
      if (!entry.hasVote()) {
        question.unproven++;
        continue;
      }
      Fact fact = entry.hasDissent() ? entry.getDissent() : question.own;
      Hash answer = entry.hasDissent() ? Facts.answer(fact) : question.ownAnswer;
      Hash mask = Facts.mask(answer, from.peer());
      Hash basis = witnessed ? Facts.SEEN : question.basis;
      Facts.Claim claim = new Facts.Claim(question.taskId, basis, mask);
      Identity voter = Facts.voter(claim, entry.getVote(), env.trust().signatures());
      Malformed.unless(
          voter.equals(from)
              && fact.getTaskId().equals(question.own.getTaskId())
              && entry.getVote().getBasis().equals(basis.bytes())
              && !(witnessed && entry.hasDissent()),
          "a verdict is on something else");
      question.addAnswer(answer, fact);
      question.record(from, mask, entry.getVote());
    }
  }

  private void advance() {
    int missing = 0;
    for (Question question : questions) {
      missing = Math.max(missing, question.isOpen() ? settleOrCountMissing(question, false) : 0);
    }
    if (closeIfOver()) {
      return;
    }
    long nowMs = env.clock().nowMs();
    if (nowMs >= bidsDueMs) {
      List.copyOf(asked.keySet()).forEach(this::forget);
    }
    List.copyOf(engaged.keySet()).stream().filter(certifier::isGone).forEach(this::forget);
    for (Engagement engagement : engaged.values()) {
      missing -= engagement.dueMs() > nowMs ? 1 : 0;
    }
    bids.sort(Comparator.comparingLong(Bid::waitMs));
    while (missing > 0 && !bids.isEmpty() && (asked.isEmpty() || bids.getFirst().waitMs() == 0)) {
      engage(bids.removeFirst(), nowMs);
      missing--;
    }
    if (missing <= 0) {
      asked.clear();
      bids.clear();
    } else if (asked.isEmpty()) {
      canvass(missing, nowMs);
    }
    if (!closeIfOver()) {
      wakeLater(nowMs);
    }
  }

  /** Settles the question if its votes allow that; if not, says how many more it needs. */
  private int settleOrCountMissing(Question question, boolean nobodyLeft) {
    Predicate<Identity> counts = voter -> job.reliesOn(voter, env.trust());
    Hash leader = question.leader(counts);
    List<Vote> votes = question.support(leader, counts);
    // Each further dissenter calls for one more vote, so that liars who agree seldom make a panel.
    int dissenters =
        (int) question.against(leader).stream().filter(b -> counts.test(b.voter())).count();
    int panel =
        Math.min(
            Facts.MAX_VOTES,
            certifier.scrutiny.panelFor(job, certifier.gridSize()) + Math.max(0, dissenters - 1));
    int needed = question.isContested() ? panel : votesNeeded;
    // A grid too small for a panel or a witness still keeps the promise, which asks for f + 1.
    boolean bestPossible =
        nobodyLeft
            && votes.size() > job.collusion()
            && (votes.size() > 1 || certifier.isAlone())
            && votes.size() > question.against(leader).size();
    if (votes.size() >= needed || bestPossible) {
      for (Question.Ballot lie : question.against(leader)) {
        certifier.lies.expose(
            Facts.basis(job, question.item),
            question.taskId,
            leader,
            votes,
            lie.mask(),
            lie.vote());
      }
      question.settle(leader, votes);
    } else if (question.unproven >= MAX_UNPROVEN
        || (nobodyLeft && (dispute || question.unproven > 0))) {
      env.monitor().event("checks_unproven", "task " + question.taskId);
      question.giveUp();
    } else if (dispute && !counts.test(env.self())) {
      // Nobody checks for a shunned peer, and after a lift its old answer would convict it again.
      question.giveUp();
    }
    return question.isOpen() ? needed - votes.size() : 0;
  }

  private void canvass(int missing, long nowMs) {
    Set<OwnerId> excluded = new HashSet<>(heard);
    excluded.addAll(tried);
    // A witness signs at once, however busy it is, so it needs no bid.
    List<Member> witnesses = witnessed ? certifier.pool.draw(job, 1, excluded) : List.of();
    if (!witnesses.isEmpty()) {
      engage(new Bid(witnesses.getFirst().identity(), 0), nowMs);
      return;
    }
    int spare = isLong(open()) ? SPARE_CANDIDATES_IF_LONG : SPARE_CANDIDATES;
    var ask =
        CheckMessage.Ask.newBuilder()
            .setMicros(micros(open()))
            .setResearcher(job.owner().bytes())
            .setAttainedMicros(attainedMicros);
    for (Member member : certifier.pool.draw(job, missing + spare, excluded)) {
      if (!engaged.containsKey(member.peer())) {
        asked.put(member.peer(), member.owner());
        send(member.peer(), CheckMessage.newBuilder().setAsk(ask));
      }
    }
    bidsDueMs = nowMs + BID_WAIT_MS;
    if (asked.isEmpty()) {
      tried.clear();
      // A request or its verdict may have been lost, and asking again costs a checker nothing.
      boolean waiting = !engaged.isEmpty();
      engaged.values().removeIf(engagement -> engagement.dueMs() <= nowMs);
      for (Question question : questions) {
        if (!waiting && question.isOpen()) {
          settleOrCountMissing(question, true);
        }
      }
    }
  }

  private void engage(Bid bid, long nowMs) {
    List<Question> open = open();
    var request =
        CheckMessage.Request.newBuilder().setSubmission(job.submission()).setDispute(dispute);
    request.setAttainedMicros(attainedMicros);
    if (isLong(open)) {
      // Hosts that finish together get the same bids, and would all queue at one peer.
      request.setMaxWaitMs(bid.waitMs() == 0 ? 0 : bid.waitMs() + RETRY_MS);
    }
    for (Question question : open) {
      Question.Ballot own = question.ballotOf(env.self());
      request.addEntries(
          CheckMessage.Request.Entry.newBuilder()
              .setItem(question.item)
              .setMask(own.mask().bytes())
              .setVote(own.vote())
              .setAnswer(witnessed ? question.ownAnswer.bytes() : ByteString.EMPTY));
    }
    // Patience grows with each checker, in case it is this peer's estimate that is wrong.
    long expectedMs = Math.min(bid.waitMs(), 30_000) + micros(open) / 1000;
    long patienceMs = (RETRY_MS + 2 * expectedMs) * (1 + engagements++ / votesNeeded);
    engaged.put(bid.bidder().peer(), new Engagement(open, nowMs + patienceMs));
    tried.add(bid.bidder().owner());
    CheckMessage.Builder message = CheckMessage.newBuilder();
    send(bid.bidder().peer(), witnessed ? message.setShow(request) : message.setRequest(request));
  }

  private void wakeLater(long nowMs) {
    long delayMs = asked.isEmpty() ? RETRY_MS : bidsDueMs - nowMs;
    for (Engagement engagement : engaged.values()) {
      delayMs =
          engagement.dueMs() > nowMs ? Math.min(delayMs, engagement.dueMs() - nowMs) : delayMs;
    }
    if (timer != null) {
      timer.cancel();
    }
    timer = certifier.cores.after(delayMs, this::advance);
  }

  private boolean closeIfOver() {
    if (!closed && questions.stream().noneMatch(Question::isOpen)) {
      closed = true;
      if (timer != null) {
        timer.cancel();
      }
      engaged.keySet().forEach(peer -> send(peer, CheckMessage.newBuilder().setWithdraw(true)));
      certifier.closed(this);
    }
    return closed;
  }

  private List<Question> open() {
    return questions.stream().filter(Question::isOpen).toList();
  }

  private static boolean isLong(List<Question> questions) {
    return micros(questions) >= LONG_MICROS;
  }

  private static long micros(List<Question> questions) {
    return questions.stream().mapToLong(question -> question.item.getCpuMicros()).sum();
  }

  private void send(PeerId to, CheckMessage.Builder message) {
    Certifier.send(env, to, message.setInquiry(id));
  }
}
