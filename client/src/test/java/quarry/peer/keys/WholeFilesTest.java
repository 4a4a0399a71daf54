package quarry.peer.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WholeFilesTest {
  @TempDir Path dir;

  @Test
  void aLinkToANewFileStaysALink() throws IOException {
    Path link = Files.createSymbolicLink(dir.resolve("link"), dir.resolve("value"));
    WholeFiles.write(link, out -> out.write('7'));
    assertThat(link).isSymbolicLink();
    assertThat(dir.resolve("value")).hasContent("7");
  }

  @Test
  void aLogThatIsNamedByItsDescriptorKeepsWhatComesBeforeAndAfter() throws IOException {
    Path log = dir.toRealPath().resolve("log");
    try (FileOutputStream script = new FileOutputStream(log.toFile(), true);
        Stream<Path> descriptors = Files.list(Path.of("/dev/fd"))) {
      script.write('a');
      Path name = descriptors.filter(it -> leadsTo(it, log)).findFirst().orElseThrow();
      WholeFiles.write(name, out -> out.write('b'));
      script.write('c');
    }
    assertThat(log).hasContent("abc");
  }

  private static boolean leadsTo(Path descriptor, Path file) {
    try {
      return Files.isSameFile(descriptor, file);
    } catch (IOException closed) {
      return false;
    }
  }
}
