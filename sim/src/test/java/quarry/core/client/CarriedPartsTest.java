package quarry.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.model.Rope;
import quarry.model.TopJoins;
import quarry.model.Values;
import quarry.wire.Failure;
import quarry.wire.Outcome;
import quarry.wire.Vertex;

class CarriedPartsTest {
  @Test
  @ExpectedToFail(
      value = "a range is carried whole or not at all",
      withExceptions = AssertionError.class)
  void aFailureCarriesTheFirstPartsOfARangeThatIsTooLarge() {
    Rope range =
        Values.listOf(Collections.nCopies(20, Rope.of(ByteString.copyFrom(new byte[1 << 20]))));
    Outcome thrown = Outcome.newBuilder().setFailure(Failure.getDefaultInstance()).build();
    Outcome failed = TopJoins.failed(Vertex.Kind.CONCAT, List.of(20, 20), List.of(range), thrown);
    assertThat(Values.countOf(Rope.parse(failed.getFailure().getValuesBefore()))).isPositive();
  }
}
