package quarry.cli.coop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReleaseCommandTest {
  @Test
  void onlyALaterRuntimeOfTheSameLanguageStandsInForARetiredOne() {
    assertThat(
            Stream.of("java-25.9", "java-25.10", "java-25.11", "java-26.1", "wasm-26.1", "java-x")
                .filter(it -> ReleaseCommand.isLater(it, "java-25.10")))
        .containsExactly("java-25.11", "java-26.1");
  }
}
