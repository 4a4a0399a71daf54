package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** One machine is caught, and voters come and go as laptops do. See journal/repeated-work.md. */
class CheapRepairsTest extends Outbreaks {
  static LongStream seeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SWEEPS);
  }

  /** Their items are gone with them, so all below a fact that is unfolded runs again. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theWorkOfVotersWhoPassAndThenLeaveIsKept(long seed) {
    Order order = start(seed, 40, JobSpec.of(Shape.BINARY, 3000, 500), 500);
    runUntilDone(order, 0.5);
    destroy(order, 4);
    convict(liar());
    runUntilDone(order, 0.9);
    destroy(order, 18);

    assertRight();
    assertThat(count("checks_recalls")).isPositive();
    assertThat(order.books().discreditedUs() / (2.0 * order.answer().cpuUs())).isLessThan(0.1);
  }

  /** They begin the specimen before they have had an item of its length, and no core is idle. */
  @ParameterizedTest
  @MethodSource("seeds")
  void peersThatComeToTheJobLaterPassToo(long seed) {
    Order order = start(seed, 10, JobSpec.of(Shape.BINARY, 2000, 4000), 4000);
    runUntilDone(order, 0.01);
    convict(liar());
    List<Host> newcomers = IntStream.range(0, 6).mapToObj(_ -> grid.addHost(0)).toList();
    newcomers.forEach(Host::start);
    grid.world().runFor(60_000);

    assertThat(newcomers)
        .allMatch(it -> it.machine().monitor().value("checks_specimen_micros") > 0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oneAbsentVoterIsNotAwaitedForAQuarterOfTheJob(long seed) {
    Order order = start(seed, PEERS, JobSpec.of(Shape.BINARY, 2000, 2000), 2000);
    runUntilDone(order, 0.9);
    destroy(order, 1);
    runUntilDone(order, 0.97);
    convict(liar());
    long caughtMs = grid.world().nowMs();

    assertRight();
    assertThat(count("checks_recalls")).isPositive();
    assertThat(grid.world().nowMs() - caughtMs).isLessThan(order.tookMs() / 8);
  }

  /** One after another, each round would wait for a step that is done again. */
  @ParameterizedTest
  @MethodSource("seeds")
  void allRoundsAreRepairedAtOnce(long seed) {
    Order order = start(seed, 30, JobSpec.of(Shape.WIDE_ROUNDS, 800, 5000).withDepth(20), 5000);
    runUntilDone(order, 0.9);
    destroy(order, 4);
    convict(liar());
    assertThat(grid.world().runUntil(() -> count("checks_recalls") > 0, 600_000)).isTrue();
    long recalledMs = grid.world().nowMs();

    assertRight();
    assertThat(grid.world().nowMs() - recalledMs).isLessThan(50_000);
  }

  private Order start(long seed, int peers, JobSpec spec, int faultyLeafMs) {
    grid = Grid.fast(seed, Fleet.uniform(peers));
    infect(liar(), faultyLeafMs);
    return grid.start().newResearcher(0).submit(spec, 1);
  }

  private Host liar() {
    return grid.hosts().getLast();
  }

  private void destroy(Order order, int count) {
    grid.hosts().stream()
        .filter(it -> !it.isGone() && it != liar())
        .filter(it -> !order.chain().committee().peers().contains(it.machine().id()))
        .limit(count)
        .forEach(it -> new Faults(grid).destroy(it, false));
  }

  private long count(String name) {
    return grid.world().log().count(name);
  }
}
