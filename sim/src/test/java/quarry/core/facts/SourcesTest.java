package quarry.core.facts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.job.Job;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.Fact;

class SourcesTest {
  private final Script script = new Script();

  private final Job audited = script.job(0, 0, 0);

  @Test
  void convictsWhoAloneSignedAFactAreFoundFromAnyAboveIt() {
    Fact top = above(fact(3, 4));
    for (int level = 0; level < 40; level++) {
      top = above(top, fact(3, 5), fact(6, 4), fact(5, 6, 7));
    }

    assertThat(FactSources.liarsBehind(script.job, fact(3, 4), are(3, 4))).hasSize(2);
    assertThat(FactSources.liarsBehind(script.job, fact(3, 4, 5), are(3, 4))).isEmpty();
    assertThat(FactSources.liarsBehind(script.job, top, are(3, 4))).isEmpty();
    assertThat(FactSources.liarsOnAnyStep(script.job, top, are(3, 4, 7)))
        .containsOnly(name(3), name(4));
    assertThat(FactSources.liarsOnAnyStep(script.job, top, are(5, 6, 7))).hasSize(3);
    assertThat(FactSources.liarsOnAnyStep(script.job, top, are(3, 6, 7))).isEmpty();
  }

  @Test
  void untestedVotersLeaveAFactClearOnlyIfTheyNeverSignedTogether() {
    Fact top = above(above(fact(3, 4), fact(3, 5)), fact(6, 4));

    assertThat(isClearWithout(top, 4, 5, 1)).isTrue();
    assertThat(isClearWithout(top, 3, 5)).isFalse();
    assertThat(isClearWithout(top, 1, 2)).isFalse();
  }

  @Test
  void norIfItsGroupsAreNotAllKnown() {
    List<Fact.Voter> voters = FactSources.voters(List.of(fact(3, 4)));
    Fact earlier = fact(5, 6).toBuilder().addAllVotersBelow(voters).build();
    Fact.Groups.Builder many = Fact.Groups.newBuilder();
    IntStream.range(0, 200).forEach(many::addMembers);
    IntStream.range(0, SignerGroups.MAX_GROUPS)
        .forEach(i -> many.addPlaces(2 * (i % 100)).addPlaces(2 * (100 + i / 100) + 1));
    Fact.Builder huge = above(fact(3, 4)).toBuilder();
    huge.setVotersBelow(0, SignerGroups.entryOf(many.build()));

    assertThat(isClearWithout(above(earlier), 3, 4)).isFalse();
    assertThat(isClearWithout(above(huge.build()), 3, 4)).isFalse();
  }

  private boolean isClearWithout(Fact fact, int... untested) {
    return FactSources.isEachStepClear(
        script.job, fact, it -> IntStream.of(untested).mapToObj(script::id).noneMatch(it::equals));
  }

  @Test
  void aResultIsInDoubtOnlyIfItsConvictsSignedTogether() {
    Fact result = signedAbove(above(fact(3, 4), fact(5, 6)), false, false);

    assertThat(FactSources.liarsInvolved(script.job, result, are(3, 4))).hasSize(2);
    assertThat(FactSources.liarsInvolved(script.job, result, are(1, 3, 5))).isEmpty();
  }

  @Test
  void norCanAGatewayMakeUpAGroup() {
    Fact.Builder forged = signedAbove(above(fact(3, 4), fact(5, 6)), false, false).toBuilder();
    forged.setVotersBelow(0, SignerGroups.above(List.of(fact(3, 5))));

    assertThat(FactSources.liarsInvolved(script.job, forged.build(), are(3, 5))).isEmpty();
    assertRefused(forged.build());
  }

  @Test
  void anyTwoVotersOfAnEarlierReleasesResultMayHaveSignedTogether() {
    List<Fact.Voter> voters = FactSources.voters(List.of(fact(3, 4), fact(5, 6)));
    Fact unsigned = fact().toBuilder().addAllVotersBelow(voters).build();
    Fact.Builder result = unsigned.toBuilder();
    for (int host = 1; host <= 2; host++) {
      var claim = Facts.Claim.of(unsigned, script.job.id(), script.id(host));
      var notes = List.of(SignedNotes.of(unsigned).path(false));
      result.addAllVotes(Facts.sign(List.of(claim), notes, script.signer(host)));
    }

    assertThat(FactSources.liarsInvolved(script.job, result.build(), are(3, 5))).hasSize(2);
    assertThat(FactSources.liarsInvolved(script.job, result.build(), are(3, 7))).isEmpty();
  }

  @Test
  void alsoIfThisReleaseHasFinishedTheJob() {
    List<Fact.Voter> voters = FactSources.voters(List.of(fact(3, 4)));
    Fact earlier = fact(5, 6).toBuilder().addAllVotersBelow(voters).build();
    Fact result = signedAbove(above(above(fact(6, 7), earlier)), false, false);

    assertThat(FactSources.liarsInvolved(script.job, result, are(3, 4))).hasSize(2);
    assertThat(FactSources.liarsInvolved(script.job, result, are(3))).isEmpty();
    assertThat(FactSources.liarsOnAnyStep(script.job, result, are(6, 7))).hasSize(2);
  }

