package quarry.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import quarry.peer.keys.Address;

@EnabledOnOs(OS.LINUX)
class PriorityTest {
  private static final String MARK = "-Dquarry.test=priority";

  @TempDir Path folder;

  @Test
  void aDedicatedPeersWorkerRunsJustBelowIt() throws IOException {
    Hooks hooks =
        new Hooks() {
          @Override
          public List<String> workerFlags() {
            return List.of(MARK);
          }
        };
    DaemonOptions options = DaemonOptions.dedicated(new Address("127.0.0.1", 0), 1).with(hooks);
    try (Daemon _ = Daemon.start(TestCooperative.in(folder).join("owner").folder(), options)) {
      eventually("it has started", () -> worker().isPresent());
      assertThat(niceness(worker().orElseThrow()))
          .isEqualTo(Math.min(19, niceness(ProcessHandle.current()) + 3));
    }
  }

  private static Optional<ProcessHandle> worker() {
    return ProcessHandle.current()
        .children()
        .filter(
            it -> words(it).startsWith(System.getProperty("java.home")) && words(it).contains(MARK))
        .findFirst();
  }

  /** The JDK gives only the start of a long command line. */
  private static String words(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"));
    } catch (IOException hasEnded) {
      return "";
    }
  }

  private static int niceness(ProcessHandle process) throws IOException {
    return Integer.parseInt(
        Files.readString(Path.of("/proc/" + process.pid() + "/stat")).split(" ", -1)[18]);
  }
}
