package quarry.core.facts;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quarry.core.job.Job;
import quarry.core.job.Runtimes;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.Vote;

/**
 * What a vote says beside its claim, as the first siblings on its Merkle path. The first names who
 * voted below the fact. A second may name the specimens that it is screened for: the voter has
 * passed them, and their {@link Recall}s spare all that it was given.
 */
public final class SignedNotes {
  /** Release 0.5.0 hashed the first sibling again for each of up to so many outbreaks. */
  private static final int EARLIER_SCREENINGS = 2;

  /** Of a vote that rests on no facts, and is not screened. */
  static final ByteString NONE = new SignedNotes(List.of(), List.of()).path(false);

  private final List<Fact.Voter> voters;
  private final List<Long> specimens;
  private final Hash plain;

  private SignedNotes(List<Fact.Voter> voters, List<Long> specimens) {
    Malformed.unless(specimens.size() <= Recall.MAX_PER_JOB, "a fact names too many specimens");
    this.voters = voters;
    this.specimens = specimens;
    Hasher hasher = Hasher.of("notes 1");
    voters.forEach(hasher::add);
    plain = hasher.hash();
  }

  public static SignedNotes of(CheckItem item) {
    return new SignedNotes(FactSources.votersBelow(item.getFactsList()), item.getScreenedForList());
  }

  static SignedNotes of(Fact fact) {
    return new SignedNotes(fact.getVotersBelowList(), fact.getScreenedForList());
  }

  /** At f = 0 no second member reads an item, and the stored votes of release 0.4.0 have none. */
  public static boolean areRequiredIn(Job job) {
    return job.collusion() > 0 && !Runtimes.predatesNotes(job.runtime());
  }

  /** Whether a fact whose votes are verified has the notes that its voters signed. */
  public static boolean areTrueOf(Job job, Fact fact) {
    return !areRequiredIn(job) || of(fact).areSignedOn(job, fact);
  }

  /** How the path of a vote begins. */
  public ByteString path(boolean isScreened) {
    if (!isScreened || specimens.isEmpty()) {
      return plain.bytes();
    }
    Hasher hasher = Hasher.of("screened 2");
    specimens.forEach(hasher::add);
    return plain.bytes().concat(hasher.hash().bytes());
  }

  /** Whether the vote signs these voters. */
  public boolean areIn(Vote vote) {
    return Stream.iterate(plain, it -> Hasher.of("screened 1").add(it).hash())
        .limit(1 + EARLIER_SCREENINGS)
        .anyMatch(it -> vote.getPath().startsWith(it.bytes()));
  }

  /** Gives the fact these voters, and the specimens if its votes allow. */
  public void addTo(Job job, Fact.Builder fact) {
    fact.addAllVotersBelow(voters);
    if (!specimens.isEmpty() && areEnough(job, fact.getVotesList(), this::isScreened)) {
      fact.addAllScreenedFor(specimens);
    }
  }

  /** Whether f + 1 of the fact's votes, if they are true, sign these voters and its specimens. */
  public boolean areSignedOn(Job job, Fact fact) {
    Predicate<Vote> signs = fact.getScreenedForCount() == 0 ? this::areIn : this::isScreened;
    return areEnough(job, fact.getVotesList(), signs);
  }

  private boolean isScreened(Vote vote) {
    return vote.getPath().startsWith(path(true));
  }

  private static boolean areEnough(Job job, List<Vote> votes, Predicate<Vote> counts) {
    return job.electorate().count(votes.stream().filter(counts).map(Facts::signerOf).toList())
        > job.collusion();
  }
}
