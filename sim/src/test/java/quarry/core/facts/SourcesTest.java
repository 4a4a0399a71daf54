package quarry.core.facts;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.job.Job;
import quarry.wire.Fact;

class SourcesTest {
  private final Script script = new Script();

  @Test
  void aPartIsFoundAtAnyDepthAndOnlyIfAllItsVotersLie() {
    Certified top = above(fact(3, 4));
    for (int level = 0; level < 40; level++) {
      top = above(top, fact(3, 5), fact(6, 4));
    }
    assertThat(liarsBehind(top, 3, 4)).containsExactly(name(3), name(4));
    assertThat(liarsBehind(top, 3)).isEmpty();
    assertThat(liarsBehind(top, 3, 6)).isEmpty();
    assertThat(liarsBehind(top, 4, 5)).isEmpty();
    assertThat(top.fact().getSourcesList()).hasSize(3);
  }

  @Test
  void aFloodOfSourcesIsCutDownAndHidesNoVoter() {
    Fact.Source.Builder source =
        Fact.Source.newBuilder().setCheckers(ByteString.copyFrom(new byte[101]));
    Certified padded =
        fact(5, 6)
            .withSources(
                LongStream.range(0, 50_000).mapToObj(it -> source.setHost(it).build()).toList());
    Certified top = above(padded, fact(3, 4));
    assertThat(top.fact().getSerializedSize()).isLessThan(400_000);
    assertThat(liarsBehind(top, 3, 4)).isNotEmpty();
    assertThat(liarsBehind(top, 5, 6)).isNotEmpty();
    assertThat(liarsBehind(top, 3, 6)).isEmpty();
  }

  @Test
  void aHostWithTooManyCheckersCountsAsCheckedByAnyoneElse() {
    Fact.Source.Builder source =
        Fact.Source.newBuilder().setHost(name(3)).setCheckers(ByteString.copyFrom(new byte[9000]));
    Certified top = above(above(fact(5, 6).withSources(List.of(source.build()))), fact(3, 4));
    assertThat(liarsBehind(top, 3, 7)).containsExactly(name(3), name(7));
    assertThat(liarsBehind(top, 3)).isEmpty();
  }

  @Test
  void aFactThatIsMadeAgainFromSoundPartsIsSound() {
    Set<Long> liars = Set.of(name(3), name(4));
    Certified outvoted = fact(3, 4, 5);
    Fact.Source.Builder source =
        Fact.Source.newBuilder().setHost(name(3)).setCheckers(ByteString.copyFrom(new byte[9000]));
    Certified busy = fact(5, 6).withSources(List.of(source.build()));
    for (Certified part : List.of(outvoted, busy)) {
      assertThat(liarsBehind(part, 3, 4)).isEmpty();
      assertThat(liarsBehind(above(part), 3, 4)).isNotEmpty();
      assertThat(liarsBehind(above(liars, above(liars, part, part), busy), 3, 4)).isEmpty();
    }
    assertThat(liarsBehind(above(liars, outvoted), 3, 4, 5)).isNotEmpty();
    assertThat(liarsBehind(above(liars, outvoted, fact(3, 4)), 3, 4)).isNotEmpty();
  }

  @Test
  void withNoCollusionAllowedForACheckedPartOutlivesItsHost() {
    Job job = script.job(0, 0, 0);
    Set<Long> liars = Set.of(name(3));
    for (int[] voters : new int[][] {{3, 4}, {3}}) {

      Fact signed = script.fact(Script.task("any", 1), Script.value("x"), voters);
      Certified part = Certified.verify(job, signed, script.env.trust().signatures());
      Fact top =
          fact(1, 2).withSources(Sources.above(job, List.of(part), Set.of(), _ -> false)).fact();
      assertThat(Sources.liarsBehind(job, top, liars, liars::contains))
          .hasSize(2 - voters.length)
          .isEqualTo(Sources.liarsBehind(job, signed, liars, liars::contains));
    }
  }

  private Certified fact(int... voters) {
    Fact fact = script.fact(Script.task("any", 1), Script.value("x"), voters);
    return Certified.verify(script.job, fact, script.env.trust().signatures());
  }

  private Certified above(Certified... parts) {
    return above(Set.of(), parts);
  }

  private Certified above(Set<Long> liars, Certified... parts) {
    return fact(1, 2)
        .withSources(Sources.above(script.job, List.of(parts), liars, liars::contains));
  }

  private List<Long> liarsBehind(Certified fact, Integer... hosts) {
    Set<Long> liars = Set.copyOf(List.of(hosts).stream().map(this::name).toList());
    return Sources.liarsBehind(script.job, fact.fact(), liars, liars::contains);
  }

  private long name(int host) {
    return Sources.shortName(script.who(host).owner());
  }
}
