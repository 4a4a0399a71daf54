package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.client.JobStatus;
import quarry.core.keepers.record.Chain;
import quarry.core.kernel.Timings;
import quarry.sim.world.Machine;
import quarry.wire.Progress;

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

  @ParameterizedTest(name = "{0} members, {1} lost and {2} restored")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          5 | 1 | 1 | But 4 restarted, 1 with a restored or emptied folder, and must
          8 | 1 | 2 | But 7 restarted, 2 with a restored or emptied folder, and must
          5 | 2 | 0 | But 3 restarted and must
          """)
  void keepersThatCannotCatchUpAreCountedAndSayWhy(
      int members, int lost, int restored, String why) {
    Bench bench = new Bench(1, members).start();
    Chain job = bench.save();
    bench.stations.forEach(it -> it.machine.powerOff());
    bench
        .stations
        .subList(0, restored)
        .forEach(it -> it.machine.disk().restoreFiles(it.machine.disk().snapshot()));
    int up = members - lost;
    bench.stations.subList(0, up).forEach(it -> it.machine.restart());
    bench.world.runFor(60_000);
    JobStatus status = bench.status(job.id());
    assertThat(status.keepersAnswering()).isEqualTo(up);
    assertThat(status.isStranded()).isTrue();
    assertThat(status.progress().getTasksDone()).isEqualTo(7);
    assertThat(status.progress().getWaitReason())
        .contains("with %d members online: %d of the job's".formatted(members, up), why)
        .endsWith("before voting");

    bench.stations.subList(up, members).forEach(it -> it.machine.restart());
    bench.world.runFor(60_000);
    status = bench.status(job.id());
    assertThat(status.keepersAnswering()).isEqualTo(members);
    assertThat(status.keepersCatchingUp()).isZero();
  }

  @Test
  void aKeeperThatIsUpButHasLostItsSeatIsAccountedFor() {
    Bench bench = new Bench(1, 5).start();
    Chain job = bench.save();
    List<Station> away = bench.stations.subList(0, 2);
    away.forEach(it -> it.machine.pause(Machine.SleepClock.LEAPS));
    bench.world.runFor(60_000);
    bench.stations.subList(2, 4).forEach(it -> it.machine.powerOff());
    away.forEach(it -> it.machine.resume());
    bench.world.runFor(60_000);
    assertThat(bench.status(job.id()).progress().getWaitReason())
        .contains("only 2 of the job's 5", "Seats vacated in an absence: 1");
  }

  @Test
  void aWaitIsNamedWhicheverStalledKeeperKnowsOfIt() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    keepers.forEach(it -> it.progress = report(9, 0).setIsLagging(true).build());
    keepers.get(0).progress = report(8, 0).build();
    keepers.get(1).progress = report(7, Timings.EXPLAIN_MS - 1).build();
    keepers.get(2).progress = report(6, 9_000).setWaitReason("no peer is free").build();
    assertThat(bench.status(job.id()).progress().getWaitReason()).isEqualTo("no peer is free");
  }

  private static Progress.Builder report(long cpuMicros, long stalledMs) {
    return Progress.newBuilder().setCpuMicros(cpuMicros).setMsSinceProgress(stalledMs);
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
