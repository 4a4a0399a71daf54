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
 * What a vote says beside its claim: who voted below the fact, and for how many outbreaks it is
 * screened. The voter has passed their specimens, and was given only facts screened for them. The
 * digest is the first sibling on the vote's Merkle path.
 */
public final class SignedNotes {
  /** Each has the job done again, and two members can bring one about. */
  public static final int MAX_OUTBREAKS = 2;

  /** Of a vote that rests on no facts, and is not screened. */
  static final Hash NONE = new SignedNotes(List.of()).digest(0);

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

  /** At f = 0 no second member reads an item, and the stored votes of release 0.4.0 have none. */
  public static boolean areRequiredIn(Job job) {
    return job.collusion() > 0 && !Runtimes.predatesNotes(job.runtime());
  }

  /**
   * Of a verified fact. Its mark stands for the first outbreak, and only its votes tell of more.
   */
  public static boolean isScreened(Job job, Fact fact, int outbreaks) {
    if (outbreaks <= 1) {
      return outbreaks == 0 || fact.getScreened();
    }
    SignedNotes notes = new SignedNotes(fact.getVotersBelowList());
    return areEnough(job, fact.getVotesList(), vote -> notes.areIn(vote, outbreaks));
  }

  public static boolean areScreened(Job job, List<Fact> facts, int outbreaks) {
    return facts.stream().allMatch(it -> isScreened(job, it, outbreaks));
  }

  public Hash digest(int screenings) {
    return screenings == 0 ? plain : Hasher.of("screened 1").add(digest(screenings - 1)).hash();
  }

  public boolean areIn(Vote vote) {
    return areIn(vote, 0);
  }

  /** Whether the vote signs these voters, and at least so many screenings. */
  public boolean areIn(Vote vote, int screenings) {
    return screenings <= MAX_OUTBREAKS
        && (vote.getPath().startsWith(digest(screenings).bytes()) || areIn(vote, screenings + 1));
  }

  /** Gives the fact these voters, and the mark if its votes allow. */
  public void addTo(Job job, Fact.Builder fact) {
    fact.addAllVotersBelow(voters)
        .setScreened(areEnough(job, fact.getVotesList(), vote -> areIn(vote, 1)));
  }

  /** Whether f + 1 of the fact's votes, if they are true, sign these voters and its mark. */
  public boolean areSignedOn(Job job, Fact fact) {
    return areEnough(job, fact.getVotesList(), vote -> areIn(vote, fact.getScreened() ? 1 : 0));
  }

  private static boolean areEnough(Job job, List<Vote> votes, Predicate<Vote> counts) {
    return job.electorate().count(votes.stream().filter(counts).map(Facts::signerOf).toList())
        > job.collusion();
  }
}
