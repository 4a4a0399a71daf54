package quarry.core.facts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.Script;
import quarry.core.job.Job;
import quarry.model.Malformed;
import quarry.wire.Fact;

class SourcesTest {
  private final Script script = new Script();

  private final Job audited = script.job(0, 0, 0);

  @Test
  void convictsVoidTheFactThatTheyAloneSignedAndNoneAboveIt() {
    Fact top = above(fact(3, 4));
    for (int level = 0; level < 40; level++) {
      top = above(top, fact(3, 5), fact(6, 4));
    }

    assertThat(FactSources.liarsBehind(script.job, fact(3, 4), are(3, 4))).hasSize(2);
    assertThat(FactSources.liarsBehind(script.job, fact(3, 4, 5), are(3, 4))).isEmpty();
    assertThat(FactSources.liarsBehind(script.job, top, are(3, 4))).isEmpty();
    assertThat(FactSources.liarsInvolved(script.job, top, are(3, 4)))
        .containsOnly(name(3), name(4));
    assertThat(FactSources.liarsInvolved(script.job, top, are(3, 7))).isEmpty();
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
    assertThat(top.getVotersBelowList()).hasSize(FactSources.MAX_VOTERS);
    assertThat(FactSources.liarsBehind(audited, top, are(3))).isNotEmpty();
    assertThat(FactSources.liarsBehind(audited, top, are(5))).isNotEmpty();
    assertThat(FactSources.liarsInvolved(script.job, top, are(3, 5))).isNotEmpty();
  }

  @Test
  @ExpectedToFail(value = "the list of voters is unsigned", withExceptions = AssertionError.class)
  void aHostCannotHideTheVotersBelowIt() {
    Fact stripped = above(fact(3, 4)).toBuilder().clearVotersBelow().build();

    assertThatThrownBy(
            () -> Certified.verify(script.job, stripped, script.env.trust().signatures()))
        .isInstanceOf(Malformed.class);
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
        .addAllVotersBelow(FactSources.voters(List.of(parts)))
        .build();
  }

  private LongPredicate are(int... hosts) {
    return member -> IntStream.of(hosts).anyMatch(host -> name(host) == member);
  }

  private long name(int host) {
    return FactSources.shortName(script.who(host).owner());
  }
}
