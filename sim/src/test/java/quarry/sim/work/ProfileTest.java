package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
