package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.core.keepers.Keepers;
import quarry.core.keepers.record.Chain;
import quarry.sim.faults.DiskFault;
import quarry.sim.world.SimDisk;

/** Keepers that run and answer, but cannot write. */
class BadDisksTest {
  @ParameterizedTest
  @EnumSource
  void idleOnesRaiseTheirAlarmsAndAreReplacedSoTwoMoreMayBeLost(DiskFault fault) {
    Bench bench = new Bench(1, 12).start();
    Chain job = bench.save();
    bench.world.runFor(10_000);
    List<Station> keepers = bench.keepersOf(job);
    List<Station> bad = keepers.subList(0, 2);
    set(bad, fault, true);
    bench.world.runFor(20_000);
    assertThat(bad).allMatch(it -> it.machine.monitor().value(Keepers.DISK_FAILING) == 1);
    bench.world.runFor(10_000);
    assertThat(bench.keepersOf(bench.seated(job.id()))).doesNotContainAnyElementsOf(bad);
    keepers.subList(2, 4).forEach(it -> it.machine.powerOff());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  /** The one heir is too few for a whole committee, so the others must do without receipts. */
  @ParameterizedTest
  @EnumSource
  void noHandOverWaitsForThem(DiskFault fault) {
    Bench bench = new Bench(2, 9).start();
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    set(keepers.subList(0, 2), fault, true);
    keepers.get(2).machine.powerOff();
    bench.world.runFor(60_000);
    assertThat(bench.seated(job.id()).epoch()).isPositive();
    keepers.get(3).machine.powerOff();
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest
  @EnumSource
  void theyGetNoSeatUntilTheirDisksAreBack(DiskFault fault) {
    Bench bench = new Bench(3, 12).start();
    Chain job = bench.save();
    bench.world.runFor(10_000);
    List<Station> keepers = bench.keepersOf(job);
    List<Station> bad = bench.strangersTo(job).subList(0, 3);
    set(bad, fault, true);
    keepers.getFirst().machine.powerOff();
    bench.world.runFor(60_000);
    assertThat(bench.seated(job.id()).epoch()).isOne();
    assertThat(bench.keepersOf(bench.seated(job.id()))).doesNotContainAnyElementsOf(bad);
    assertThat(bench.keepersOf(bench.save(keepers.getLast()))).doesNotContainAnyElementsOf(bad);

    set(bad, fault, false);
    keepers.subList(1, 3).forEach(it -> it.machine.powerOff());
    bench.world.runFor(60_000);
    bench.awaitWholeCommittee(job.id(), 30_000);
    assertThat(bench.keepersOf(bench.seated(job.id()))).containsAnyElementsOf(bad);
  }

  @ParameterizedTest
  @EnumSource
  void withNoHeirTheyCountAgainOnceTheirDisksAreBack(DiskFault fault) {
    Bench bench = new Bench(4, 8).start();
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    List<Station> bad = keepers.subList(0, 2);
    set(bad, fault, true);
    bench.world.runFor(120_000);
    set(bad, fault, false);
    bench.world.runFor(40_000);
    assertThat(bad).allMatch(it -> it.machine.monitor().value(Keepers.DISK_FAILING) == 0);
    keepers.subList(2, 5).forEach(it -> it.machine.powerOff());
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  /** If they fell silent, nobody could decide the hand-over. */
  @Test
  void aCommitteeWhosePayloadsAllFailHandsTheJobOver() {
    Bench bench = new Bench(5, 16).start();
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    set(keepers, DiskFault.PAYLOADS_HUNG, true);
    bench.world.runFor(90_000);
    assertThat(bench.keepersOf(bench.seated(job.id()))).doesNotContainAnyElementsOf(keepers);
  }

  @Test
  void aSmallValueNeedsNoFolderOfPayloads() {
    Bench bench = new Bench(6, 8).start();
    Chain job = bench.save();
    set(bench.stations, DiskFault.PAYLOADS_FULL, true);
    bench.world.runFor(60_000);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void slownessPassingFailuresAndLeapingClocksRaiseNoAlarm() {
    Bench bench = new Bench(7, 12).start();
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    keepers.get(0).machine.disk().setExtraSyncMs(6_000);
    SimDisk flaky = keepers.get(1).machine.disk();
    for (int i = 0; i < 50; i++) {
      flaky.setReadOnly(true);
      bench.world.runFor(500);
      flaky.setReadOnly(false);
      bench.world.runFor(2_600);
      keepers.get(0).machine.leapClock(60_000);
    }
    assertThat(bench.count("disk_writes_failed")).isZero();
    assertThat(bench.seated(job.id()).epoch()).isZero();
  }

  @Test
  void aDiskThatKeepsRelapsingCostsFewHandOvers() {
    Bench bench = new Bench(1, 6).start();
    Chain job = bench.save();
    SimDisk disk = bench.keepersOf(job).getFirst().machine.disk();
    for (int i = 0; i < 30; i++) {
      disk.setFull(true);
      bench.world.runFor(20_000);
      disk.setFull(false);
      bench.world.runFor(10_000);
    }
    assertThat(bench.seated(job.id()).epoch()).isLessThan(20);
    // The rest does not keep it out when it is needed.
    bench.keepersOf(job).getLast().machine.powerOff();
    Station rested = bench.keepersOf(job).getFirst();
    assertThat(bench.world.runUntil(() -> rested.sitsIn(bench.seated(job.id())), 30_000)).isTrue();
  }

  /** A trial would hang, and be noticed. */
  @Test
  void aPeerWithNoSeatLeavesItsDiskAlone() {
    Bench bench = new Bench(8, 8).start();
    Chain job = bench.save();
    bench.finish(job.id());
    bench.assertAnswer(job.id());
    bench.world.runFor(10_000);
    set(bench.stations, DiskFault.HUNG, true);
    bench.world.runFor(300_000);
    assertThat(bench.count("disk_writes_failed")).isZero();
  }

  private static void set(List<Station> stations, DiskFault fault, boolean isOn) {
    stations.forEach(it -> fault.set(it.machine.disk(), isOn));
  }

  /** Its vote is worth more than a vacancy, since it is still there and its disk may come back. */
  @ParameterizedTest
  @EnumSource
  void oneWithNoHeirKeepsItsSeatInAHandOver(DiskFault fault) {
    Bench bench = new Bench(2, 9).start();
    Chain job = bench.save();
    bench.world.runFor(10_000);
    List<Station> keepers = bench.keepersOf(job);
    Station heir = bench.strangersTo(job).getFirst();
    heir.machine.powerOff();
    set(keepers.subList(0, 2), fault, true);
    assertThat(
            bench.world.runUntil(
                () ->
                    keepers.subList(0, 2).stream()
                        .allMatch(it -> it.machine.monitor().value(Keepers.DISK_FAILING) == 1),
                30_000))
        .isTrue();
    heir.machine.restart();
    assertThat(bench.world.runUntil(() -> heir.sitsIn(bench.seated(job.id())), 12_000)).isTrue();
    keepers.subList(2, 5).forEach(it -> it.machine.powerOff());
    bench.world.runFor(30_000);

    set(keepers.subList(0, 2), fault, false);
    bench.finish(job.id());
    bench.world.runFor(120_000);
    bench.assertAnswer(job.id());
  }
}
