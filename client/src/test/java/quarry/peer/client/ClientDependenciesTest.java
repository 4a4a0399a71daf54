package quarry.peer.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientDependenciesTest {
  @ParameterizedTest
  @ValueSource(strings = {"io/netty", "org/sqlite", "quarry/peer/http", "quarry/runtime/sandbox"})
  void aUserOfTheClientGetsNoServerOrSandbox(String folder) {
    assertThat(GridClient.class.getResource("/" + folder)).isNull();
  }
}
