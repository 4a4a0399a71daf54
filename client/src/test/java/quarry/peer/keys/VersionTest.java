package quarry.peer.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class VersionTest {
  /** Peers refuse an update whose command says another version than its archive's name. */
  @Test
  void itIsThatOfTheBuild() {
    assertThat(Path.of(System.getProperty("quarry.root"), "pom.xml"))
        .content()
        .containsPattern("(?m)^  <version>" + Version.CURRENT + "</version>");
  }
}
