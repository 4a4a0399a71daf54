package quarry.peer.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.model.Hash;
import quarry.wire.Charter;

/** Nothing is written that could not be read again. */
class LargeFilesTest {
  @TempDir Path folder;

  @Test
  void aRootKeysFileOpensPastTheLimitOfOtherFiles() throws IOException {
    Charter charter = Cooperative.create(folder, "Test", _ -> {}).charter();
    Files.writeString(
        folder.resolve("cooperative.key"),
        "\n".repeat(PrivateFiles.MAX_BYTES),
        StandardOpenOption.APPEND);
    assertThat(Cooperative.open(folder).charter()).isEqualTo(charter);
  }

  @Test
  void aMessageThatIsTooLargeLeavesTheFileReadable() throws IOException {
    var kind = new MessageFile<>("test", Charter.Body.parser(), 100);
    Path file = folder.resolve("file");
    assertThatThrownBy(
            () -> {
              for (int length = 1; length < 100; length++) {
                kind.write(file, Charter.Body.newBuilder().setName("n".repeat(length)).build());
              }
            })
        .hasMessageContaining("is unchanged");
    assertThat(kind.read(file).getName()).hasSizeGreaterThan(50);
  }

  @Test
  void noCharterIsSignedThatPeersWouldRefuse() throws IOException {
    Cooperative cooperative = Cooperative.create(folder, "Test", _ -> {});
    var proofs = IntStream.range(0, 32_000).mapToObj(i -> new Hash(i, 0, 0, 0)).toList();
    assertThatThrownBy(() -> cooperative.lift(proofs)).hasMessageContaining("1 MiB");
    assertThat(Cooperative.open(folder).charter().getBody().getLiftedCount()).isZero();
  }
}
