package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.job.AwaitedJobs;
import quarry.core.keepers.record.Chain;
import quarry.sim.world.Machine;

/** Laptops keep a running job, and servers that came later keep a stage that reads it. */
class SleepingInputTest {
  private final Bench bench = new Bench(1, 8).start();

  @Test
  void theStageOutwaitsAnHourInWhichTheLaptopsSleep() {
    List<Station> laptops = List.copyOf(bench.stations);
    Chain input = bench.save();
    for (int i = 0; i < 8; i++) {
      var owner = bench.world.cooperative().newOwner(i % 3, true);
      Station server = new Station(bench, bench.world.addMachine(i % 3, owner));
      server.boot();
      bench.stations.add(server);
    }
    bench.world.runFor(60_000);
    Chain stage =
        bench.save(bench.draft().setAdditions(AwaitedJobs.encode(List.of(input.id().bytes()))));
    laptops.forEach(it -> it.machine.pause(Machine.SleepClock.LEAPS));
    bench.world.runFor(Duration.ofHours(1).toMillis());

    assertThat(bench.status(stage.id()).chain().hasEnded()).isFalse();
  }
}
