package quarry.core.checks;

import java.util.List;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.Trust;
import quarry.core.job.Job;
import quarry.core.members.Eligibility;
import quarry.model.Hash;
import quarry.wire.Discord;
import quarry.wire.Vote;

/** Decides a question by its votes so far. */
final class VoteCount {
  /** So many checkers that run out of fuel mean that the fault is here. */
  private static final int MAX_UNPROVEN = 3;

  /** Where there are people to ask, so many must all differ before the job is blamed. */
  private static final int ALL_DIFFERENT = 9;

  /** Liars who do not agree with each other are within the promise, so it is never fewer. */
  private static final int MIN_ALL_DIFFERENT = 5;

  /** What the votes come to. */
  sealed interface Verdict {}

  record Lacking(int votes) implements Verdict {}

  record Carried(Hash answer, List<Vote> votes) implements Verdict {}

  /** The task does not repeat. {@code sides} are two that prove it, or none if all differ. */
  record Split(List<Discord.Side> sides) implements Verdict {}

  record Unproven() implements Verdict {}

  private final Job job;
  private final Trust trust;
  private final Eligibility eligibility;
  private final int votesNeeded;
  private final VoteThreshold voteThreshold;

  VoteCount(Job job, Trust trust, Eligibility eligibility, VoteThreshold voteThreshold) {
    this.job = job;
    this.trust = trust;
    this.eligibility = eligibility;
    votesNeeded = voteThreshold.votesFor(job);
    this.voteThreshold = voteThreshold;
  }

  int votesNeeded() {
    return votesNeeded;
  }

  boolean counts(Identity voter) {
    return job.reliesOn(voter, trust);
  }

  Verdict of(PendingClaim pendingClaim, boolean nobodyLeft) {
    Hash leader = pendingClaim.leader(this::counts);
    List<Vote> votes = pendingClaim.support(leader, this::counts);
    if (votes.size() >= votesNeeded && !pendingClaim.isContested()) {
      eligibility.hadWitness(job);
      return new Carried(leader, votes);
    }
    // Each further dissenter calls for one more vote, so that liars who agree seldom make a panel.
    // The shunned count too, since each side of a job with two answers convicts the other.
    int more =
        Math.max(0, pendingClaim.against(leader).size() - 1) + Math.max(0, job.collusion() - 1);
    List<Discord.Side> sides = pendingClaim.sides(job.electorate()::admits);
    // While there are people to ask, dissenters who agree call for two more each.
    int least =
        nobodyLeft
            ? Conviction.panelSize(job.collusion(), trust)
            : panelFor(pendingClaim) + Math.max(0, size(sides, 1) - 1);
    more += !nobodyLeft && leader.equals(pendingClaim.ownAnswer) ? pendingClaim.provenAgainst : 0;
    int needed = pendingClaim.isContested() ? Math.min(Facts.MAX_VOTES, least + more) : votesNeeded;
    if (votes.size() >= needed) {
      return new Carried(leader, votes);
    }
    if (isTwoSided(sides, nobodyLeft)) {
      return new Split(sides.subList(0, 2));
    } else if (isScattered(sides, nobodyLeft)) {
      return new Split(List.of());
    }
    int rivals = size(pendingClaim.sides(this::counts), 1);
    // A grid too small for a panel or a witness still keeps the promise, which asks for f + 1.
    if (nobodyLeft
        && votes.size() > Math.max(job.collusion(), rivals)
        && (votes.size() > 1 || eligibility.mayDoWithoutWitness(job))) {
      return new Carried(leader, votes);
    }
    return pendingClaim.unproven() >= (nobodyLeft ? 1 : Math.max(MAX_UNPROVEN, job.collusion() + 1))
        ? new Unproven()
        : new Lacking(needed - votes.size());
  }

  private int panelFor(PendingClaim pendingClaim) {
    int gridSize = eligibility.members().size();
    return pendingClaim.mayBeMadeUp
        ? voteThreshold.cheapPanelFor(job, gridSize)
        : voteThreshold.panelFor(job, gridSize);
  }

  /** A few liars who agree are outvoted long before they and other dissenters make a panel. */
  private boolean isTwoSided(List<Discord.Side> sides, boolean nobodyLeft) {
    int outvoted = sides.stream().skip(1).mapToInt(Discord.Side::getVotesCount).sum();
    return size(sides, 1) >= NondeterminismReports.leastSide(job)
        && (outvoted >= voteThreshold.splitFor(job, eligibility.members().size()) || nobodyLeft);
  }

  /** Liars who disagree look like a job that never repeats, until two honest peers are heard. */
  private boolean isScattered(List<Discord.Side> sides, boolean nobodyLeft) {
    int least = Math.clamp(3L * eligibility.members().size() / 4, MIN_ALL_DIFFERENT, ALL_DIFFERENT);
    int enough = Math.max(nobodyLeft ? least : ALL_DIFFERENT, 2 * job.collusion() + 2);
    return sides.size() >= (size(sides, 0) == 1 ? enough : Facts.MAX_VOTES);
  }

  private static int size(List<Discord.Side> sides, int place) {
    return place < sides.size() ? sides.get(place).getVotesCount() : 0;
  }
}