  @Test
  void theGroupsOfAHugeJobAreCutDown() {
    Fact.Groups.Builder many = Fact.Groups.newBuilder();
    IntStream.range(0, 1000).forEach(many::addMembers);
    IntStream.range(0, 9000)
        .forEach(i -> many.addPlaces(2 * (i % 900)).addPlaces(2 * (900 + i / 90) + 1));
    Fact.Builder huge = above(fact(5, 6)).toBuilder();
    huge.setVotersBelow(0, SignerGroups.entryOf(many.build()));
    Fact top = above(huge.build(), fact(3, 4));

    assertThat(top.getVotersBelow(0).getSerializedSize()).isLessThan(13_000);
    assertThat(FactSources.liarsOnAnyStep(script.job, top, are(3, 4))).hasSize(2);
  }

  @Test
  void withNoCollusionAllowedForOnlyACheckedPartOutlivesItsHost() {
    Fact top = above(above(fact(3), fact(4, 5)));

    assertThat(FactSources.liarsBehind(audited, top, are(3))).containsExactly(name(3));
    assertThat(FactSources.liarsBehind(audited, top, are(4))).isEmpty();
  }

  @Test
  void everyHostOfAWholeUniversitySystemIsListed() {
    Fact top = above(padded(fact(5), 100_000), above(fact(3)));

    assertThat(FactSources.liarsBehind(audited, top, are(3))).isNotEmpty();
  }

  @Test
  void aFloodOfSourcesIsCutDownAndHidesNoVoter() {
    Fact top = above(padded(fact(5), 200_000), fact(3));

    assertThat(top.getSerializedSize()).isLessThan(1_500_000);
    assertThat(top.getVotersBelowList()).as("with the groups").hasSize(1 + FactSources.MAX_VOTERS);
    assertThat(FactSources.liarsBehind(audited, top, are(3))).isNotEmpty();
    assertThat(FactSources.liarsBehind(audited, top, are(5))).isNotEmpty();
    assertThat(FactSources.voters(List.of(top)))
        .extracting(Fact.Voter::getMember)
        .contains(name(3), name(5));
  }

  @Test
  void aFullListMayLackVoters() {
    assertThat(FactSources.listsAll(padded(fact(), 255))).isTrue();
    assertThat(FactSources.listsAll(padded(fact(), 256))).isFalse();
  }

  @Test
  void aHostCannotHideTheVotersBelowIt() {
    Fact whole = signedAbove(fact(3, 4), false, false);
    Fact stripped = whole.toBuilder().clearVotersBelow().build();

    assertThat(verify(whole).fact().getVotersBelowList()).as("with the groups").hasSize(3);
    assertRefused(stripped);
    assertRefused(stripped.toBuilder().setVotes(0, fact(1).getVotes(0)).build());
    assertRefused(padded(whole, 1));
  }

  @Test
  void norMarkAFactAsScreenedAlone() {
    Fact half = signedAbove(fact(3, 4), true, false);

    assertThat(verify(signedAbove(fact(3, 4), true, true)).fact().getScreenedForList())
        .containsExactly(7L);
    assertThat(verify(half).fact().getScreenedForList()).isEmpty();
    assertRefused(half.toBuilder().addScreenedFor(7).build());
    assertRefused(signedAbove(fact(3, 4), true, true).toBuilder().addScreenedFor(8).build());
  }

  /** With a vote of host 1, 2 and so on for each mark. */
  private Fact signedAbove(Fact part, boolean... screened) {
    SignedNotes notes =
        SignedNotes.of(CheckItem.newBuilder().addFacts(part).addScreenedFor(7).build());
    Fact.Builder fact = fact().toBuilder();
    for (int i = 0; i < screened.length; i++) {
      var claim = Facts.Claim.of(fact(), script.job.id(), script.id(i + 1));
      fact.addAllVotes(
          Facts.sign(List.of(claim), List.of(notes.path(screened[i])), script.signer(i + 1)));
    }
    notes.addTo(script.job, fact);
    return fact.build();
  }

  private Certified verify(Fact fact) {
    return Certified.verify(script.job, fact, script.env.trust().signatures());
  }

  private void assertRefused(Fact fact) {
    assertThatThrownBy(() -> verify(fact))
        .isInstanceOf(Malformed.class)
        .hasMessageContaining("notes");
  }

  private Fact fact(int... voters) {
    return script.fact(Script.task("any", 1), Script.value("x"), voters);
  }

  private static Fact padded(Fact fact, int count) {
    Fact.Builder padded = fact.toBuilder();
    for (int i = 0; i < count; i++) {
      padded.addSourcesBuilder().setHost(i);
      padded.addVotersBelowBuilder().setMember(i).setMachine(fact.getTaskId());
    }
    return padded.build();
  }

  /** With the lists of both kinds of job. */
  private Fact above(Fact... parts) {
    return fact(1, 2).toBuilder()
        .addAllSources(FactSources.uncheckedHosts(audited, List.of(parts)))
        .addAllVotersBelow(FactSources.votersBelow(List.of(parts)))
        .build();
  }

  private LongPredicate are(int... hosts) {
    return member -> IntStream.of(hosts).anyMatch(host -> name(host) == member);
  }

  private long name(int host) {
    return FactSources.shortName(script.who(host).owner());
  }
}
