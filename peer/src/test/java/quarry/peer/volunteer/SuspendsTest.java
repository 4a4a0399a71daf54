package quarry.peer.volunteer;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuspendsTest {
  /** Stands in for logind's monitor: it notes its process, and prints what gdbus prints. */
  private static final String MONITOR =
      """
      echo $$ >> "$0"
      echo "/org/freedesktop/login1: org.freedesktop.login1.Manager.PrepareForSleep (false,)"
      echo "/org/freedesktop/login1: org.freedesktop.login1.Manager.PrepareForSleep (true,)"
      exec sleep 600
      """;

  @TempDir Path folder;

  @Test
  void theLockIsHeldUntilThePeerHasHandedOverAndIsTakenAgainAfterTheSleep() throws Exception {
    Path processes = folder.resolve("processes");
    BlockingQueue<Runnable> warnings = new LinkedBlockingQueue<>();
    Semaphore wakings = new Semaphore(0);
    Suspends.Sleeper sleeper =
        new Suspends.Sleeper() {
          @Override
          public void doze(Runnable handedOver) {
            warnings.add(handedOver);
          }

          @Override
          public void wake() {
            wakings.release();
          }
        };
    List<String> command = List.of("sh", "-c", MONITOR, processes.toString());
    ProcessHandle second;
    try (Suspends _ = new Suspends(command, Duration.ofMillis(10), sleeper).start()) {
      Runnable handedOver = warnings.take();
      ProcessHandle first = latest(processes);
      assertThat(wakings.availablePermits()).isZero();
      handedOver.run();
      eventually("it lets go", () -> !first.isAlive());
      wakings.acquire();
      warnings.take();
      second = latest(processes);
      assertThat(second.pid()).isNotEqualTo(first.pid());
    }
    eventually("it leaves no process", () -> !second.isAlive());
  }

  private static ProcessHandle latest(Path processes) throws IOException {
    return ProcessHandle.of(Long.parseLong(Files.readAllLines(processes).getLast())).orElseThrow();
  }
}
