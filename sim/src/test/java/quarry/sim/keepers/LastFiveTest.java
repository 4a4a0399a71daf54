package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.FaultTolerance;
import quarry.model.Hash;
import quarry.sim.world.Machine;
import quarry.sim.world.SimDisk;

/** A committee that is down to its quorum, and one of whom restarts. */
class LastFiveTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void nineMembersOutliveTwoPairsOfLossesAndARestart(int newcomers) {
    Bench bench = new Bench(1, 9).start();
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    for (int i = 0; i < 4; i += 2) {
      keepers.subList(i, i + 2).forEach(keeper -> keeper.machine.powerOff());
      bench.world.runFor(60_000);
    }
    keepers.getLast().machine.crash();
    keepers.getLast().machine.restart();
    IntStream.range(0, newcomers).forEach(_ -> bench.join());
    bench.world.runFor(60_000);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void aKeeperThatComesBackGetsItsVacantSeatAgain() {
    Bench bench = new Bench(1, 9).start();
    Chain job = bench.save();
    List<Station> lost = bench.keepersOf(job).subList(0, 2);
    lost.forEach(keeper -> keeper.machine.powerOff());
    bench.world.runFor(60_000);
    Chain depleted = bench.seated(job.id());
    Station vacated =
        bench.keepersOf(depleted).stream().filter(lost::contains).findAny().orElseThrow();
    assertThat(depleted.committee().seatOf(vacated.machine.id())).isNegative();
    vacated.machine.restart();
    bench.awaitWholeCommittee(job.id(), 30_000);
    assertThat(bench.seated(job.id()).epoch()).isEqualTo(depleted.epoch() + 1);
  }

