package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Motion;
import quarry.wire.Progress;

/** The figures that status and profiles show. */
class ProfileTest {
  private static final int PEERS = 8;

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, true"})
  void theSpanOfRoundsIsOneTaskOfEach(int seed, boolean withBlackout) {
    Grid grid = new Grid(seed, Fleet.uniform(PEERS)).start();
    Order order =
        grid.newResearcher(0).submit(JobSpec.of(Shape.ROUNDS, 480, 500).withDepth(120), 1);
    grid.world().runFor(40_000);
    assertThat(order.isClosed()).isFalse();
    if (withBlackout) {
      new Faults(grid).blackout(10_000);
    }
    assertThat(finish(grid, order).getSpanMicros()).isCloseTo(120 * 500_000L, withinPercentage(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void withNoFaultNothingWaitsLongForRecoveryAndNoPeerCountsTwice(int seed) {
    Grid grid = new Grid(seed, Fleet.uniform(PEERS)).start();
    // Some only keep jobs, so that the grid's size does not hide a double count.
    grid.hosts().stream().limit(3).forEach(host -> host.peer().work().setSlots(0));
    grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 40, 5000), 1);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1024, 100), 1);
    grid.world().runUntil(order::isSaved, 60_000);
    Client client = grid.newResearcher(0).client(List.of());
    List<Long> peers = new ArrayList<>();
    while (!order.isClosed()) {
      client.status(
          order.id(),
          answer -> {
            if (answer instanceof Answer.Got<JobStatus>(JobStatus status)) {
              peers.add(status.progress().getPeersAtWork());
            }
          });
      grid.world().runFor(500);
    }
    Progress profile = finish(grid, order);
    assertThat(profile.getWaits().getRecoveryMs()).isLessThan(order.tookMs() / 20);
    assertThat(peers.stream().filter(count -> count > 5).count()).isLessThan(peers.size() / 20);
    assertThat(peers).anyMatch(count -> count >= 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void aCancelledJobHasOneProfileWithAllThatStatusShowed(int seed) {
    Grid grid = new Grid(seed, Fleet.uniform(12)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 4096, 100), 1);
    grid.world().runFor(9_000 + 300L * seed);
    grid.pick(2, _ -> true).forEach(host -> new Faults(grid).crash(host, true, 4_000));
    grid.world().runFor(3_000);
    long shownMicros =
        read(
                grid,
                order,
                grid.hosts().stream()
                    .filter(it -> it.machine().isAwake())
                    .findFirst()
                    .orElseThrow())
            .progress()
            .getCpuMicros();
    order.cancel();
    grid.world().runFor(60_000);
    Set<Motion.Account> accounts = new HashSet<>();
    grid.hosts().forEach(via -> accounts.add(read(grid, order, via).chain().account()));
    assertThat(accounts)
        .singleElement()
        .satisfies(
            it -> assertThat(it.getProgress().getCpuMicros()).isGreaterThanOrEqualTo(shownMicros));
    assertThat(shownMicros).isPositive();
  }

  @Test
  void handOversLoseNoCountedWorkAndAreNoRecoveries() {
    List<Progress> ends =
        List.of(
            endAfter(ProfileTest::pause, Shape.BINARY, 4),
            endAfter(ProfileTest::pause, Shape.SKEWED, 1),
            endAfter(ProfileTest::pause, Shape.SKEWED, 4),
            endAfter(ProfileTest::pause, Shape.WIDE, 1),
            endAfter(ProfileTest::pause, Shape.ROUNDS, 1));
    assertThat(ends).allMatch(ProfileTest::isCountedOnce);
    assertThat(ends.stream().mapToLong(Progress::getRecoveries).sum()).isLessThan(4);
  }

  @Test
  void allWorkIsCountedOnceUnderFaults() {
    assertThat(endAfter(ProfileTest::pause, Shape.SKEWED, 4)).matches(ProfileTest::isCountedOnce);
    for (int seed = 1; seed <= 8; seed++) {
      assertThat(endAfter((faults, host) -> faults.crash(host, true, 1_000), Shape.WIDE, seed))
          .matches(ProfileTest::isCountedOnce);
    }
  }

  private static void pause(Faults faults, Host host) {
    faults.withdrawCores(host, 0, 3_000);
  }

  private static boolean isCountedOnce(Progress end) {
    return end.getCpuMicros() > 0.98 * 2048 * 200_000
        && end.getCpuMicros() - end.getReworkCpuMicros() < 1.02 * 2048 * 200_000;
  }

