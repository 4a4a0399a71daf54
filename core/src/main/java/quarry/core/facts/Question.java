package quarry.core.facts;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.Vote;

/** One answer of this peer's that needs other owners' votes, and the votes so far. */
public final class Question {
  /** Hears the end of a question, unless it is withdrawn first. */
  public interface Listener {
    /**
     * The question is closed.
     *
     * @param certified what enough owners found, which need not be this peer's answer; null if the
     *     checkers could reach no answer within the fuel that this peer claimed
     */
    void settled(@Nullable Fact certified, long checkMicros);
  }

  /**
   * A verified vote. Its answer is known only by the mask, which any answer can be tried against.
   */
  record Ballot(Identity voter, Hash mask, Vote vote) {
    boolean isFor(Hash answer) {
      return mask.equals(Facts.mask(answer, voter.peer()));
    }
  }

  final CheckItem item;
  final Fact own;
  final Hash taskId;
  final Hash basis;
  final Hash ownAnswer;
  private final Listener listener;
  private final Map<Hash, Fact> answers = new LinkedHashMap<>();
  private final Map<Person, Ballot> ballots = new LinkedHashMap<>();
  private Runnable withdrawn = () -> {};
  private boolean open = true;
  int unproven;
  long checkMicros;

  /** {@code own} is this peer's answer, with no votes. */
  public Question(Job job, CheckItem item, Fact own, Listener listener) {
    this.item = item;
    this.own = own;
    this.listener = listener;
    taskId = Hash.from(own.getTaskId());
    basis = Facts.hash(Facts.basis(job, item));
    ownAnswer = Facts.answer(own);
    answers.put(ownAnswer, own);
  }

  /** The answer is no longer needed. */
  public void withdraw() {
    if (open) {
      open = false;
      withdrawn.run();
    }
  }

  void whenWithdrawn(Runnable action) {
    withdrawn = action;
  }

  boolean isOpen() {
    return open;
  }

  void record(Identity voter, Hash mask, Vote vote) {
    ballots.putIfAbsent(voter.person(), new Ballot(voter, mask, vote));
  }

  void addAnswer(Hash answer, Fact fact) {
    Fact.Builder bare = Fact.newBuilder().setTaskId(own.getTaskId());
    answers.putIfAbsent(
        answer,
        (fact.hasGraph() ? bare.setGraph(fact.getGraph()) : bare.setOutcome(fact.getOutcome()))
            .build());
  }

  Ballot ballotOf(Identity voter) {
    return Objects.requireNonNull(ballots.get(voter.person()));
  }

  boolean isContested() {
    return !against(ownAnswer).isEmpty();
  }

  /** The answer with the most support. */
  Hash leader(Predicate<Identity> counts) {
    return answers.keySet().stream()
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

  List<Ballot> against(Hash answer) {
    return ballots.values().stream().filter(ballot -> !ballot.isFor(answer)).toList();
  }

  void settle(Hash answer, List<Vote> votes) {
    open = false;
    Fact fact = Objects.requireNonNull(answers.get(answer));
    listener.settled(fact.toBuilder().addAllVotes(votes).build(), checkMicros);
  }

  void giveUp() {
    open = false;
    listener.settled(null, checkMicros);
  }
}
