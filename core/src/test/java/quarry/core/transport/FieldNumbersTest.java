package quarry.core.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quarry.core.kernel.Protocols;
import quarry.wire.Message;

/** Peers ignore another protocol's messages about work only because their numbers differ. */
class FieldNumbersTest {
  /** Those of stealing, work and bundles. A new protocol adds a row. */
  private static final Map<Integer, List<Integer>> BY_PROTOCOL =
      Map.of(5, List.of(2, 3), 6, List.of(6, 7), 7, List.of(9, 10, 8));

  @Test
  void eachProtocolHasItsOwnForWork() {
    assertThat(BY_PROTOCOL.get(Protocols.OF_THIS_RELEASE.newest()))
        .containsExactly(
            Message.STEALING_FIELD_NUMBER, Message.WORK_FIELD_NUMBER, Message.BUNDLE_FIELD_NUMBER);
    assertThat(BY_PROTOCOL.values().stream().flatMap(List::stream)).doesNotHaveDuplicates();
  }
}
