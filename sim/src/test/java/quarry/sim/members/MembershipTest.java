package quarry.sim.members;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.members.Member;
import quarry.sim.world.Machine;
import quarry.sim.world.SimDisk;
import quarry.sim.world.SimNetwork;

/** Joining, leaving and failing. All times are simulated. */
class MembershipTest {
  private static MemberGrid formed(long seed, int peers) {
    MemberGrid grid = MemberGrid.fresh(seed, peers);
    grid.world.runFor(15_000);
    assertThat(grid.agreeOn(grid.awake())).isTrue();
    return grid;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void sixteenPeersConvergeWithinASecond(long seed) {
    assertThat(MemberGrid.fresh(seed, 16).converges(1000)).isTrue();
  }

  @Test
  void threeHundredPeersJoinThroughOneContactAndSpreadTheirLinks() {
    MemberGrid grid = MemberGrid.fresh(1, 300);
    assertThat(grid.converges(10_000)).isTrue();
    grid.world.runFor(20_000);
    assertThat(grid.count("members_verdicts")).isZero();
    assertThat(grid.awake())
        .allSatisfy(peer -> assertThat(grid.view(peer).neighbours()).hasSizeBetween(3, 16));
  }

  @Test
  void aJoinerIsSettledOnlyOnceItHasTheList() {
    MemberGrid grid = MemberGrid.converged(1, 500).join(1);
    var view = grid.view(grid.machine(500));
    assertThat(view.settled()).isFalse();
    assertThat(grid.world.runUntil(view::settled, 5000)).isTrue();
    assertThat(view.size()).isEqualTo(501);
  }

  @Test
  void aContactMayBeIntroducedAfterTheStart() {
    MemberGrid grid = formed(1, 8);
    Machine late = grid.world.addMachine(0);
    grid.boot(late, true, List.of());
    grid.world.runFor(5000);
    grid.membership(late).introduce(grid.machine(3).member());
    assertThat(grid.view(late).settled()).isFalse();
    assertThat(grid.converges(1000)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1,2", "2,3", "3,4", "4,8", "5,16", "6,16", "7,40"})
  void aPeerThatLosesPowerIsDroppedWithinFiveSeconds(long seed, int peers) {
    MemberGrid grid = formed(seed, peers);
    grid.machine(1).powerOff();
    assertThat(grid.converges(5000)).isTrue();
    assertThat(grid.view(grid.machine(0)).find(grid.machine(1).id())).isNotNull();
  }

  @Test
  void aCrashThatResetsLinksIsKnownWithinASecond() {
    MemberGrid grid = formed(1, 16);
    grid.machine(5).crash();
    assertThat(grid.converges(1000)).isTrue();
  }

  @Test
  void leavingIsKnownAtOnceAndNeedsNoVerdict() {
    MemberGrid grid = formed(1, 16);
    Machine leaver = grid.machine(5);
    grid.membership(leaver).leave(leaver::powerOff);
    assertThat(grid.converges(500) && grid.converges(0)).isTrue();
    grid.world.runFor(10_000);
    assertThat(leaver.isUp()).isFalse();
    assertThat(grid.agreeOn(grid.awake())).isTrue();
    assertThat(grid.count("members_verdicts")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"3,1", "4,2", "16,2", "16,8", "200,120"})
  void survivorsDropAllTheOthers(int peers, int survivors) {
    MemberGrid grid = formed(peers, peers);
    grid.where(machine -> machine.index() >= survivors).forEach(Machine::powerOff);
    assertThat(grid.converges(40_000)).isTrue();
  }

  @Test
  void machinesOfOneOwnerWatchEachOther() {
    MemberGrid grid = new MemberGrid(1);
    var owner = grid.world.cooperative().newOwner(0);
    for (int i = 0; i < 10; i++) {
      grid.boot(grid.world.addMachine(0, owner), grid.machine(0));
    }
    assertThat(grid.converges(1000)).isTrue();
    grid.machine(4).powerOff();
    assertThat(grid.converges(5000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 20_000})
  void aRestartWinsDespiteAnEmptyDiskAnOldClockAndANewAddress(long downMs) {
    MemberGrid grid = formed(1, 16);
    Machine machine = grid.machine(7);
    machine.powerOff();
    grid.world.runFor(downMs);
    machine.disk().restore(SimDisk.Snapshot.EMPTY);
    machine.shiftWallClock(-86_400_000);
    machine.changeAddress();
    machine.restart();
    assertThat(grid.converges(2000)).isTrue();
  }

  @Test
  void aPeerThatDoesNotKnowItsAddressYetIsGivenTime() {
    MemberGrid grid = formed(1, 40);
    Machine hidden = grid.world.addMachine(0);
    grid.boot(
        hidden, () -> new Member.Presence("", List.of(), false), List.of(grid.machine(0).member()));
    grid.world.runFor(10_000);
    grid.membership(hidden).announce(hidden.member().presence());
    assertThat(grid.converges(1000)).isTrue();
    assertThat(grid.count("members_verdicts")).isZero();
  }

  @Test
  void aPeerThatRoamsStaysListedAtItsNewAddress() {
    MemberGrid grid = formed(1, 16);
    Machine roamer = grid.machine(7);
    roamer.changeAddress();
    grid.membership(roamer).announce(roamer.member().presence());
    assertThat(grid.keepEachOther(grid.awake(), 10_000)).isTrue();
    assertThat(grid.agreeOn(grid.awake())).isTrue();
  }

  @Test
  void aPeerRejoinsThroughRememberedPeersWhenItsContactIsGone() {
    MemberGrid grid = formed(1, 16);
    grid.machine(0).powerOff();
    grid.machine(9).powerOff();
    assertThat(grid.converges(10_000)).isTrue();
    grid.machine(9).restart();
    assertThat(grid.converges(3000)).isTrue();
  }

  @Test
  void aPeerThatLeavesJustAfterJoiningRemembersTheGrid() {
    MemberGrid grid = formed(1, 8).join(1);
    Machine brief = grid.machine(8);
    assertThat(grid.world.runUntil(grid.view(brief)::settled, 1000)).isTrue();
    grid.membership(brief).leave(brief::crash);
    grid.machine(0).crash();
    grid.world.runFor(5000);
    assertThat(grid.view(grid.machine(1)).offline())
        .extracting(Member::peer)
        .containsExactlyInAnyOrder(brief.id(), grid.machine(0).id());
    brief.restart();
    assertThat(grid.converges(3000)).isTrue();
    assertThat(grid.view(grid.machine(1)).offline()).hasSize(1);
  }

  @Test
  void theWholeGridResumesAfterAPowerCutWithoutItsFirstContact() {
    MemberGrid grid = formed(1, 16);
    grid.awake().forEach(Machine::powerOff);
    grid.where(machine -> machine.index() > 0).forEach(Machine::restart);
    assertThat(grid.converges(6000)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(Machine.SleepClock.class)
  void aSleeperAccusesNobodyAndCatchesUp(Machine.SleepClock clock) {
    MemberGrid grid = formed(1, 24);
    Machine sleeper = grid.machine(3);
    sleeper.pause(clock);
    grid.machine(4).powerOff();
    grid.join(2).world.runFor(600_000);
    List<Machine> others = grid.awake();
    sleeper.resume();
    assertThat(grid.keepEachOther(others, 5000)).isTrue();
    assertThat(grid.agreeOn(grid.awake())).isTrue();
  }

  @Test
  void aStarvedPeerAccusesNobody() {
    MemberGrid grid = formed(1, 16);
    Machine starved = grid.machine(3);
    for (int i = 0; i < 20; i++) {
      starved.pause(Machine.SleepClock.LEAPS);
      grid.world.runFor(1000 + 300L * i);
      starved.resume();
      grid.world.runFor(30);
    }
    assertThat(starved.monitor().value("members_verdicts")).isZero();
    assertThat(grid.converges(5000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPeerCutOffOneWayIsDroppedAndHarmsNobody(boolean deaf) {
    MemberGrid grid = formed(1, 24);
    Machine victim = grid.machine(3);
    List<Machine> others = grid.where(machine -> !machine.equals(victim));
    var cut = grid.world.network().cut((from, to) -> victim.equals(deaf ? to : from));
    assertThat(grid.keepEachOther(others, 60_000)).isTrue();
    assertThat(grid.agreeOn(others)).isTrue();
    cut.undo();
    assertThat(grid.keepEachOther(others, 30_000)).isTrue();
    assertThat(grid.agreeOn(grid.awake())).isTrue();
  }

  @Test
  void oneBadPathKillsNeitherEnd() {
    MemberGrid grid = formed(1, 16);
    Machine one = grid.machine(3);
    Machine other = grid.world.find(grid.view(one).neighbours().getFirst());
    grid.world.network().cut((from, to) -> from.equals(one) && to.equals(other));
    assertThat(grid.keepEachOther(grid.awake(), 60_000)).isTrue();
  }

  @Test
  void lossAndReorderingKillNobody() {
    MemberGrid grid = formed(1, 40);
    grid.world.network().setWeather(new SimNetwork.Weather(0.1, 0.05, 200));
    grid.join(4).world.runFor(120_000);
    assertThat(grid.count("members_verdicts")).isZero();
    assertThat(grid.agreeOn(grid.awake())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"16,8", "16,3", "60,30", "200,100"})
  void eachSideOfASplitListsItselfAndTheyMergeAfterwards(int peers, int side) {
    MemberGrid grid = formed(peers, peers);
    var cut = grid.split(machine -> machine.index() < side);
    grid.world.runFor(90_000);
    assertThat(grid.agreeOn(grid.where(machine -> machine.index() < side))).isTrue();
    assertThat(grid.agreeOn(grid.where(machine -> machine.index() >= side))).isTrue();
    cut.undo();
    assertThat(grid.converges(30_000)).isTrue();
  }

  @Test
  void aCampusThatDropsOutBuriesNobodyAndReturns() {
    MemberGrid grid = MemberGrid.converged(1, 1200);
    List<Machine> rest = grid.where(machine -> machine.campus() != 5);
    var cut = grid.split(machine -> machine.campus() == 5);
    grid.world.runFor(60_000);
    assertThat(grid.agreeInNumber(rest)).isTrue();
    cut.undo();
    assertThat(grid.world.runUntil(() -> grid.agreeInNumber(grid.awake()), 60_000)).isTrue();
    assertThat(rest).allMatch(machine -> machine.monitor().value("members_refutations") == 0);
  }

  @Test
  void verdictsFromTheFarSideOfAHealedSplitKillNobody() {
    MemberGrid grid = formed(1, 40);
    var cut = grid.split(machine -> machine.index() % 2 == 0);
    grid.world.runFor(60_000);
    cut.undo();
    assertThat(grid.keepEachOther(grid.where(machine -> machine.index() % 2 == 0), 20_000))
        .isTrue();
    assertThat(grid.agreeOn(grid.awake())).isTrue();
  }

  @Test
  void catchingUpCostsInStepWithWhatWasMissed() {
    MemberGrid grid = MemberGrid.converged(1, 1500);
    Machine sleeper = grid.machine(3);
    sleeper.pause(Machine.SleepClock.LEAPS);
    grid.world.runFor(20_000);
    grid.join(5).world.runFor(15_000);
    grid.world.network().resetMeters();
    sleeper.resume();
    assertThat(grid.world.runUntil(() -> grid.view(sleeper).size() == 1505, 10_000)).isTrue();
    // The whole list is over 500,000 bytes.
    assertThat(grid.world.network().traffic(sleeper).bytes()).isLessThan(60_000);
  }

  @Test
  void aPeerThatMissedHundredsOfDeathsLearnsThemAllAtOnce() {
    MemberGrid grid = MemberGrid.converged(1, 900);
    Machine behind = grid.machine(0);
    List<Machine> others = grid.where(machine -> machine.index() > 0 && machine.index() < 600);
    // It answers pings and so is never buried, like a peer whose watchers are among the dead.
    var deafness =
        grid.world
            .network()
            .filter((_, to, message) ->
                !to.equals(behind)
                    || !(message.getMembers().hasEntries()
                        || message.getMembers().hasDifference()));
    grid.where(machine -> machine.index() >= 600).forEach(Machine::powerOff);
    assertThat(grid.world.runUntil(() -> allList(grid, others, 600), 60_000)).isTrue();
    grid.world.runFor(10_000);
    assertThat(grid.view(behind).size()).isGreaterThan(850);

    deafness.undo();
    assertThat(grid.world.runUntil(() -> grid.view(behind).size() < 850, 60_000)).isTrue();
    assertThat(grid.world.runUntil(() -> grid.agreeInNumber(grid.awake()), 4000)).isTrue();
  }

  private static boolean allList(MemberGrid grid, List<Machine> machines, int size) {
    return machines.stream().allMatch(machine -> grid.view(machine).size() == size);
  }

  @Test
  void anIdlePeerIsCheap() {
    MemberGrid grid = MemberGrid.converged(1, 2000);
    grid.world.network().resetMeters();
    grid.world.runFor(20_000);
    assertThat(grid.awake().stream().map(grid.world.network()::traffic))
        .allMatch(traffic -> traffic.bytes() < 20 * 2000 && traffic.links() <= 24);
    assertThat(grid.awake()).allMatch(peer -> grid.view(peer).neighbours().size() <= 8);
  }

  @Test
  void oneSeedGivesOneTrace() {
    long[] traces = new long[2];
    for (int i = 0; i < traces.length; i++) {
      MemberGrid grid = formed(7, 30);
      grid.split(machine -> machine.index() % 3 == 0);
      grid.world.runFor(20_000);
      traces[i] = grid.world.traceHash();
    }
    assertThat(traces[0]).isEqualTo(traces[1]);
  }
}
