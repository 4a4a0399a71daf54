package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.wire.JobRecord;

/** A profile that remembers nothing retries a job, when too few keepers are left to save one. */
class WitnessedSaveTest {
  @ParameterizedTest
  @ValueSource(ints = {5, 6, 8})
  void aSavedJobIsSavedStillAfterTwoLosses(int members) {
    Bench bench = new Bench(1, members).start();
    Chain job = bench.save();
    bench.world.runFor(1_000);
    bench.stations.subList(0, 2).forEach(it -> it.machine.powerOff());
    assertThat(bench.retry(bench.client(), job.record())).isEqualTo(new Submitted.Saved(job.id()));
  }

  @Test
  void alsoAfterAHandOverAndAPowerCut() {
    Bench bench = new Bench(1, 9).start();
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    bench.world.runFor(1_000);
    keepers.subList(0, 3).forEach(it -> it.machine.powerOff());
    bench.world.runFor(60_000);
    assertThat(bench.seated(job.id()).epoch()).isPositive();
    List<Station> left = bench.up();
    left.forEach(it -> it.machine.powerOff());
    left.forEach(it -> it.machine.restart());
    bench.world.runFor(10_000);
    assertThat(bench.retry(bench.client(), job.record())).isEqualTo(new Submitted.Saved(job.id()));
  }

  @Test
  void aJobThatOnlySixKeepersEverHadIsNot() {
    Bench bench = new Bench(1, 8).start();
    JobRecord job =
        bench.await(done -> bench.client().sign(bench.draft().build(), done, _ -> {}), 10_000);
    bench.stations.subList(0, 2).forEach(it -> it.machine.powerOff());
    assertThat(bench.retry(bench.client(), job)).isInstanceOf(Submitted.Unknown.class);
    bench.world.runFor(60_000);
    assertThat(bench.retry(bench.client(), job)).isInstanceOf(Submitted.Unknown.class);
  }
}
