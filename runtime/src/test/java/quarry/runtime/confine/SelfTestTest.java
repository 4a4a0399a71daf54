package quarry.runtime.confine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import quarry.runtime.ChildJvm;

class SelfTestTest {
  @TempDir Path folder;

  @Test
  void aLimitThatIsAcceptedAndIgnoredIsNotReported() throws IOException {
    String report = SelfTest.around(() -> "low integrity", Files.createFile(folder.resolve("a")));
    assertThat(SelfTest.findings(report)).contains("not " + SelfTest.ALL_DENIED);
  }

  @Test
  void whatFailedAlreadyIsNotCountedAsDenied() throws IOException {
    // A folder cannot be opened for writing.
    assertThat(SelfTest.around(() -> "", folder))
        .startsWith("not denied")
        .containsPattern("not tested: [a-z, ]*writing files");
  }

  @Test
  void norIsAFileThatHasGone() throws IOException {
    Path scratch = Files.createFile(folder.resolve("a"));
    assertThat(SelfTest.findings(SelfTest.around(() -> "" + scratch.toFile().delete(), scratch)))
        .contains(
            "not denied: the network, starting programs; not tested: reading files, writing files");
  }

  @Test
  void anEarlierReleasesReportHasNoFindings() {
    assertThat(SelfTest.findings("seccomp; Landlock 6 on new threads")).isEmpty();
  }

  @Test
  void thisSystemDeniesWhatTheManualSays() throws Exception {
    Path scratch = Files.createFile(folder.resolve("a"));
    String report = ChildJvm.run(List.of(), Confined.class, scratch.toString()).getLast();
    String expected = SelfTest.ALL_DENIED;
    if (OS.WINDOWS.isCurrentOs()) {
      expected = "denied: writing files, starting programs; not denied: reading files, the network";
    } else if (report.contains("no Landlock")) {
      expected = "denied: writing files, the network, starting programs; not denied: reading files";
    }
    assertThat(SelfTest.findings(report)).contains(expected);
  }

  static final class Confined {
    private Confined() {}

    static void main(String[] arguments) throws IOException {
      System.out.println(SelfTest.around(Confinement::apply, Path.of(arguments[0])));
    }
  }
}
