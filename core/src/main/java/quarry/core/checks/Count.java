package quarry.core.checks;

import java.util.List;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.Trust;
import quarry.core.job.Job;
import quarry.core.members.Standing;
import quarry.model.Hash;
import quarry.wire.Discord;
import quarry.wire.Vote;

/** Decides a question by its votes so far. */
final class Count {
  /** So many checkers that run out of fuel mean that the fault is here. */
  private static final int MAX_UNPROVEN = 3;

  /** What the votes come to. */
  sealed interface Verdict {}

  record Lacking(int votes) implements Verdict {}

  record Carried(Hash answer, List<Vote> votes) implements Verdict {}

  record Split(Discord discord) implements Verdict {}

  record Unproven() implements Verdict {}

  private final Job job;
  private final Trust trust;
  private final Standing standing;
  private final int votesNeeded;
  private final int panel;

  Count(Job job, Trust trust, Standing standing, Scrutiny scrutiny) {
    this.job = job;
    this.trust = trust;
    this.standing = standing;
    votesNeeded = scrutiny.votesFor(job);
    panel = scrutiny.panelFor(job, standing.members().size());
  }

  int votesNeeded() {
    return votesNeeded;
  }

  boolean counts(Identity voter) {
    return job.reliesOn(voter, trust);
  }

  Verdict of(Question question, boolean nobodyLeft) {
    Hash leader = question.leader(this::counts);
    List<Vote> votes = question.support(leader, this::counts);
    List<Question.Ballot> against = question.against(leader);
    // Each further dissenter calls for one more vote, so that liars who agree seldom make a panel.
    int dissenters = (int) against.stream().filter(ballot -> counts(ballot.voter())).count();
    int needed =
        question.against(question.ownAnswer).isEmpty()
            ? votesNeeded
            : Math.min(Facts.MAX_VOTES, panel + Math.max(0, dissenters - 1));
    if (votes.size() >= needed) {
      return new Carried(leader, votes);
    } else if (dissenters >= panel || (nobodyLeft && dissenters > 0)) {
      Discord discord = question.sides(this::counts);
      if (Discords.proves(
          job, discord.getSidesList().stream().map(Discord.Side::getVotesCount).toList())) {
        return new Split(discord);
      }
    }
    // A grid too small for a panel or a witness still keeps the promise, which asks for f + 1.
    if (nobodyLeft
        && votes.size() > Math.max(job.collusion(), against.size())
        && (votes.size() > 1 || standing.isAlone())) {
      return new Carried(leader, votes);
    }
    return question.unproven >= (nobodyLeft ? 1 : MAX_UNPROVEN)
        ? new Unproven()
        : new Lacking(needed - votes.size());
  }
}