  /** Of a job of 2,048 leaves of 200 ms, during which each peer in turn has the fault. */
  private static Progress endAfter(BiConsumer<Faults, Host> fault, Shape shape, int seed) {
    Grid grid = new Grid(seed, Fleet.uniform(PEERS)).start();
    JobSpec spec = JobSpec.of(shape, 2048, 200);
    Order order =
        grid.newResearcher(0).submit(shape == Shape.ROUNDS ? spec.withDepth(32) : spec, 1);
    grid.world().runFor(25_000);
    for (Host host : grid.hosts()) {
      fault.accept(new Faults(grid), host);
      grid.world().runFor(2_000);
    }
    return finish(grid, order);
  }

  @Test
  void aLostHolderOfTheRootIsARecovery() {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1, 50_000), 1);
    grid.world().runFor(8_000);
    var holder = read(grid, order, grid.hosts().getFirst()).progress().getParts(0).getHolder();
    List<Host> others = new ArrayList<>(grid.hosts());
    Host lost =
        grid.pick(1, it -> it.machine().identity().peer().bytes().equals(holder)).getFirst();
    others.remove(lost);
    // A backup that came before the loss was noticed would leave nothing to recover.
    others.forEach(it -> new Faults(grid).withdrawCores(it, 0, 10_000));
    grid.world().runFor(100);
    new Faults(grid).crash(lost, true, 600_000);
    grid.world().runFor(30_000);
    assertThat(read(grid, order, others.getFirst()).progress().getRecoveries()).isEqualTo(1);
  }

  /** The root's first holder is lost while only the check of the root's outcome is left. */
  @Test
  void aHolderThatRunsNoStepCountsItsWaitFromWhenItCame() {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    JobSpec spec = JobSpec.of(Shape.FIRST, 2, 20_000);
    Order order = grid.newResearcher(0).submit(spec, 1);
    grid.world().runFor(15_000);
    List<Host> holders = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          boolean isOfRoot =
              message.getWork().getCheck().getRequest().getEntriesList().stream()
                  .anyMatch(it -> it.getItem().getTask().equals(spec.root()));
          if (isOfRoot && holders.isEmpty()) {
            holders.add(grid.hostOf(from));
          }
          return !isOfRoot || !holders.contains(grid.hostOf(from));
        });
    assertThat(grid.world().runUntil(() -> !holders.isEmpty(), 120_000)).isTrue();
    grid.world().runFor(7_000);
    new Faults(grid).destroy(holders.getFirst(), true);
    assertThat(finish(grid, order).getWaits().getCheckMs()).isBetween(0L, order.tookMs());
  }

  @Test
  void aStepThatHasGivenUpItsCoreIsNotRunning() {
    Grid grid = new Grid(1, Fleet.uniform(PEERS)).start();
    Order slow = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 64, 50_000), 1);
    grid.world().runFor(20_000);
    Order quick = grid.newResearcher(1).submit(JobSpec.of(Shape.WIDE, 64, 50_000), 1);
    grid.world().runFor(5_000);
    int cores = grid.hosts().stream().mapToInt(Host::slots).sum();
    List<Long> counts = new ArrayList<>();
    for (int poll = 0; poll < 40; poll++) {
      grid.world().runFor(500);
      Host via = grid.hosts().getFirst();
      long running =
          read(grid, slow, via).progress().getRunning()
              + read(grid, quick, via).progress().getRunning();
      counts.add(running);
    }
    // Reports are of different moments, so one sum may be too high and the next too low.
    assertThat(counts.stream().mapToLong(it -> it).average().orElseThrow())
        .as("%s", counts)
        .isBetween(0.5 * cores, 1.1 * cores);
    assertThat(counts).allMatch(count -> count <= 1.5 * cores);
  }

  private static JobStatus read(Grid grid, Order order, Host via) {
    List<Answer<JobStatus>> answers = new ArrayList<>();
    grid.newResearcher(0).client(List.of(via)).profile(order.id(), answers::add);
    grid.world().runUntil(() -> !answers.isEmpty(), 20_000);
    return ((Answer.Got<JobStatus>) answers.getFirst()).value();
  }

  private static Progress finish(Grid grid, Order order) {
    assertThat(grid.finish(900_000)).isTrue();
    return order.chain().account().getProgress();
  }
}
