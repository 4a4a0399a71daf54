package quarry.cli.coop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.wire.PeerListing;

class ReleaseCommandTest {
  @Test
  void keepersAreNotShutOutThoughTheyAreFew() {
    List<PeerListing> peers =
        IntStream.range(0, 100)
            .mapToObj(i -> PeerListing.newBuilder().setAlwaysOn(i < 8).build())
            .toList();
    assertThatThrownBy(() -> ReleaseCommand.requireFewBehind(peers, PeerListing::getAlwaysOn))
        .hasMessageContaining("8 of the 8 always-on peers");
  }

  @Test
  void onlyALaterRuntimeOfTheSameLanguageStandsInForARetiredOne() {
    assertThat(
            Stream.of("java-25.9", "java-25.10", "java-25.11", "java-26.1", "wasm-26.1", "java-x")
                .filter(it -> ReleaseCommand.isLater(it, "java-25.10")))
        .containsExactly("java-25.11", "java-26.1");
  }
}
