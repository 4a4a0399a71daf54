package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.core.keepers.record.Chain;
import quarry.core.kernel.Disk;
import quarry.sim.world.Machine;
import quarry.sim.world.SimDisk;
import quarry.sim.world.SimNetwork;
import quarry.wire.JobListing;

/** A first keeper whose disk is empty must not pass for one that remembers having cast no vote. */
class SecondEndTest {
  /** Nobody lies, no backup is restored, and one database is lost at a time, ten minutes apart. */
  @Test
  void threeDamagedDatabasesAndASplitGiveNoSecondEnd() {
    Bench bench = new Bench(1, 70).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    List<Station> keepers = bench.keepersOf(job);
    List<Station> cutOff = new ArrayList<>(keepers.subList(5, 8));
    SimNetwork.Undo split = split(bench, cutOff);
    cancel(bench, job, keepers.subList(0, 5));
    for (Station keeper : keepers.subList(0, 3)) {
      bench.world.runFor(600_000);
      swapDisk(keeper, SimDisk.Snapshot.EMPTY);
    }
    bench.world.runFor(600_000);
    cutOff.addAll(keepers.subList(0, 3));
    split.undo();
    split(bench, cutOff);
    assertNoValue(bench, job, cutOff);
  }

  /** The liar's only lie is to go back to what it knew before the cancellation. */
  @Test
  void twoEmptyDisksAndOneLiarGiveNoSecondEnd() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    List<Station> keepers = bench.keepersOf(job);
    Station liar = keepers.get(2);
    SimDisk.Snapshot beforeItsVote = liar.machine.disk().snapshot();
    SimNetwork.Undo split = split(bench, keepers.subList(5, 8));
    cancel(bench, job, keepers.subList(0, 5));
    split.undo();
    split(bench, keepers.subList(3, 5));
    keepers.subList(0, 2).forEach(keeper -> swapDisk(keeper, SimDisk.Snapshot.EMPTY));
    swapDisk(liar, beforeItsVote);
    assertNoValue(bench, job, keepers.subList(5, 8));
  }

  /** Five members, five keepers, and nothing but two lost databases and a split. */
  @Test
  void twoEmptyDisksGiveNoSecondEndOnASmallGrid() {
    Bench bench = new Bench(1, 5).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    List<Station> keepers = bench.keepersOf(job);
    SimNetwork.Undo split = split(bench, keepers.subList(3, 5));
    cancel(bench, job, keepers.subList(0, 3));
    split.undo();
    split(bench, keepers.subList(2, 3));
    keepers.subList(0, 2).forEach(keeper -> swapDisk(keeper, SimDisk.Snapshot.EMPTY));
    assertNoValue(bench, job, keepers.subList(3, 5));
  }

  /** The four cannot tell this from one lost machine and two restarts, which they must outlive. */
  @Test
  @ExpectedToFail(
      value = "five keepers withstand only one drive that goes back to an image of itself",
      withExceptions = AssertionError.class)
  void twoDriveImagesGiveNoSecondEndOnASmallGrid() {
    restoreBackupsOnFiveMembers(2);
  }

  /**
   * A bare quorum cancels the job, and all but its last forget that: by a Backup of the files, an
   * Image of the drive or an Empty disk. Once the one that remembers is back, all agree.
   */
  @ParameterizedTest(name = "{0} members, {1}")
  @CsvSource({
    "5, BB", "5, BI", "5, BE", "5, IE", "4, BB", "4, BI", "4, IE", "6, BBB", "6, IBE", "7, IEE",
    "8, BBBB", "8, IIBB", "8, IIEE", "8, IIBE"
  })
  void oneKeeperThatRemembersIsEnough(int members, String disks) {
    Bench bench = new Bench(1, members).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    List<Station> keepers = bench.keepersOf(job);
    List<SimDisk.Snapshot> backups =
        keepers.stream().map(keeper -> keeper.machine.disk().snapshot()).toList();
    int quorum = job.committee().shape().quorum();
    List<Station> unaware = new ArrayList<>(bench.stations);
    unaware.removeAll(keepers.subList(0, quorum));
    SimNetwork.Undo split = split(bench, unaware);
    cancel(bench, job, keepers.subList(0, quorum));
    split.undo();
    split = split(bench, keepers.subList(quorum - 1, quorum));
    for (int i = 0; i < quorum - 1; i++) {
      Machine machine = keepers.get(i).machine;
      machine.crash();
      switch (disks.charAt(i)) {
        case 'B' -> machine.disk().restoreFiles(backups.get(i));
        case 'I' -> machine.disk().restore(backups.get(i));
        default -> machine.disk().restore(SimDisk.Snapshot.EMPTY);
      }
      machine.restart();
    }
    bench.world.runFor(10_000);
    // What a keeper knows of its disk must outlast another start.
    keepers.subList(0, quorum - 1).forEach(keeper -> keeper.machine.crash());
    keepers.subList(0, quorum - 1).forEach(keeper -> keeper.machine.restart());
    assertNoValue(bench, job, unaware);
    split.undo();
    bench.world.runFor(60_000);
    assertThat(bench.end(job.id()).state()).isEqualTo(JobListing.State.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5, 6, 8})
  void aGridThatIsCopiedWholeGoesOn(int members) {
    Bench bench = new Bench(1, members).start();
    Chain job = bench.save(bench.draft().setCollusion(0));
    bench.stations.forEach(it -> it.machine.crash());
    for (Station station : bench.stations) {
      station.machine.disk().restoreFiles(station.machine.disk().snapshot());
      station.machine.restart();
      bench.world.runFor(5_000);
    }
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void twoBackupsAndAnEmptyDiskGiveNoSecondEnd() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    List<Station> keepers = bench.keepersOf(job);
    List<SimDisk.Snapshot> backups =
        keepers.stream().map(keeper -> keeper.machine.disk().snapshot()).toList();
    SimNetwork.Undo split = split(bench, keepers.subList(5, 8));
    cancel(bench, job, keepers.subList(0, 5));
    split.undo();
    split(bench, keepers.subList(3, 5));
    swapDisk(keepers.get(0), backups.get(0));
    swapDisk(keepers.get(1), backups.get(1));
    swapDisk(keepers.get(2), SimDisk.Snapshot.EMPTY);
    assertNoValue(bench, job, keepers.subList(5, 8));
  }

  @Test
  void oneBackupGivesNoSecondEndOnASmallGrid() {
    restoreBackupsOnFiveMembers(1);
  }

  private static void restoreBackupsOnFiveMembers(int count) {
    Bench bench = new Bench(1, 5).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    List<Station> keepers = bench.keepersOf(job);
    List<SimDisk.Snapshot> backups =
        keepers.stream().map(keeper -> keeper.machine.disk().snapshot()).toList();
    SimNetwork.Undo split = split(bench, keepers.subList(3, 5));
    cancel(bench, job, keepers.subList(0, 3));
    split.undo();
    split(bench, keepers.subList(count, 3));
    for (int i = 0; i < count; i++) {
      swapDisk(keepers.get(i), backups.get(i));
    }
    assertNoValue(bench, job, keepers.subList(3, 5));
  }

  /** The database opens and keeps its name, but the job's record no longer verifies. */
  @Test
  void twoDamagedRecordsGiveNoSecondEnd() {
    Bench bench = new Bench(1, 5).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    List<Station> keepers = bench.keepersOf(job);
    SimNetwork.Undo split = split(bench, keepers.subList(3, 5));
    cancel(bench, job, keepers.subList(0, 3));
    bench.world.runFor(2_000);
    for (Station keeper : keepers.subList(0, 2)) {
      var damage = new Disk.Change("keeper_notes_1", job.id().bytes(), Bench.ANSWER);
      keeper.machine.disk().write(List.of(damage), _ -> {});
      bench.world.runFor(100);
      keeper.machine.crash();
    }
    split.undo();
    split(bench, keepers.subList(2, 3));
    keepers.subList(0, 2).forEach(keeper -> keeper.machine.restart());
    assertNoValue(bench, job, keepers.subList(3, 5));
  }

  /**
   * Beyond b, but worse than the stated limit: this needs no cancellation, and cannot be undone.
   */
  @Test
  void twoLiarsCannotEraseASavedJob() {
    Bench bench = new Bench(1, 12);
    Set<Station> liars = new HashSet<>();
    bench.stations.forEach(station -> station.sayJobsAreOver(() -> liars.contains(station)));
    Chain job = bench.start().save();
    liars.addAll(bench.keepersOf(job).subList(0, 2));
    bench.world.runFor(60_000);
    liars.clear();
    bench.finish(job.id());
    bench.world.runFor(120_000);
    bench.assertAnswer(job.id());
  }

  /** First the honest keepers that are left are no quorum, and then they have all restarted. */
  @Test
  void norCanTwoLiarsWithTwoLossesAndABlackout() {
    Bench bench = new Bench(1, 8);
    Set<Station> liars = new HashSet<>();
    bench.stations.forEach(station -> station.sayJobsAreOver(() -> liars.contains(station)));
    Chain job = bench.start().save();
    liars.addAll(bench.stations.subList(0, 2));
    bench.stations.subList(2, 4).forEach(station -> station.machine.powerOff());
    bench.world.runFor(60_000);
    bench.stations.forEach(station -> station.machine.powerOff());
    bench.stations.forEach(station -> station.machine.restart());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void norCanThreeLiarsWhileTheOtherFiveVote() {
    Bench bench = new Bench(1, 8);
    Set<Station> liars = new HashSet<>();
    bench.stations.forEach(station -> station.sayJobsAreOver(() -> liars.contains(station)));
    Chain job = bench.start().save();
    liars.addAll(bench.stations.subList(0, 3));
    bench.world.runFor(120_000);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void norCanAnyNumberOfLiarsWithinTheRetention() {
    Bench bench = new Bench(1, 8);
    Set<Station> liars = new HashSet<>();
    bench.stations.forEach(station -> station.sayJobsAreOver(() -> liars.contains(station)));
    Chain job = bench.start().save();
    liars.addAll(bench.stations.subList(0, 7));
    bench.world.runFor(120_000);
    liars.clear();
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  private static SimNetwork.Undo split(Bench bench, List<Station> side) {
    List<Machine> machines = side.stream().map(station -> station.machine).toList();
    Machine laptop = bench.laptop.machine;
    return bench
        .world
        .network()
        .cut((a, b) ->
            !a.equals(laptop) && !b.equals(laptop) && machines.contains(a) != machines.contains(b));
  }

  private static void cancel(Bench bench, Chain job, List<Station> via) {
    Client client = bench.laptop.client(via);
    JobStatus status = Bench.got(bench.await(done -> client.cancel(job.id(), done), 10_000));
    assertThat(status.chain().state()).isEqualTo(JobListing.State.CANCELLED);
  }

  private static void assertNoValue(Bench bench, Chain job, List<Station> via) {
    bench.finish(job.id());
    bench.world.runFor(120_000);
    Client client = bench.laptop.client(via);
    Answer<JobStatus> answer = bench.await(done -> client.status(job.id(), done), 10_000);
    if (answer instanceof Answer.Got<JobStatus>(JobStatus status)) {
      assertThat(status.chain().state())
          .as("the state of a job that its researcher saw cancelled")
          .isNotEqualTo(JobListing.State.DONE);
    }
  }

  private static void swapDisk(Station station, SimDisk.Snapshot contents) {
    station.machine.crash();
    station.machine.disk().restore(contents);
    station.machine.restart();
  }
}
