package quarry.sim.grid;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.Signatures;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.sim.history.Report;
import quarry.sim.history.Violation;
import quarry.sim.jobs.Oracle;
import quarry.sim.jobs.Replay;
import quarry.sim.world.Machine;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.Fact;
import quarry.wire.Outcome;
import quarry.wire.Submission;
import quarry.wire.Task;
import quarry.wire.Vote;

/**
 * Compares each vote that an honest host or checker sends with the {@link Oracle}. An outcome must
 * be the task's true one, and a graph must come to it, unless the voter was given a false fact that
 * f + 1 people had signed. A witness's vote only says what it was shown, and is not judged.
 */
final class VoteJudge {
  private static final int MAX_REPORTED = 10;

  /** One item that was put to a vote, and the answers that are right for it. */
  private static final class Asked {
    final Job job;
    final CheckItem item;
    @Nullable List<Fact> right;

    Asked(Job job, CheckItem item) {
      this.job = job;
      this.item = item;
    }
  }

  private final Grid grid;
  private final Signatures signatures;
  private final Map<Submission, Job> jobs = new HashMap<>();
  private final Map<ByteString, Asked> byBasis = new HashMap<>();
  private final Map<ByteString, Task> tasks = new HashMap<>();
  private final Map<Machine, Host> hosts = new HashMap<>();
  private final List<Violation> violations = new ArrayList<>();
  private long judged;

  VoteJudge(Grid grid) {
    this.grid = grid;
    signatures = grid.world().cooperative().signatures();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          if (message.getWork().hasCheck()) {
            from.alone(() -> see(from, message.getWork().getCheck()));
          }
          return true;
        });
  }

  void addTo(Report report) {
    report.put("votes_judged", judged);
    violations.forEach(report::broken);
  }

  private void see(Machine from, CheckMessage message) {
    CheckMessage.Request request =
        switch (message.getKindCase()) {
          case SHOW -> message.getShow();
          case LODGE -> message.getLodge().getRequest();
          default -> message.getRequest();
        };
    request.getEntriesList().forEach(entry -> note(request.getSubmission(), entry.getItem()));
    if (hosts.computeIfAbsent(from, grid::hostOf).isHonest()) {
      request.getEntriesList().forEach(entry -> judge(from, entry.getVote()));
      message.getVerdict().getEntriesList().stream()
          .filter(
              entry -> entry.hasVote() && !entry.getVote().getBasis().equals(Facts.SEEN.bytes()))
          .forEach(entry -> judge(from, entry.getVote()));
    }
  }

  private void note(Submission submission, CheckItem item) {
    Job job;
    try {
      job = jobs.computeIfAbsent(submission, _ -> Job.verify(submission, signatures));
    } catch (Malformed e) {
      // A liar's. An honest vote on it would be found to have no basis.
      return;
    }
    byBasis.putIfAbsent(Facts.hash(Facts.basis(job, item)).bytes(), new Asked(job, item));
    tasks.putIfAbsent(job.taskId(item.getTask()).bytes(), item.getTask());
  }

  private void judge(Machine voter, Vote vote) {
    judged++;
    Asked asked = byBasis.get(vote.getBasis());
    boolean isFalse =
        asked == null
            || (rightAnswers(asked).stream().noneMatch(fact -> isFor(fact, voter, vote))
                && asked.item.getFactsList().stream().noneMatch(it -> misleads(asked.job, it)));
    if (isFalse && violations.size() < MAX_REPORTED) {
      violations.add(
          new Violation(
              Violation.Kind.FALSE_VOTE,
              voter.toString(),
              "at %d ms, on %s"
                  .formatted(
                      grid.world().nowMs(),
                      asked == null
                          ? "what nobody asked"
                          : "task " + asked.job.taskId(asked.item.getTask()))));
    }
  }

  /** What the item comes to if that is true, and the true outcome. */
  private List<Fact> rightAnswers(Asked asked) {
    if (asked.right == null) {
      Task task = asked.item.getTask();
      Outcome truth = Oracle.outcomeOf(task);
      Fact outcome =
          Fact.newBuilder().setTaskId(asked.job.taskId(task).bytes()).setOutcome(truth).build();
      asked.right =
          Stream.of(Replay.of(asked.job, asked.item, signatures), outcome)
              .filter(Objects::nonNull)
              .filter(fact -> Oracle.outcomeOf(fact).equals(truth))
              .toList();
    }
    return asked.right;
  }

  private boolean isFor(Fact fact, Machine voter, Vote vote) {
    try {
      Facts.voter(Facts.Claim.of(fact, Hash.from(vote.getBasis()), voter.id()), vote, signatures);
      return true;
    } catch (Malformed e) {
      return false;
    }
  }

  /** Whether enough people have signed it, and it is false or was never put to anyone. */
  private boolean misleads(Job job, Fact fact) {
    Task task = tasks.get(fact.getTaskId());
    try {
      return Facts.voters(fact, signatures).stream().map(Identity::person).distinct().count()
              > job.collusion()
          && (task == null || !Oracle.outcomeOf(fact).equals(Oracle.outcomeOf(task)));
    } catch (Malformed e) {
      return false;
    }
  }
}
