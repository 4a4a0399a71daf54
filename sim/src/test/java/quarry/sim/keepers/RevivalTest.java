package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Answer;
import quarry.core.client.JobStatus;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.sim.world.SimDisk;
import quarry.sim.world.SimNetwork;
import quarry.wire.JobListing;
import quarry.wire.KeepersMessage;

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
    bench.stations.getFirst().sayJobsAreOver(() -> lies[0]);
    Chain job = start(bench).save();
    lies[0] = true;
    bench.world.runFor(2 * RETENTION_MS);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void keepersThatMissedAHandOverKeepTheJobWhenOnlyThoseWhoLeftAnswer() {
    Bench bench = start(new Bench(1, 10));
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    List<Station> sleepers = keepers.subList(4, 6);
    List<Station> leavers = keepers.subList(6, 8);
    handOverUnseenBy(bench, job, leavers, sleepers);
    sleepers.forEach(keeper -> keeper.machine.powerOff());
    bench.world.runFor(2 * RETENTION_MS);
    assertThat(leavers).noneMatch(station -> station.holds(job.id()));

    List<Station> others = allBut(bench, leavers);
    others.forEach(station -> station.machine.powerOff());
    sleepers.forEach(keeper -> keeper.machine.restart());
    bench.world.runFor(10_000);
    List<Station> lost = keepers.subList(0, 2);
    others.stream().filter(s -> !lost.contains(s)).forEach(s -> s.machine.restart());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void aHandOverThatOnlyThoseWhoLeftHaveSeenOutlastsTheRetention() {
    Bench bench = start(new Bench(1, 11));
    Chain job = bench.save();
    List<Station> leavers = bench.keepersOf(job).subList(5, 8);
    List<Station> others = allBut(bench, leavers);
    handOverUnseenBy(bench, job, leavers, others);
    others.forEach(station -> station.machine.powerOff());
    bench.world.runFor(2 * RETENTION_MS);
    others.forEach(station -> station.machine.restart());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void heirsKeepTheirPromisesWhileTheKeepersAreOff() {
    Bench bench = start(new Bench(1, 11));
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    List<Station> heirs = bench.strangersTo(job);
    handOverUnseenBy(bench, job, keepers.subList(5, 8), heirs);
    bench.stations.forEach(station -> station.machine.powerOff());
    heirs.forEach(heir -> heir.machine.restart());
    bench.world.runFor(2 * RETENTION_MS);
    keepers.subList(1, 8).forEach(keeper -> keeper.machine.restart());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000})
  void keepersOfASavedJobKeepItHoweverLongTheyLackAQuorum(long powerCutAfterMs) {
    Bench bench = start(new Bench(1, 8));
    Chain job = bench.save();
    bench.world.runFor(powerCutAfterMs);
    bench.stations.forEach(station -> station.machine.powerOff());
    bench.stations.subList(0, 4).forEach(station -> station.machine.restart());
    bench.world.runFor(2 * RETENTION_MS);
    bench.stations.subList(4, 8).forEach(station -> station.machine.restart());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void aHalfSavedJobIsGivenUpWhenThoseWhoNeverGotItReturnTooLate() {
    Bench bench = start(new Bench(1, 8));
    Chain job = bench.ticketOf(bench.begin(bench.client(bench.stations.getFirst()), bench.draft()));
    List<Station> absent = bench.stations.subList(4, 8);
    absent.forEach(station -> station.machine.powerOff());
    bench.world.runFor(2 * RETENTION_MS);
    assertThat(bench.up()).allMatch(station -> station.holds(job.id()));
    absent.forEach(station -> station.machine.restart());
    bench.world.runFor(4 * RETENTION_MS);
    assertThat(bench.stations).noneMatch(station -> station.holds(job.id()));
    assertThat(bench.ran).isEmpty();
  }

  /** The unaware do their part in the hand-over, and do not hear that it is decided. */
  private static void handOverUnseenBy(
      Bench bench, Chain job, List<Station> leavers, List<Station> unaware) {
    bench.world.runFor(1_000);
    SimNetwork.Undo deaf =
        bench
            .world
            .network()
            .filter((_, to, message) -> {
              KeepersMessage told = message.getKeepers();
              return unaware.stream().noneMatch(station -> station.machine.equals(to))
                  || !(told.getStand().hasCommit() || told.hasCopy());
            });
    leavers.forEach(leaver -> leaver.keepers.leave(() -> {}));
    assertThat(bench.world.runUntil(() -> leavers.stream().noneMatch(s -> s.sitsIn(job)), 5_000))
        .isTrue();
    bench.world.runFor(200);
    assertThat(unaware.stream().flatMap(station -> station.records().stream()))
        .isNotEmpty()
        .allMatch(record -> record.getHandoversCount() == 0);
    deaf.undo();
  }

  private static List<Station> allBut(Bench bench, List<Station> excepted) {
    return bench.up().stream().filter(station -> !excepted.contains(station)).toList();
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
