package quarry.core.checks;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.Signatures;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.Discord;
import quarry.wire.Fact;
import quarry.wire.Failure;
import quarry.wire.Outcome;

/**
 * Proofs that a task does not repeat. Honest votes on one basis agree, so votes that still disagree
 * whichever f people lied show that the job has found a way to differ from run to run.
 */
final class Discords {
  /** Liars who do not agree with each other are within the promise, so it takes this many. */
  private static final int MIN_ALL_DIFFERENT = 5;

  private Discords() {}

  /** Takes the number of people who voted for each answer. */
  static boolean proves(Job job, List<Integer> sides) {
    long large = sides.stream().filter(size -> size >= Math.max(2, job.collusion() + 1)).count();
    return large >= 2
        || (sides.size() >= Math.max(MIN_ALL_DIFFERENT, 2 * job.collusion() + 2)
            && sides.stream().allMatch(size -> size == 1));
  }

  /** The task's failure. Throws {@link Malformed} unless the item proves it. */
  static Fact verify(Job job, CheckItem item, Signatures signatures) {
    Hash taskId = job.taskId(item.getTask());
    List<Discord.Side> sides = item.getDiscord().getSidesList();
    Malformed.unless(sides.size() <= Facts.MAX_VOTES, "a discord has too many sides");
    Set<ByteString> answers = new HashSet<>();
    Set<ByteString> bases = new HashSet<>();
    List<Identity> everyone = new ArrayList<>();
    List<Integer> sizes = new ArrayList<>();
    for (Discord.Side side : sides) {
      everyone.addAll(
          Facts.voters(taskId, Hash.from(side.getAnswer()), side.getVotesList(), signatures));
      sizes.add(side.getVotesCount());
      answers.add(side.getAnswer());
      side.getVotesList().forEach(vote -> bases.add(vote.getBasis()));
    }
    Malformed.unless(
        answers.size() == sides.size()
            && bases.size() == 1
            && !bases.contains(Facts.SEEN.bytes())
            && job.electorate().count(everyone) == everyone.size()
            && proves(job, sizes),
        "a discord proves nothing");
    Failure.Builder failure =
        Failure.newBuilder()
            .setKind("unrepeatable")
            .setMessage(
                "a task gave different results on different machines, so the job has no one answer."
                    + " Job code should not be able to do that: please report it");
    return Fact.newBuilder()
        .setTaskId(taskId.bytes())
        .setOutcome(Outcome.newBuilder().setFailure(failure))
        .build();
  }
}
