package quarry.core.facts;

import java.util.List;
import java.util.function.Predicate;
import quarry.core.job.Job;
import quarry.core.job.Runtimes;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.Vote;

/**
 * What a vote says beside its claim: who voted below the fact, and whether it is screened. That
 * means that the voter has passed an outbreak's specimen, and was given only screened facts. The
 * digest is the first sibling on the vote's Merkle path, so release 0.4.0 can verify such a vote.
 */
public final class SignedNotes {
  /** Of a vote that rests on no facts, and is not screened. */
  static final Hash NONE = new SignedNotes(List.of()).digest(false);

  private final List<Fact.Voter> voters;
  private final Hash plain;

  SignedNotes(List<Fact.Voter> voters) {
    this.voters = voters;
    Hasher hasher = Hasher.of("notes 1");
    voters.forEach(hasher::add);
    plain = hasher.hash();
  }

  public static SignedNotes of(CheckItem item) {
    return new SignedNotes(FactSources.voters(item.getFactsList()));
  }

  /** At f = 0 no second member reads an item, and hosts of protocol 4 sign no notes. */
  public static boolean areRequiredIn(Job job) {
    return job.collusion() > 0 && !Runtimes.isOfProtocol4(job);
  }

  public Hash digest(boolean isScreened) {
    return isScreened ? Hasher.of("screened 1").add(plain).hash() : plain;
  }

  public boolean areIn(Vote vote) {
    return says(vote, false) || says(vote, true);
  }

  /** Gives the fact these voters, and the mark if its votes allow. */
  public void addTo(Job job, Fact.Builder fact) {
    fact.addAllVotersBelow(voters)
        .setScreened(areEnough(job, fact.getVotesList(), vote -> says(vote, true)));
  }

  /** Whether f + 1 of the fact's votes, if they are true, sign these voters and its mark. */
  public boolean areSignedOn(Job job, Fact fact) {
    return areEnough(
        job, fact.getVotesList(), vote -> fact.getScreened() ? says(vote, true) : areIn(vote));
  }

  private boolean says(Vote vote, boolean isScreened) {
    return vote.getPath().startsWith(digest(isScreened).bytes());
  }

  private static boolean areEnough(Job job, List<Vote> votes, Predicate<Vote> counts) {
    return job.electorate().count(votes.stream().filter(counts).map(Facts::signerOf).toList())
        > job.collusion();
  }
}
