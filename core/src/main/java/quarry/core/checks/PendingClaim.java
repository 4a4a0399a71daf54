package quarry.core.checks;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.facts.Facts;
import quarry.core.facts.OwnEvidence;
import quarry.core.facts.SignedNotes;
import quarry.core.identity.Identity;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Reasons;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.wire.CheckItem;
import quarry.wire.Discord;
import quarry.wire.Fact;
import quarry.wire.Payload;
import quarry.wire.Progress;
import quarry.wire.Vote;

/** One answer of this peer's that needs other people's votes, and the votes so far. */
public final class PendingClaim {
  /** Hears the end of a question, unless it is withdrawn first. */
  public interface Listener {
    /**
     * The question is closed.
     *
     * @param certified what enough people found, which need not be this peer's answer; null if the
     *     checkers could reach no answer
     * @param cost what the checks took
     */
    void settled(@Nullable Certified certified, Progress.Builder cost);
  }

  /**
   * A verified vote. Its answer is known only by the mask, which any answer can be tried against.
   */
  record Ballot(Identity voter, Hash mask, Vote vote) {
    boolean isFor(Hash answer) {
      return mask.equals(Facts.mask(answer, voter.peer()));
    }
  }

  /** Enough for a first checker to be late, and a second to wait for a core and run. */
  private static final int SEEN_THROUGH_RUNS = 8;

  CheckItem item;
  final Fact own;
  final Hash taskId;
  Hash basis;
  final Hash ownAnswer;
  final SignedNotes notes;
  final List<Payload> payloads;
  final Progress.Builder cost = Progress.newBuilder();

  /** The work that its item's facts stand for. */
  long microsBelow;

  /** Every machine with the same bug asks about it, so some panel will split by chance. */
  boolean isSpecimen;

  /** Its item is far longer than the job's others. A liar can put such a one to every peer. */
  boolean mayBeMadeUp;

  /** The votes of an earlier panel against this peer's answer, which a new one must outweigh. */
  int provenAgainst;

  /** Whom its panel had not heard, if it ended with no verdict. */
  Unheard unheard = Unheard.NOBODY;

  private Listener listener;
  private final int collusion;
  private final Set<Hash> answers = new LinkedHashSet<>();
  private final Map<Hash, Fact> facts = new HashMap<>(2);
  private final Map<Person, Ballot> ballots = new LinkedHashMap<>();
  private final Set<Person> unproven = new HashSet<>();
  private String trouble = "";
  private Runnable withdrawn = () -> {};
  private Runnable settled = () -> {};
  private boolean open = true;

  /**
   * Only own evidence can be put to a vote.
   *
   * @param under the task that this peer holds
   * @param recalls the names of those that spare its facts
   */
  public static PendingClaim of(
      Job job, OwnEvidence own, Hash under, List<Long> recalls, long wallMs, Listener listener) {
    CheckItem.Builder item = own.item().toBuilder().addAllScreenedFor(recalls);
    if (own.cpuMicros() >= Timings.SALVAGED_MICROS) {
      item.setUnder(under.bytes());
    }
    PendingClaim claim =
        new PendingClaim(
            job, Facts.dated(item.build(), job, wallMs), own.fact(), own.payloads(), listener);
    claim.microsBelow = own.facts().stream().mapToLong(it -> it.cost().cpuMicros()).sum();
    return claim;
  }

  static PendingClaim ofDispute(Job job, CheckItem item, Fact found, Consumer<Unheard> over) {
    PendingClaim claim = new PendingClaim(job, item, found, Items.payloads(item), (_, _) -> {});
    claim.listener = (_, _) -> over.accept(claim.unheard);
    return claim;
  }

  /** {@code own} is what this peer has itself found for the item. */
  PendingClaim(Job job, CheckItem item, Fact own, List<Payload> payloads, Listener listener) {
    this.item = item;
    this.own = own;
    this.payloads = payloads;
    this.listener = listener;
    taskId = Hash.from(own.getTaskId());
    basis = Facts.hash(Facts.basis(job, item));
    ownAnswer = Facts.answer(own);
    notes = SignedNotes.of(item);
    collusion = job.collusion();
    answers.add(ownAnswer);
    facts.put(ownAnswer, own);
  }

