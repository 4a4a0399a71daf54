package quarry.core.facts;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.Origin;
import quarry.wire.Vote;

/**
 * Whose word a fact rests on. At f = 0 it lists every host of an unchecked part below it, since
 * such a part is void with its host. At f >= 1 it lists its voters, for the keepers to test, and
 * the {@link SignerGroups} among them.
 */
public final class FactSources {
  /** A fact with more is taken apart in a recall, until its parts can list all of theirs. */
  public static final int MAX_VOTERS = 256;

  /** Each may cost a dial to a peer of a lender's choice. */
  public static final int MAX_ORIGIN_VOTERS = 8;

  /** More than any cooperative has, so only a liar's padding is cut off. */
  private static final int MAX_HOSTS = 1 << 17;

  private FactSources() {}

  /** The machines that voted on these facts, and then those below them, as far as there is room. */
  public static List<Fact.Voter> voters(List<Fact> facts) {
    Stream<Fact.Voter> signers = facts.stream().flatMap(FactSources::ownVoters);
    return Stream.concat(signers, facts.stream().flatMap(it -> machinesBelow(it).stream()))
        .filter(it -> it.getMachine().size() == Hash.BYTES)
        .distinct()
        .limit(MAX_VOTERS)
        .toList();
  }

  /** What a fact that rests on these lists as its voters below. */
  static List<Fact.Voter> votersBelow(List<Fact> facts) {
    List<Fact.Voter> voters = new ArrayList<>(voters(facts));
    if (!voters.isEmpty()) {
      voters.addFirst(SignerGroups.above(facts));
    }
    return voters;
  }

  private static List<Fact.Voter> machinesBelow(Fact fact) {
    List<Fact.Voter> all = fact.getVotersBelowList();
    return all.subList(SignerGroups.areListedIn(fact) ? 1 : 0, all.size());
  }

  /** Whether no host can have cut its list of voters short for lack of room. */
  public static boolean listsAll(Fact fact) {
    return machinesBelow(fact).size() < MAX_VOTERS;
  }

  /** Whether all but f of a verified fact's voters have passed, and all but f of those below it. */
  public static boolean isClear(Job job, Fact fact, Hash specimen, Predicate<PeerId> hasPassed) {
    return fact.getScreenedForList().contains(specimen.a())
        || (job.collusion() > 0
            && listsAll(fact)
            && areFewUntested(job, ownVoters(fact), hasPassed)
            && areFewUntested(job, machinesBelow(fact).stream(), hasPassed));
  }

  /**
   * Whether all but f of the voters have passed on each step at or below a verified fact. More may
   * be untested, if they never signed together. Unfolding the fact would then find nothing to redo.
   */
  static boolean isEachStepClear(Job job, Fact fact, Predicate<PeerId> hasPassed) {
    if (job.collusion() == 0
        || !listsAll(fact)
        || !areFewUntested(job, ownVoters(fact), hasPassed)) {
      return false;
    }
    Set<Long> untested = untested(machinesBelow(fact).stream(), hasPassed).collect(toSet());
    return SignerGroups.showAtMost(job.collusion(), fact, untested::contains);
  }

  private static boolean areFewUntested(
      Job job, Stream<Fact.Voter> voters, Predicate<PeerId> hasPassed) {
    return untested(voters, hasPassed).limit(job.collusion() + 1L).count() <= job.collusion();
  }

  /** The members who have a machine among these that has not passed. */
  private static Stream<Long> untested(Stream<Fact.Voter> voters, Predicate<PeerId> hasPassed) {
    return voters
        .filter(it ->
            it.getMachine().size() != Hash.BYTES || !hasPassed.test(PeerId.from(it.getMachine())))
        .map(Fact.Voter::getMember)
        .distinct();
  }

  /** Where the item of a verified fact is, or null if that has no other facts in it. */
  public static @Nullable Origin originOf(Fact fact) {
    if (fact.getVotersBelowCount() == 0) {
      return null;
    }
    // Whoever has passed the fact on may have added a vote on another basis.
    List<Vote> votes =
        Collections.max(
            fact.getVotesList().stream()
                .collect(groupingBy(Vote::getBasis, LinkedHashMap::new, toList()))
                .values(),
            Comparator.comparingInt(List::size));
    return Origin.newBuilder()
        .setBasis(votes.getFirst().getBasis())
        .addAllVoters(
            votes.stream()
                .map(it -> Facts.signerOf(it).peer().bytes())
                .distinct()
                .limit(MAX_ORIGIN_VOTERS)
                .toList())
        .setIsOfGraph(fact.hasGraph())
        .build();
  }

  static Stream<Fact.Voter> ownVoters(Fact fact) {
    return fact.getVotesList().stream()
        .filter(vote -> !Facts.isWitness(vote))
        .map(Facts::signerOf)
        .map(FactSources::entryOf);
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

  /** The same, or else those who are the only voters on a checked part of a verified fact. */
  static List<Long> liarsOnAnyStep(Job job, Fact fact, LongPredicate isLiar) {
    List<Long> behind = liarsBehind(job, fact, isLiar);
    return behind.isEmpty() ? SignerGroups.ofLiarsBelow(fact, isLiar) : behind;
  }

  /**
   * The same of a decided result. If its groups are not known, any f + 1 of its voters may be one.
   * Its keepers voted on its value alone, so whoever passes it on may have changed its lists.
   */
  static List<Long> liarsInvolved(Job job, Fact result, LongPredicate isLiar) {
    Fact fact =
        SignedNotes.areTrueOf(job, result) ? result : result.toBuilder().clearVotersBelow().build();
    List<Long> alone = liarsOnAnyStep(job, fact, isLiar);
    if (!alone.isEmpty() || job.collusion() == 0 || SignerGroups.areKnownFor(fact)) {
      return alone;
    }
    // Results of release 0.3.0 and before list their hosts, and no voters.
    List<Long> liars =
        Stream.concat(voters(List.of(fact)).stream().map(Fact.Voter::getMember), hostsBelow(fact))
            .filter(isLiar::test)
            .distinct()
            .limit(job.collusion() + 1L)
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