  @Test
  void fiveMembersOutliveTwoEmptiedDisksAndABlackout() {
    Bench bench = new Bench(1, 5).start();
    Chain job = bench.save();
    bench.stations.forEach(station -> station.machine.powerOff());
    bench.stations.subList(0, 2).forEach(it -> it.machine.disk().restore(SimDisk.Snapshot.EMPTY));
    bench.stations.forEach(station -> station.machine.restart());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void fiveMembersOutliveOneLossAndRestartsAtOnce(int restarts) {
    Bench bench = new Bench(1, 5).start();
    Chain job = bench.save();
    bench.stations.subList(0, restarts + 1).forEach(station -> station.machine.powerOff());
    bench.stations.subList(1, restarts + 1).forEach(station -> station.machine.restart());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest(name = "{0} members lose {1}")
  @CsvSource({"4, 1", "6, 2", "7, 2"})
  void aSpareSeatOutlivesLostDisksAndABlackout(int members, int losses) {
    Bench bench = new Bench(1, members).start();
    loseKeepersInABlackout(bench, bench.save(), losses);
  }

  @Test
  void aSpareSeatIsVacatedAndFilledAgain() {
    Bench bench = new Bench(1, 6).start();
    Station absent = bench.stations.getFirst();
    absent.machine.crash();
    Chain job = bench.save();
    assertThat(job.committee().shape().spare()).isEqualTo(FaultTolerance.Spare.VACANT);
    for (int i = 0; i < 2; i++) {
      absent.machine.restart();
      bench.world.runFor(30_000);
      assertThat(bench.seated(job.id()).committee().shape().quorum()).isEqualTo(4);
      absent.machine.crash();
      bench.world.runFor(30_000);
      assertThat(bench.seated(job.id()).committee().shape().quorum()).isEqualTo(3);
    }
    absent.machine.restart();
    bench.world.runFor(30_000);
    assertThat(bench.seated(job.id()).epoch()).isEqualTo(5);
    loseKeepersInABlackout(bench, bench.seated(job.id()), 2);
  }

  @ParameterizedTest(name = "{0} members lose {1} and then two")
  @CsvSource({"6, 1", "7, 2"})
  void aSpareSeatCostsNoLaterPair(int members, int first) {
    Bench bench = new Bench(1, members).start();
    Chain job = bench.save();
    bench.keepersOf(job).subList(0, first).forEach(keeper -> keeper.machine.powerOff());
    bench.world.runFor(30_000);
    bench.up().subList(0, 2).forEach(keeper -> keeper.machine.powerOff());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void allButThreeMayShutDownAtOnce(int members) {
    Bench bench = new Bench(1, members).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    bench
        .keepersOf(job)
        .subList(0, members - 3)
        .forEach(it -> it.keepers.leave(it.machine::powerOff));
    bench.world.runFor(30_000);
    assertThat(bench.up()).hasSize(3);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  /** The losses come first, so the rest have time to vacate a seat. */
  @ParameterizedTest(name = "{0} members lose {1} and then {2}, and gain {3}")
  @CsvSource({"5, 2, 0, 0", "5, 2, 0, 1", "6, 1, 2, 0", "8, 3, 0, 0", "8, 3, 0, 1"})
  void aBareQuorumOutlivesALaterBlackout(int members, int first, int second, int newcomers) {
    Bench bench = new Bench(1, members).start();
    bench.assertAnswer(finishAfterLossesAndABlackout(bench, first, second, newcomers));
  }

  private static Hash finishAfterLossesAndABlackout(
      Bench bench, int first, int second, int newcomers) {
    Chain job = bench.save();
    for (int losses : new int[] {first, second}) {
      bench.up().subList(0, losses).forEach(it -> it.machine.powerOff());
      bench.world.runFor(30_000);
    }
    IntStream.range(0, newcomers).forEach(_ -> bench.join());
    bench.world.runFor(60_000);
    // Each newcomer makes up for one more loss.
    bench.up().subList(0, newcomers).forEach(it -> it.machine.powerOff());
    List<Station> rest = bench.up();
    rest.forEach(it -> it.machine.powerOff());
    rest.forEach(it -> it.machine.restart());
    bench.finish(job.id());
    return job.id();
  }

  /** Two go home early and the rest at night. In the morning any one of the five is missing. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void aKeeperThatWasAwayDuringAHandOverStillCounts(int missing) {
    Bench bench = new Bench(1, 5).start();
    Chain job = bench.save();
    bench.stations.subList(0, 2).forEach(it -> it.machine.powerOff());
    bench.world.runFor(60_000);
    assertThat(bench.seated(job.id()).epoch()).isOne();
    bench.up().forEach(it -> it.machine.powerOff());
    Station lost = bench.stations.get(missing);
    bench.stations.stream().filter(it -> !it.equals(lost)).forEach(it -> it.machine.restart());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest(name = "{1} of {0}")
  @CsvSource({"3, 1, 0", "5, 2, 2", "8, 3, 2"})
  void aBareQuorumTakesTheOthersBack(int members, int away, int handOvers) {
    Bench bench = new Bench(1, members).start();
    Chain job = bench.save();
    List<Station> absent = bench.stations.subList(0, away);
    absent.forEach(it -> it.machine.powerOff());
    bench.world.runFor(300_000);
    absent.forEach(it -> it.machine.restart());
    bench.awaitWholeCommittee(job.id(), 30_000);
    bench.world.runFor(300_000);
    assertThat(bench.seated(job.id()).epoch()).isEqualTo(handOvers);
    bench.stations.reversed().subList(0, away).forEach(it -> it.machine.powerOff());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 8})
  void aSleeperAndThePromisedLossesStrandNothing(int members) {
    Bench bench = new Bench(1, members).start();
    Chain job = bench.save();
    Machine sleeper = bench.stations.getLast().machine;
    sleeper.pause(Machine.SleepClock.LEAPS);
    bench.world.runFor(60_000);
    int losses = job.committee().shape().crashed();
    bench.stations.subList(0, losses).forEach(it -> it.machine.powerOff());
    bench.world.runFor(60_000);
    sleeper.resume();
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  /** Of two that are away, the one that went long before is the likelier to be lost. */
  @ParameterizedTest(name = "seat {0} is lost and seat {1} sleeps")
  @CsvSource({"0, 1", "1, 0"})
  void aSleeperBetweenTwoLossesKeepsItsSeat(int lost, int asleep) {
    Bench bench = new Bench(1, 5).start();
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    keepers.get(lost).machine.powerOff();
    bench.world.runFor(60_000);
    keepers.get(asleep).machine.pause(Machine.SleepClock.LEAPS);
    bench.world.runFor(60_000);
    keepers.getLast().machine.powerOff();
    keepers.get(asleep).machine.resume();
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest(name = "{0} members, revoked: {1}, then {2} lost and {3} restored")
  @CsvSource({
    "5, false, 0, 1", "5, true, 0, 1", "8, false, 0, 2", "8, true, 0, 2",
    "5, false, 1, 0", "5, true, 1, 0", "8, false, 2, 0", "8, true, 2, 0"
  })
  void aKeeperThatHasGoneForGoodIsNotWaitedFor(
      int members, boolean revoked, int losses, int restores) {
    Bench bench = new Bench(1, members).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    Station gone = bench.keepersOf(job).getLast();
    if (revoked) {
      var charter =
          bench.world.cooperative().amend(body -> body.addRevoked(gone.machine.id().bytes()));
      bench.stations.forEach(it -> it.machine.env().trust().update(charter));
    } else {
      assertThat(bench.<Integer>await(done -> gone.keepers.bequeath(done::accept), 30_000))
          .isZero();
    }
    gone.machine.powerOff();
    bench.world.runFor(30_000);
    List<Station> rest = bench.up();
    rest.forEach(it -> it.machine.powerOff());
    rest.reversed()
        .subList(0, restores)
        .forEach(it -> it.machine.disk().restoreFiles(it.machine.disk().snapshot()));
    rest.subList(losses, rest.size()).forEach(it -> it.machine.restart());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void oneThatCouldNotLeaveAndLaterShutsDownKeepsItsSeat() {
    Bench bench = new Bench(1, 5).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    Station keeper = bench.stations.getFirst();
    Machine sleeper = bench.stations.getLast().machine;
    sleeper.pause(Machine.SleepClock.LEAPS);
    assertThat(bench.<Integer>await(done -> keeper.keepers.bequeath(done::accept), 60_000)).isOne();
    assertThat(keeper.keepers.stay()).isTrue();
    sleeper.resume();
    bench.world.runFor(30_000);
    keeper.leave(keeper.machine::powerOff);
    bench.world.runFor(120_000);
    assertThat(bench.seated(job.id()).epoch()).isZero();
  }

  /** Three keepers cannot vacate a seat and still outlive a sleeper and a loss. */
  @Test
  void threeMembersGiveTheValueAfterALossAndALaterBlackout() {
    Bench bench = new Bench(1, 3).start();
    bench.assertAnswerIsNotFinal(finishAfterLossesAndABlackout(bench, 1, 0, 0));
  }

  @Test
  void fourMembersGiveItAfterTwoLossesInTurnAndALaterBlackout() {
    Bench bench = new Bench(1, 4).start();
    bench.assertAnswerIsNotFinal(finishAfterLossesAndABlackout(bench, 1, 1, 0));
  }

  /** One of the two sleepers has lost its seat, and too few are left to give it back. */
  @Test
  void fiveMembersGiveItAfterTwoLossesWhileTwoSleep() {
    Bench bench = new Bench(1, 5).start();
    Chain job = bench.save();
    List<Station> sleepers = bench.stations.subList(3, 5);
    sleepers.forEach(it -> it.machine.pause(Machine.SleepClock.LEAPS));
    bench.world.runFor(60_000);
    bench.stations.subList(0, 2).forEach(it -> it.machine.powerOff());
    sleepers.forEach(it -> it.machine.resume());
    bench.finish(job.id());
    bench.assertAnswerIsNotFinal(job.id());
  }

  /** A restored keeper counts as lost, since another's disk may be an old image. */
  @Test
  void fiveMembersGiveItAfterALossABackupAndABlackout() {
    Bench bench = new Bench(1, 5).start();
    Chain job = bench.save();
    Machine restored = bench.keepersOf(job).getLast().machine;
    restored.crash();
    restored.disk().restoreFiles(restored.disk().snapshot());
    bench.assertAnswerIsNotFinal(finishAfterABlackout(bench, job, 1));
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void eightMembersOutliveTwoLossesABackupAndARestart(int seed) {
    Bench bench = new Bench(seed, 8).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    List<Machine> keepers = bench.keepersOf(job).stream().map(it -> it.machine).toList();
    keepers.subList(0, 4).forEach(Machine::crash);
    keepers.get(2).disk().restoreFiles(keepers.get(2).disk().snapshot());
    keepers.subList(2, 4).forEach(Machine::restart);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  /** The backup is older than some of the jobs, and machines take a while to start. */
  @Test
  void twelveMembersOutliveThoseFaultsInTheCourseOfSeconds() {
    for (int seed = 1; seed <= 20; seed++) {
      Bench bench = new Bench(seed, 12).start();
      var random = new SplittableRandom(seed);
      List<Machine> all = bench.stations.stream().map(it -> it.machine).toList();
      List<Chain> jobs = new ArrayList<>(Stream.generate(bench::save).limit(6).toList());
      bench.world.runFor(random.nextInt(1_000));
      SimDisk.Snapshot backup = all.get(8).disk().snapshot();
      jobs.addAll(Stream.generate(bench::save).limit(6).toList());
      all.get(0).powerOff();
      bench.world.runFor(500);
      all.get(8).crash();
      all.get(8).disk().restoreFiles(backup);
      SortedMap<Integer, Runnable> faults = new TreeMap<>();
      faults.put(1_200, all.get(10)::crash);
      faults.put(2_200, all.get(3)::powerOff);
      faults.put(1 + 10 * random.nextInt(600), all.get(8)::restart);
      faults.put(1_902 + 10 * random.nextInt(600), all.get(10)::restart);
      int nowMs = 0;
      for (var fault : faults.entrySet()) {
        bench.world.runFor(fault.getKey() - nowMs);
        nowMs = fault.getKey();
        fault.getValue().run();
      }
      jobs.forEach(job -> bench.finish(job.id()));
      jobs.forEach(job -> bench.assertAnswer(job.id()));
    }
  }

  /** The three cannot tell this from one backup, beside two who are cut off and know of an end. */
  @Test
  void fiveMembersGiveTheValueAfterTwoLossesAndABlackout() {
    Bench bench = new Bench(1, 5).start();
    bench.assertAnswerIsNotFinal(finishAfterABlackout(bench, bench.save(), 2));
  }

  @Test
  void sixMembersOutliveTwoLossesAfterAnOrderlyShutdown() {
    for (int lostFrom = 0; lostFrom < 6; lostFrom += 2) {
      Bench bench = new Bench(1, 6).start();
      Chain job = bench.save();
      bench.world.runFor(2_000);
      List<Station> lost = bench.keepersOf(job).subList(lostFrom, lostFrom + 2);
      bench.stations.forEach(it -> it.keepers.leave(it.machine::powerOff));
      bench.world.runFor(30_000);
      bench.stations.stream().filter(it -> !lost.contains(it)).forEach(it -> it.machine.restart());
      bench.finish(job.id());
      bench.assertAnswer(job.id());
    }
  }

  @ParameterizedTest(name = "{0} members lose {1}")
  @CsvSource({"4, 1", "6, 2", "7, 2"})
  void soDoThoseWhoseShutdownsBeginWithinASecond(int members, int losses) {
    Bench bench = new Bench(1, members).start();
    Chain job = bench.save();
    bench.world.runFor(2_000);
    for (Station station : bench.stations) {
      station.leave(station.machine::powerOff);
      bench.world.runFor(1_000 / members);
    }
    bench.world.runFor(30_000);
    bench.stations.subList(0, members - losses).forEach(it -> it.machine.restart());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest(name = "{0} members gain one and lose {1}")
  @CsvSource({"3, 1", "5, 2"})
  void aJobThatWasSavedWithoutASpareSeatGainsIt(int members, int losses) {
    Bench bench = new Bench(1, members).start();
    Chain job = bench.save();
    bench.world.runFor(60_000);
    bench.join();
    bench.world.runFor(30_000);
    assertThat(bench.seated(job.id()).epoch()).isOne();
    loseKeepersInABlackout(bench, job, losses);
  }

  @Test
  void aVacantSeatHasNoTurnAtLendingTheRoot() {
    Bench bench = new Bench(1, 6).start();
    Chain job = bench.save();
    Station absent = bench.keepersOf(job).getFirst();
    absent.machine.powerOff();
    bench.world.runFor(30_000);
    assertThat(bench.up())
        .allSatisfy(it ->
            assertThat(it.roots.get(job.id()).keepers())
                .hasSize(5)
                .doesNotContain(absent.machine.id()));
  }

  private static void loseKeepersInABlackout(Bench bench, Chain job, int losses) {
    bench.assertAnswer(finishAfterABlackout(bench, job, losses));
  }

  private static Hash finishAfterABlackout(Bench bench, Chain job, int losses) {
    List<Station> lost = bench.keepersOf(job).subList(0, losses);
    bench.stations.forEach(station -> station.machine.powerOff());
    bench.stations.stream().filter(it -> !lost.contains(it)).forEach(it -> it.machine.restart());
    bench.finish(job.id());
    return job.id();
  }

  @Test
  void eightMembersGiveTheValueAfterThreeSilentKeepersAndARestart() {
    Bench bench = new Bench(1, 8).start();
    bench.assertAnswerIsNotFinal(finishAfterThreeSilentKeepersAndARestart(bench));
  }

  /** A keeper cannot tell this from a backup of its disk, beside a liar that hides an end. */
  @Test
  @ExpectedToFail("with three of eight keepers silent at once, one that restarts cannot vote again")
  void andMakeItFinal() {
    Bench bench = new Bench(1, 8).start();
    bench.assertAnswer(finishAfterThreeSilentKeepersAndARestart(bench));
  }

  private static Hash finishAfterThreeSilentKeepersAndARestart(Bench bench) {
    Chain job = bench.save();
    bench.stations.subList(0, 3).forEach(station -> station.machine.powerOff());
    bench.stations.getLast().machine.crash();
    bench.stations.getLast().machine.restart();
    bench.finish(job.id());
    return job.id();
  }
}
