package quarry.core.checks;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.identity.Signatures;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Discord;
import quarry.wire.Fact;
import quarry.wire.Vote;

/**
 * A keeper's count of those who say that its job does not repeat. An honest peer says so only if it
 * drew the voters who disagreed itself, or has seen two answers with f + 1 signers each.
 */
public final class NondeterminismTally {
  /** Where there are people to spare, it takes a panel, so that two friends cannot end a job. */
  private static final int PEERS_PER_SIGNER = 8;

  private final Env env;
  private final Members members;
  private final Job job;
  private final Map<Person, Vote> votes = new LinkedHashMap<>();
  private boolean passedOn;

  public NondeterminismTally(Env env, Members members, Job job) {
    this.env = env;
    this.members = members;
    this.job = job;
  }

  /** Whether the fact is the failure that a tally gives. */
  public static boolean isVerdict(Job job, Fact fact) {
    return fact.getOutcome().equals(NondeterminismReports.failure(job).getOutcome());
  }

  /** Gives the root's failure, once enough have signed it. Throws on a forgery. */
  public @Nullable Certified hear(Discord discord, List<PeerId> committee) {
    Signatures signatures = env.trust().signatures();
    Fact failure = NondeterminismReports.failure(job);
    Identity voter =
        Facts.voters(failure.toBuilder().addVotes(discord.getVote()).build(), signatures)
            .getFirst();
    Malformed.unless(!Facts.isWitness(discord.getVote()), "a discord is only witnessed");
    if (job.electorate().admits(voter) && votes.size() < Facts.MAX_VOTES) {
      votes.putIfAbsent(voter.person(), discord.getVote());
    }
    if (!passedOn && discord.getSidesCount() > 0 && smallerSide(discord) >= needed()) {
      passedOn = true;
      Discord.Builder own =
          NondeterminismReports.signed(job, env)
              .setTask(discord.getTask())
              .addAllSides(discord.getSidesList());
      committee.forEach(keeper -> WorkMessages.send(env, keeper, own));
    }
    return votes.size() < needed()
        ? null
        : Certified.verify(
            job, failure.toBuilder().addAllVotes(votes.values()).build(), signatures);
  }

  private int needed() {
    int panel = Conviction.panelSize(job.collusion(), env.trust());
    return Math.max(
        NondeterminismReports.leastSide(job), Math.min(panel, members.size() / PEERS_PER_SIGNER));
  }

  /** Throws {@link Malformed} unless different people gave two answers on one basis. */
  private int smallerSide(Discord discord) {
    Malformed.unless(discord.getSidesCount() == 2, "a discord has not two sides");
    Discord.Side one = discord.getSides(0);
    Discord.Side other = discord.getSides(1);
    Hash taskId = job.taskId(discord.getTask());
    List<Identity> everyone = new ArrayList<>();
    List<Vote> all = new ArrayList<>();
    for (Discord.Side side : discord.getSidesList()) {
      Hash answer = Hash.from(side.getAnswer());
      everyone.addAll(Facts.voters(taskId, answer, side.getVotesList(), env.trust().signatures()));
      all.addAll(side.getVotesList());
    }
    Malformed.unless(
        !one.getAnswer().equals(other.getAnswer())
            && all.stream().map(Vote::getBasis).distinct().count() == 1
            && !Facts.isWitness(all.getFirst())
            && job.electorate().count(everyone) == everyone.size(),
        "a discord proves nothing");
    return Math.min(one.getVotesCount(), other.getVotesCount());
  }
}
