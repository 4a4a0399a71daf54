package quarry.core.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.facts.Recall;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.SpecimenMessage.Tested;

class SpecimenPassesTest {
  private static final Hash SPECIMEN = Hasher.of("specimen").hash();

  private final Script script = new Script();
  private final SpecimenPasses passes = new SpecimenPasses(SPECIMEN, 1);

  @Test
  void aRunThatIsStillGoingCountsOnlyUntilAMachineHasFailed() {
    tell(1, Tested.newBuilder());
    tell(2, Tested.newBuilder().setOutlasted(true));
    assertThat(passes.has(script.id(2))).isTrue();
    assertThat(passes.all()).containsExactly(digest(1), digest(2));
    assertThat(passes.finished()).containsExactly(digest(1));

    tell(3, Tested.newBuilder().setFailed(true));

    assertThat(passes.has(script.id(2))).isFalse();
    assertThat(passes.all()).containsExactly(digest(1));
  }

  @Test
  void itsOwnFailureTakesItBackToo() {
    tell(2, Tested.newBuilder().setOutlasted(true));
    tell(2, Tested.newBuilder().setFailed(true));

    assertThat(passes.has(script.id(2))).isFalse();
  }

  @Test
  void oneKeeperClearsNobodyHoweverOftenItSaysSo() {
    List<PeerId> keepers = List.of(script.id(1), script.id(2));
    passes.hear(script.id(1), List.of(digest(3), digest(3)), keepers);
    passes.hear(script.id(1), List.of(digest(3)), keepers);
    assertThat(passes.has(script.id(3))).isFalse();

    passes.hear(script.id(2), List.of(digest(3)), keepers);

    assertThat(passes.has(script.id(3))).isTrue();
  }

  private void tell(int host, Tested.Builder word) {
    passes.add(script.signer(host).identity(), word.build());
  }

  private int digest(int host) {
    return Recall.digest(SPECIMEN, script.id(host));
  }
}
