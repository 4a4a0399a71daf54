package quarry.runtime.confine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeatbeltTest {
  @TempDir Path folder;

  @Test
  void aPathIsQuotedAndItsLinksAreFollowed() throws IOException {
    Path real = Files.createDirectory(folder.resolve("zoë \") \\"));
    Path link = Files.createSymbolicLink(folder.resolve("link"), real);
    assertThat(Seatbelt.profile(List.of(link), List.of()))
        .endsWith("(subpath \"" + folder.toRealPath() + "/zoë \\\") \\\\\"))\n");
  }
}
