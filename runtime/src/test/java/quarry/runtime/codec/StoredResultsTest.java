package quarry.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** A result stays readable though no encoder writes its kinds and marks any more. */
class StoredResultsTest {
  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/codec/stored-results.txt", delimiter = '|')
  void readsAsItsReleaseShowedIt(String name, String shown, String hex) {
    assertThat(PlainValues.decode(ByteString.fromHex(hex))).as(name).hasToString(shown);
  }
}
