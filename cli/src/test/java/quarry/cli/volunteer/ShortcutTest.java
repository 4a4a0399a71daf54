package quarry.cli.volunteer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.Patience;

/** A shortcut passes on a path with any characters in it, and leaves nothing once removed. */
@DisabledOnOs(OS.WINDOWS)
class ShortcutTest {
  @TempDir Path applications;
  @TempDir Path dir;

  @Test
  void aDesktopEntryAsGlibReadsIt() throws Exception {
    assumeTrue(new File("/usr/bin/gio").canExecute(), "needs the libglib2.0-bin package");
    check(ServiceManager.SYSTEMD, "gio", "launch", applications + "/id.desktop");
  }

  @Test
  void aBundlesScript() throws Exception {
    check(ServiceManager.LAUNCHD, applications + "/A Title.app/Contents/MacOS/open");
  }

  private void check(ServiceManager system, String... launch) throws Exception {
    Path mark = dir.resolve("it's \"100%f\" $HOME `a` b\\c");
    Shortcut shortcut = new Shortcut(system, applications, "id", "A Title");
    shortcut.add(List.of("touch", mark.toString()));
    assertThat(new ProcessBuilder(launch).start().waitFor()).isZero();
    assertThat(Patience.await(Duration.ofSeconds(30), () -> Files.exists(mark))).isTrue();
    shortcut.remove();
    assertThat(applications).isEmptyDirectory();
  }
}
