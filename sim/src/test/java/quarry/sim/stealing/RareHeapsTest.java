package quarry.sim.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.blobs.Chunks;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Submission;

/** A job with {@code --memory 4g} on an idle grid, in which it fits only three machines. */
class RareHeapsTest {
  private static final int PEERS = 400;

  private final Grid grid = new Grid(2, Fleet.uniform(PEERS));
  private final List<Host> large = grid.pick(3, _ -> true);

  RareHeapsTest() {
    grid.forEveryHost(host -> host.machine().heap().setMib(large.contains(host) ? 8192 : 2048));
    grid.start();
    ByteString code = ByteString.copyFromUtf8("job".repeat(1000));
    Submission.Body draft =
        Submission.Body.newBuilder()
            .setName("m")
            .setRuntimeVersion(1)
            .setCode(Chunks.split("job.jar", code).blob())
            .setRoot(JobSpec.of(Shape.BINARY, 64, 5_000).root())
            .setCollusion(1)
            .setMemoryMib(4096)
            .build();
    grid.newResearcher(0).client(List.of()).submit(draft, _ -> code, _ -> {}, _ -> {});
  }

  @Test
  void anIdlePeerThatItFitsGetsItsRoot() {
    long fromMs = grid.world().nowMs();
    grid.world()
        .runUntil(() -> large.stream().anyMatch(it -> it.machine().startedSteps() > 0), 60_000);
    assertThat(grid.world().nowMs() - fromMs).as("ms until its first step").isLessThan(3_000);
  }

  @Test
  void peersThatItDoesNotFitFallSilent() {
    grid.world().runFor(40_000);
    int[] asks = new int[PEERS];
    grid.world()
        .network()
        .filter((_, to, message) -> {
          asks[to.index()] += message.getStealing().hasAsk() ? 1 : 0;
          return true;
        });
    grid.world().runFor(10_000);
    assertThat(Arrays.stream(asks).max().orElseThrow() / 10)
        .as("requests a second at the busiest lender")
        .isLessThan(100);
  }
}
