package quarry.peer.workers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.job.Job;
import quarry.runtime.job.JobPackage;
import quarry.wire.StepReport;

/** Workers that fail without ending. */
@Timeout(60)
class FrozenWorkerTest {
  @TempDir Path folder;

  @Test
  void aStoppedWorkerIsReplaced() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 101)) {
      peer.await(peer.solve(peer.job(fib(5))));
      ProcessHandle worker = peer.processes().getFirst();
      new ProcessBuilder("sh", "-c", "kill -STOP " + worker.pid()).start().waitFor();

      CompletableFuture<StepReport> report = peer.solve(peer.job(fib(10)));
      for (int i = 0; i < 2 * WorkerPulse.FROZEN_TICKS && worker.isAlive(); i++) {
        tick(peer, 20);
      }

      assertThat(worker.isAlive()).isFalse();
      assertThat(peer.valueOf(peer.await(report))).isEqualTo(55L);
    }
  }

  @Test
  void aWorkerWhoseStepIsPausedStays() throws Exception {
    try (LonePeer peer = new LonePeer(folder, 102)) {
      peer.await(peer.solve(peer.job(fib(5))));
      ProcessHandle worker = peer.processes().getFirst();
      Job job = peer.job(fib(60));
      peer.workers.run(job, LonePeer.root(job), _ -> {}).setPaused(true);

      for (int i = 0; i < 2 * WorkerPulse.FROZEN_TICKS; i++) {
        tick(peer, 100);
      }

      assertThat(worker.isAlive()).isTrue();
    }
  }

  @Test
  void aStartThatFindsNoThreadIsTriedAgain() throws Exception {
    AtomicBoolean isAtLimit = new AtomicBoolean(true);
    WorkerCommand command =
        options -> {
          if (isAtLimit.getAndSet(false)) {
            throw new OutOfMemoryError("unable to create native thread");
          }
          return WorkerCommand.BUILT_IN.builder(options);
        };
    JobPackage job = fib(10);
    try (LonePeer peer = new LonePeer(folder, Map.of(job.runtime(), command), 103)) {
      assertThat(peer.valueOf(peer.await(peer.solve(peer.job(job))))).isEqualTo(55L);
    }
  }

  private JobPackage fib(int n) throws Exception {
    Path source = Path.of(System.getProperty("quarry.root"), "examples/Fib.java");
    return JobPackage.prepare(source, List.of("" + n), List.of(), folder);
  }

  private static void tick(LonePeer peer, long ms) throws InterruptedException {
    long endNanos = System.nanoTime() + 1_000_000 * ms;
    peer.workers.tick();
    peer.passUntil(() -> System.nanoTime() - endNanos > 0);
  }
}
