package quarry.runtime.job;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.model.inputs.InputPacker;

class ChangedInputsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"1", "456", "30000"})
  void aFileThatIsReplacedBeforeItIsReadIsRefused(String later) throws IOException {
    Path file = Files.writeString(folder.resolve("a"), "123");
    InputPacker packer = new InputPacker().add(file);
    Path draft = Files.writeString(folder.resolve("draft"), later);
    Files.setLastModifiedTime(draft, Files.getLastModifiedTime(file));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    assertThatThrownBy(() -> packer.pack(InputPacker.Progress.NONE))
        .hasMessageContaining(file + " changed while it was read");
  }

  @Test
  void soIsALinkThatPassesToAnotherFolder() throws IOException {
    Files.writeString(Files.createDirectory(folder.resolve("v1")).resolve("dose"), "2");
    Files.writeString(Files.createDirectory(folder.resolve("v2")).resolve("dose"), "250");
    Path link = Files.createSymbolicLink(folder.resolve("now"), folder.resolve("v1"));
    InputPacker packer = new InputPacker().add(link);
    Files.delete(link);
    Files.createSymbolicLink(link, folder.resolve("v2"));
    assertThatThrownBy(() -> packer.pack(InputPacker.Progress.NONE))
        .hasMessageContaining("changed while it was read");
  }
}
