package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.quarry;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.grid.JavaProcess;
import quarry.cli.grid.Ports;
import quarry.peer.http.Access;

/**
 * What the operating system charges to a volunteer's peer and its workers. Only upper bounds are
 * asserted, and spans are measured in CPU time, so that a busy machine cannot fail the test.
 */
@Timeout(180)
class CpuUseTest {
  private static final int MACHINE_CORES = Runtime.getRuntime().availableProcessors();
  private static final int CAP_CORES = Math.max(1, MACHINE_CORES / 4);
  private static final long POLL_MS = 200;

  @TempDir Path dir;
  private Process peer;

  @Test
  void longLoopsKeepToAQuarterOfTheCoresAndAPauseStopsThem() throws Exception {
    Path cooperative = dir.resolve("cooperative");
    Path invitation = dir.resolve("invitation");
    Path profile = dir.resolve("profile");
    String address = new Ports().next().toString();
    quarry("init", "Test", "--dir", cooperative, "--members=1", "--contact", address)
        .expect(Exit.OK);
    quarry("invite", "member", "--researcher", "--dir", cooperative, "-o", invitation)
        .expect(Exit.OK);
    quarry("join", invitation, "--profile", profile).expect(Exit.OK);
    // The worst case: no sensor ever holds it back.
    quarry("limits", "when_busy=yes", "on_battery=yes", "--profile", profile).expect(Exit.OK);
    List<String> args = List.of("peer", "--profile=" + profile, "--listen=" + address);
    peer = JavaProcess.forPeer(Quarry.class, args, dir.resolve("log")).start();
    try {
      while (!Files.exists(profile.resolve(Access.TOKEN_FILE_NAME))) {
        Thread.sleep(POLL_MS);
      }
      Path tree = Shell.example("Tree");
      quarry(
              "submit",
              tree,
              "--profile",
              profile,
              "--collusion=0",
              "--detach",
              "--",
              "binary",
              4096,
              20_000)
          .expect(Exit.OK);
      // Until it has started up and compiled the job.
      coresUsedOver(2.0 + CAP_CORES);
      double cores = coresUsedOver(3.0 * CAP_CORES);
      System.out.printf("%.2f of %d cores, with a cap of %d%n", cores, MACHINE_CORES, CAP_CORES);
      assertThat(cores).isLessThanOrEqualTo(CAP_CORES + 0.05 * MACHINE_CORES);

      quarry("pause", "--profile", profile).expect(Exit.OK);
      double atPause = cpuSeconds();
      Thread.sleep(3000);
      assertThat(cpuSeconds() - atPause).as("CPU time after the pause").isLessThan(2.0 * CAP_CORES);
    } finally {
      JavaProcess.kill(peer.toHandle());
      peer.waitFor();
    }
  }

  private double coresUsedOver(double cpuSeconds) throws InterruptedException {
    long startNanos = System.nanoTime();
    double start = cpuSeconds();
    double used = 0;
    while (used < cpuSeconds) {
      Thread.sleep(POLL_MS);
      used = cpuSeconds() - start;
    }
    return used / ((System.nanoTime() - startNanos) / 1e9);
  }

  private double cpuSeconds() {
    return Stream.concat(Stream.of(peer.toHandle()), peer.descendants())
        .mapToDouble(it -> it.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000.0)
        .sum();
  }
}
