package quarry.core.facts;

import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.wire.Fact;

/**
 * Whose word a fact rests on. At f = 0 it lists every host of an unchecked part below it, since
 * such a part is void with its host. At f >= 1 every part was checked, and convictions do not show
 * that two liars agreed, so it lists only its voters, for the keepers to test. See
 * journal/cost-of-a-conviction.md.
 */
public final class FactSources {
  /** Of more, some would nearly always be away, and a job with a lie is done again anyway. */
  public static final int MAX_VOTERS = 256;

  /** More than any cooperative has, so only a liar's padding is cut off. */
  private static final int MAX_HOSTS = 1 << 17;

  private FactSources() {}

  /** The machines that voted on these facts, and then those below them, as far as there is room. */
  public static List<Fact.Voter> voters(List<Fact> facts) {
    Stream<Fact.Voter> signers =
        facts.stream()
            .flatMap(fact -> fact.getVotesList().stream())
            .filter(vote -> !Facts.isWitness(vote))
            .map(Facts::signerOf)
            .map(FactSources::entryOf);
    return Stream.concat(signers, facts.stream().flatMap(it -> it.getVotersBelowList().stream()))
        .filter(it -> it.getMachine().size() == Hash.BYTES)
        .distinct()
        .limit(MAX_VOTERS)
        .toList();
  }

  /** Whether no host can have cut these {@link #voters} short for lack of room. */
  public static boolean areAll(List<Fact.Voter> voters) {
    return voters.size() < MAX_VOTERS;
  }

  public static boolean areTooFewToCertify(Job job, Stream<Fact.Voter> voters) {
    return voters.map(Fact.Voter::getMember).distinct().count() <= job.collusion();
  }

  static Fact.Voter entryOf(Identity voter) {
    return Fact.Voter.newBuilder()
        .setMember(shortName(voter.owner()))
        .setMachine(voter.peer().bytes())
        .build();
  }

  /** The list is unsigned, so a liar can leave itself out of it, but not out of its votes. */
  static List<Fact.Source> uncheckedHosts(Job job, List<Fact> facts) {
    Stream<Long> signers =
        facts.stream()
            .map(fact -> signers(job, fact))
            .filter(all -> all.size() == 1)
            .map(List::getFirst);
    return Stream.concat(signers, facts.stream().flatMap(FactSources::hostsBelow))
        .distinct()
        .limit(MAX_HOSTS)
        .map(host -> Fact.Source.newBuilder().setHost(host).build())
        .toList();
  }

  /**
   * Liars who are the only voters on the fact, or on an unchecked part. Empty if there are none.
   */
  static List<Long> liarsBehind(Job job, Fact fact, LongPredicate isLiar) {
    List<Long> signers = signers(job, fact);
    if (!signers.isEmpty() && signers.stream().allMatch(isLiar::test)) {
      return signers;
    }
    return job.collusion() > 0
        ? List.of()
        : hostsBelow(fact).filter(isLiar::test).limit(1).toList();
  }

  /** The same, or else the liars who took part, if they are enough to have certified something. */
  static List<Long> liarsInvolved(Job job, Fact fact, LongPredicate isLiar) {
    List<Long> alone = liarsBehind(job, fact, isLiar);
    if (!alone.isEmpty() || job.collusion() == 0) {
      return alone;
    }
    // Results of release 0.3.0 and before list their hosts, and no voters.
    List<Long> liars =
        Stream.concat(voters(List.of(fact)).stream().map(Fact.Voter::getMember), hostsBelow(fact))
            .filter(isLiar::test)
            .distinct()
            .limit(Facts.MAX_VOTES)
            .toList();
    return liars.size() > job.collusion() ? liars : List.of();
  }

  /** Whether some part of the fact may have no voters but those whom these verified proofs name. */
  public static boolean restOn(Job job, Fact fact, List<Conviction> convictions) {
    Set<Long> liars =
        Set.copyOf(convictions.stream().map(it -> shortName(it.liar().owner())).toList());
    return !liarsInvolved(job, fact, liars::contains).isEmpty();
  }

  /** Eight bytes of a key tell the members of one cooperative apart. */
  static long shortName(OwnerId owner) {
    return owner.key().a();
  }

  private static Stream<Long> hostsBelow(Fact fact) {
    return fact.getSourcesList().stream().map(Fact.Source::getHost);
  }

  private static List<Long> signers(Job job, Fact fact) {
    return fact.getVotesList().stream()
        .filter(vote -> !Facts.isWitness(vote))
        .map(Facts::signerOf)
        .filter(job.electorate()::admits)
        .map(voter -> shortName(voter.owner()))
        .distinct()
        .toList();
  }
}
