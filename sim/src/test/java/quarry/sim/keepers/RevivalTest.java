package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.client.Answer;
import quarry.core.client.JobStatus;
import quarry.core.keepers.Chain;
import quarry.model.Hash;
import quarry.sim.world.SimDisk;
import quarry.wire.JobListing;
import quarry.wire.Message;
import quarry.wire.Stand;

/**
 * Keepers that are apart for longer than the retention: what they drop, and what they must keep.
 */
class RevivalTest {
  private static final long RETENTION_MS = 60_000;

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 2", "true, 0", "true, 2"})
  void threeSleepersAndOldBackupsDoNotEndACancelledJobAgain(boolean handedOver, int backups) {
    Bench bench = start(new Bench(1, handedOver ? 9 : 8));
    Chain job = bench.save();
    if (handedOver) {
      bench.keepersOf(job).getLast().machine.powerOff();
      bench.awaitWholeCommittee(job.id(), 20_000);
    }
    List<Station> keepers = bench.keepersOf(bench.seated(job.id()));
    List<SimDisk.Snapshot> disks = keepers.stream().map(k -> k.machine.disk().snapshot()).toList();
    List<Station> sleepers = keepers.subList(5, 8);
    sleepers.forEach(keeper -> keeper.machine.powerOff());
    cancel(bench, job.id());
    bench.world.runFor(2 * RETENTION_MS);
    assertThat(bench.up()).noneMatch(station -> station.holds(job.id()));

    bench.up().forEach(station -> station.machine.powerOff());
    for (int i = 0; i < backups; i++) {
      keepers.get(i).machine.disk().restore(disks.get(i));
    }
    keepers.forEach(keeper -> keeper.machine.restart());
    bench.finish(job.id());
    bench.world.runFor(20_000);

    assertThat(bench.<Answer<JobStatus>>await(d -> bench.client().status(job.id(), d), 10_000))
        .isInstanceOf(Answer.Unknown.class);
    assertThat(bench.up()).noneMatch(station -> station.holds(job.id()));
    assertThat(bench.isRunning(job.id())).isFalse();
  }

  @Test
  void oneKeepersWordThatTheJobIsOverDoesNotMakeTheOthersDropIt() {
    Bench bench = new Bench(1, 8);
    boolean[] lies = {false};
    bench
        .stations
        .getFirst()
        .machine
        .wrap(env ->
            env.withNetwork((to, message) -> {
              Message.Builder told = message.toBuilder();
              if (lies[0] && message.getKeepers().hasStand()) {
                told.getKeepersBuilder()
                    .getStandBuilder()
                    .setStatus(Stand.Status.ABANDONED)
                    .setSuperseded(true);
              }
              env.network().send(to, told.build());
            }));
    Chain job = start(bench).save();
    lies[0] = true;
    bench.world.runFor(2 * RETENTION_MS);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void keepersOfASavedJobKeepItHoweverLongTheyLackAQuorum() {
    Bench bench = start(new Bench(1, 8));
    Chain job = bench.save();
    bench.world.runFor(1_000);
    bench.stations.forEach(station -> station.machine.powerOff());
    bench.stations.subList(0, 4).forEach(station -> station.machine.restart());
    bench.world.runFor(2 * RETENTION_MS);
    bench.stations.subList(4, 8).forEach(station -> station.machine.restart());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  private static Bench start(Bench bench) {
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(RETENTION_MS));
    return bench.start();
  }

  private static void cancel(Bench bench, Hash id) {
    bench.<Answer<JobStatus>>await(done -> bench.client().cancel(id, done), 10_000);
    assertThat(bench.end(id).state()).isEqualTo(JobListing.State.CANCELLED);
  }
}
