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

  /** Where there are people to ask, so many must all differ before the job is blamed. */
  private static final int ALL_DIFFERENT = 8;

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
    }
    Discord discord = question.sides(this::counts);
    List<Integer> sizes =
        discord.getSidesList().stream().map(Discord.Side::getVotesCount).sorted().toList();
    // Liars who disagree look like a job that never repeats, until two honest peers are heard.
    int enough = votes.size() > 1 ? panel : ALL_DIFFERENT;
    if ((dissenters >= enough || nobodyLeft) && Discords.proves(job, sizes)) {
      return new Split(discord);
    }
    int rivals = sizes.size() < 2 ? 0 : sizes.get(sizes.size() - 2);
    // A grid too small for a panel or a witness still keeps the promise, which asks for f + 1.
    if (nobodyLeft
        && votes.size() > Math.max(job.collusion(), rivals)
        && (votes.size() > 1 || standing.isAlone())) {
      return new Carried(leader, votes);
    }
    return question.unproven >= (nobodyLeft ? 1 : MAX_UNPROVEN)
        ? new Unproven()
        : new Lacking(needed - votes.size());
  }
}
