package quarry.sim.members;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hasher;
import quarry.sim.world.Machine;
import quarry.sim.world.World;

/** Who is a home, a board and a registrar in a large grid. */
class DutyRotaTest {
  private static final int PEERS = 600;
  private static final int TASKS = 2000;

  private MemberGrid grid = new MemberGrid(1);

  private Members view() {
    return grid.view(grid.machine(0));
  }

  private long onDuty() {
    return view().all().stream().filter(it -> it.presence().isOnDuty()).count();
  }

  private Map<PeerId, Long> tasksByHome() {
    return IntStream.range(0, TASKS)
        .mapToObj(i -> view().closestAcrossCampuses(Hasher.of("task").add(i).hash(), 3, _ -> true))
        .flatMap(List::stream)
        .collect(Collectors.groupingBy(Member::peer, Collectors.counting()));
  }

  private void setSpareMb(List<Machine> machines, long mb) {
    machines.forEach(it -> grid.membership(it).readSpareTrafficFrom(() -> mb << 20));
  }

  @Test
  void aFewSteadyPeersAreNotTheHomesOfAWholeGrid() {
    grid = MemberGrid.converged(new World(1), PEERS, 3);
    grid.world.runFor(30_000);
    assertThat(onDuty()).isBetween(PEERS / 24L, PEERS / 12L);
    assertThat(tasksByHome().values()).allMatch(tasks -> tasks < TASKS / 3);
  }

  @Test
  void steadyPeersThatRunShortOfTrafficAreRelievedOneByOneAndReturnNextDay() {
    grid = MemberGrid.converged(new World(1), PEERS, PEERS / 20);
    List<Machine> steady = grid.where(it -> it.index() < PEERS / 20);
    List<PeerId> ids = steady.stream().map(Machine::id).toList();
    setSpareMb(steady, 1500);
    assertThat(grid.world.runUntil(() -> onDuty() < PEERS / 30, 240_000)).isFalse();
    assertThat(tasksByHome().keySet().stream().filter(ids::contains))
        .hasSizeLessThan(ids.size() / 3);
    List<PeerId> excused =
        view().all().stream()
            .filter(it -> it.presence().duty() == Member.Duty.EXCUSED)
            .map(Member::peer)
            .toList();
    grid.world.runFor(10_000);
    assertThat(grid.awake())
        .allSatisfy(it ->
            assertThat(grid.membership(it).registrars()).doesNotContainAnyElementsOf(excused));
    assertThat(view().surest(Hasher.of("job").hash(), 8)).allMatch(it -> ids.contains(it.peer()));

    setSpareMb(steady, 5000);
    grid.world.runFor(10_000);
    assertThat(tasksByHome().keySet()).containsAll(ids);
  }

  @Test
  void aLoneAlwaysOnMachineIsLeftToKeepJobs() {
    grid = MemberGrid.converged(new World(1), PEERS, PEERS / 10);
    Machine server = grid.world.addMachine(0, grid.world.cooperative().newOwner(0, true));
    grid.boot(server, grid.machine(0));
    grid.world.runFor(60_000);
    assertThat(view().surest(Hasher.of("job").hash(), 60)).anyMatch(Member::isAlwaysOn);
    assertThat(tasksByHome()).doesNotContainKey(server.id());
  }

  /** Until then it has the keepers' load on top of a board's and a relay's. */
  @Test
  void andSoonThoughFewPlacesAreToSpare() {
    grid = MemberGrid.converged(new World(1), 2000, 100);
    grid.world.runFor(15_000);
    for (int campus = 0; campus < 3; campus++) {
      var owner = grid.world.cooperative().newOwner(campus, true);
      grid.boot(grid.world.addMachine(campus, owner), grid.machine(0));
    }
    grid.world.runFor(20_000);
    assertThat(view().all().stream().filter(Member::isAlwaysOn))
        .hasSize(3)
        .noneMatch(it -> it.presence().isOnDuty());
  }

  @Test
  void andStillWhenAThirdOfTheSteadyPeersAreGone() {
    grid = MemberGrid.converged(new World(1), PEERS, 40);
    Machine server = grid.world.addMachine(0, grid.world.cooperative().newOwner(0, true));
    grid.boot(server, grid.machine(0));
    grid.world.runFor(60_000);
    assertThat(tasksByHome()).doesNotContainKey(server.id());

    IntStream.range(26, 40).mapToObj(grid::machine).forEach(Machine::powerOff);
    grid.world.runFor(60_000);
    assertThat(view().all().stream().filter(it -> it.presence().steady())).hasSizeLessThan(32);
    assertThat(tasksByHome()).doesNotContainKey(server.id());
  }

  @Test
  void whenEveryoneIsShortOfTrafficTheLoadFallsOnNoFew() {
    grid = MemberGrid.converged(new World(1), PEERS, PEERS / 20);
    setSpareMb(grid.awake(), 1500);
    assertThat(grid.world.runUntil(() -> onDuty() < PEERS / 30, 60_000)).isFalse();
  }
}
