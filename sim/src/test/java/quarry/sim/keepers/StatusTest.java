package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.client.JobStatus;
import quarry.core.keepers.Chain;

/** What keepers report beside a job's record. */
class StatusTest {
  @Test
  void everyKeeperThatAnswersIsCounted() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    for (Station via : bench.up()) {
      assertThat(bench.status(job.id(), via).keepersAnswering()).isEqualTo(8);
    }
    bench.keepersOf(job).getLast().machine.powerOff();
    assertThat(bench.status(job.id(), bench.up().getFirst()).keepersAnswering()).isEqualTo(7);
  }

  @Test
  void theLastProgressOutlivesAllThatSawTheJobRun() {
    Bench bench = new Bench(1, 12).start();
    Chain done = bench.save();
    Chain cancelled = bench.save();
    bench.world.runFor(5_000);
    bench.finish(done.id());
    bench.<Object>await(end -> bench.client().cancel(cancelled.id(), end::accept), 10_000);
    for (Station first : bench.up()) {
      bench.join();
      bench.world.runFor(10_000);
      first.machine.powerOff();
    }
    for (Chain job : List.of(done, cancelled)) {
      JobStatus status = bench.status(job.id(), bench.up().getLast());
      assertThat(status.chain().hasEnded()).isTrue();
      assertThat(status.progress().getTasksDone()).isEqualTo(7);
      assertThat(status.chain().account().getEndedMs() - job.job().body().getCreatedMs())
          .isBetween(4_000L, 8_000L);
    }
  }
}