  /** The answer is no longer needed. */
  public void withdraw() {
    if (open) {
      open = false;
      withdrawn.run();
    }
  }

  /** The answer is no longer needed, but is still compared with a checker's, for a while. */
  void seeThrough(Clock clock) {
    listener = (_, _) -> {};
    clock.after(seenThroughMs(item.getCpuMicros() / 1000), this::withdraw);
  }

  /** For how long a host waits for the check of a run of that length that it no longer needs. */
  public static long seenThroughMs(long runMs) {
    return Timings.STRANDED_MS + SEEN_THROUGH_RUNS * runMs;
  }

  /** Why it was settled with no certificate. */
  public String whyUnproven() {
    return trouble.isEmpty()
        ? "checkers could not repeat its result"
        : "checkers could not run it: " + trouble;
  }

  /** A checker has reached no answer. With no {@code why}, the steps did not lead to one. */
  void unproven(Person checker, String why) {
    unproven.add(checker);
    trouble = Reasons.clipped(why);
  }

  int unproven() {
    return unproven.size();
  }

  /** A later date makes another basis, so the votes so far are void. */
  void redate(Job job, long wallMs) {
    item = Facts.dated(item, job, Math.max(wallMs, item.getDatedMs()));
    basis = Facts.hash(Facts.basis(job, item));
    ballots.clear();
  }

  void whenWithdrawn(Runnable action) {
    Runnable earlier = withdrawn;
    withdrawn =
        () -> {
          earlier.run();
          action.run();
        };
  }

  void whenSettled(Runnable action) {
    settled = action;
  }

  boolean isOpen() {
    return open;
  }

  void record(Identity voter, Hash mask, Vote vote) {
    ballots.putIfAbsent(voter.person(), new Ballot(voter, mask, vote));
  }

  /** After its vote. It may be huge, so only its hash is kept while all its voters may be liars. */
  void addAnswer(Hash answer, Fact fact) {
    answers.add(answer);
    if (!facts.containsKey(answer) && support(answer, _ -> true).size() > Math.max(1, collusion)) {
      Fact.Builder bare = Fact.newBuilder().setTaskId(fact.getTaskId());
      facts.put(
          answer,
          (fact.hasGraph() ? bare.setGraph(fact.getGraph()) : bare.setOutcome(fact.getOutcome()))
              .build());
    }
  }

  /** Forgets all votes but the first for this peer's answer, and the first against it. */
  void dismissPanel() {
    List<Ballot> parties =
        Stream.concat(
                ballots.values().stream().filter(it -> it.isFor(ownAnswer)).limit(1),
                against(ownAnswer).stream().limit(1))
            .toList();
    ballots.values().retainAll(parties);
  }

  Ballot ballotOf(Identity voter) {
    return Objects.requireNonNull(ballots.get(voter.person()));
  }

  /** The answer with the most support. */
  Hash leader(Predicate<Identity> counts) {
    return answers.stream()
        .max(Comparator.comparingInt(answer -> support(answer, counts).size()))
        .orElseThrow();
  }

  List<Vote> support(Hash answer, Predicate<Identity> counts) {
    return ballots.values().stream()
        .filter(ballot -> counts.test(ballot.voter()) && ballot.isFor(answer))
        .map(Ballot::vote)
        .limit(Facts.MAX_VOTES)
        .toList();
  }

  boolean isContested() {
    return !against(ownAnswer).isEmpty();
  }

  List<Ballot> against(Hash answer) {
    return ballots.values().stream().filter(ballot -> !ballot.isFor(answer)).toList();
  }

  /** The votes that count, by answer, the largest side first. */
  List<Discord.Side> sides(Predicate<Identity> counts) {
    return answers.stream()
        .map(answer ->
            Discord.Side.newBuilder()
                .setAnswer(answer.bytes())
                .addAllVotes(support(answer, counts))
                .build())
        .filter(side -> side.getVotesCount() > 0)
        .sorted(Comparator.comparingInt(Discord.Side::getVotesCount).reversed())
        .toList();
  }

  Fact answer(Hash answer) {
    return Objects.requireNonNull(facts.get(answer));
  }

  void settle(@Nullable Certified certified) {
    open = false;
    settled.run();
    listener.settled(certified, cost);
  }
}
