package quarry.peer.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportedResultTest {
  /** The format is judged only after the whole file has been read. */
  @Test
  void keysWhoseHashesCollideAreNoDamage(@TempDir Path folder) throws IOException {
    String members =
        IntStream.range(1024, 2048)
            .mapToObj(it -> Integer.toBinaryString(it).replace("0", "Ab").replace("1", "BA"))
            .map(key -> "\"" + key + "\": 0")
            .collect(Collectors.joining(","));
    Path file = Files.writeString(folder.resolve("export.json"), "{\"value\": {" + members + "}}");
    assertThatThrownBy(() -> ExportedResult.verify(file)).hasMessageContaining("newer release");
  }
}
