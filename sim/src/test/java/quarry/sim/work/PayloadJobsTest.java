package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Oracle;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;
import quarry.wire.Fact;
import quarry.wire.Payload;

/** Jobs whose tasks and values travel by hash. All times are simulated. */
class PayloadJobsTest {
  private static final int PEERS = 24;
  private static final int SEEDS = 2;
  private static final JobSpec BULKY = JobSpec.of(Shape.BULKY, 128, 2000);

  @Test
  void theResultsBytesAreWithItsKeepers() {
    Grid grid = grid(1).start();
    Order order = grid.newResearcher(0).submit(BULKY, 1);
    finish(grid);

    assertThat(order.chain().outcome()).isEqualTo(Oracle.outcomeOf(BULKY.root()));
    assertThat(holders(grid, order.chain().outcome().getPayloads(0)))
        .filteredOn(host -> order.chain().committee().peers().contains(host.machine().id()))
        .hasSizeGreaterThanOrEqualTo(order.chain().committee().shape().quorum());
    assertThat(order.books().totals().runsPerStep()).isLessThan(2.1);
  }

  @ParameterizedTest
  @EnumSource(names = {"WITHHELD_BYTES", "FALSE_BYTES"})
  void aQuarterOfThePeersServeNoTrueBytesAndCostOnlyTime(Lie lie) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      Grid grid = grid(seed);
      grid.pick(PEERS / 4, _ -> true).forEach(host -> Cast.alone(host, lie, 0));
      grid.start().newResearcher(0).submit(BULKY, 1);
      assertThat(finish(grid).number("lies_told")).isPositive();
    }
  }

  /** A value is with its producer and its checker until the join that needs it runs. */
  @ParameterizedTest
  @ValueSource(longs = {3_000, 15_000})
  void aValueWhoseHoldersAreAllDestroyedIsMadeAgain(long fromMs) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      assertMadeAgain(playLoss(seed, fromMs, _ -> true));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 22, 26, 40, 41})
  void aJobEndsWhicheverValueIsDestroyed(int seed) {
    playLoss(seed, 3_000, _ -> true);
  }

  @Test
  void aResultThatIsDestroyedIsMadeAgainFromItsParts() {
    Payload result = Oracle.outcomeOf(BULKY.root()).getPayloads(0);
    for (int seed = 1; seed <= SEEDS; seed++) {
      assertMadeAgain(playLoss(seed, 0, result::equals));
    }
  }

  /** More machines hold it than the grid may lose, so they lose only their caches. */
  @Test
  void aCaptureThatEveryPeerLosesIsMadeAgain() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      Grid grid = grid(seed).start();
      grid.newResearcher(0).submit(BULKY, 1);
      grid.world().runFor(15_000);
      new Faults(grid).blackout(3_000);
      grid.hosts().forEach(host -> host.machine().disk().loseValues());
      finish(grid);
      assertThat(grid.world().log().count("work_payloads_lost")).isPositive();
    }
  }

  private record Loss(Grid grid, Payload value) {}

  private static void assertMadeAgain(Loss loss) {
    assertThat(holders(loss.grid(), loss.value())).isNotEmpty();
    assertThat(loss.grid().engine().totals().runsPerStep()).as("not from the root").isLessThan(3);
  }

  /** In some runs every value has a third holder, so that none can be destroyed. All must end. */
  private static Loss playLoss(int firstSeed, long fromMs, Predicate<Payload> wanted) {
    for (int seed = firstSeed; seed < 1000; seed += 100) {
      Grid grid = grid(seed).start();
      Payload[] lost = destroyAValue(grid, fromMs, wanted);
      grid.newResearcher(0).submit(BULKY, 1);
      finish(grid);
      if (lost[0] != null) {
        return new Loss(grid, lost[0]);
      }
    }
    throw new AssertionError("no value was destroyed in ten runs");
  }

  /** Replaces all holders of the first value that only two machines have, and gives that value. */
  private static Payload[] destroyAValue(Grid grid, long fromMs, Predicate<Payload> wanted) {
    Faults faults = new Faults(grid);
    Payload[] lost = {null};
    long earliestMs = grid.world().nowMs() + fromMs;
    grid.world()
        .network()
        .filter((_, to, message) -> {
          Fact fact = message.getWork().getLoan().getResult().getCertified();
          for (Payload payload : fact.getOutcome().getPayloadsList()) {
            List<Host> holders = holders(grid, payload);
            if (lost[0] == null
                && wanted.test(payload)
                && grid.world().nowMs() >= earliestMs
                && holders.size() <= 2
                && !holders.contains(grid.hostOf(to))) {
              lost[0] = payload;
              grid.world().after(0, () -> holders.forEach(host -> faults.replace(host, true)));
            }
          }
          return true;
        });
    return lost;
  }

  private static List<Host> holders(Grid grid, Payload payload) {
    return grid.hosts().stream()
        .filter(host -> !host.isGone() && host.machine().disk().payloads().has(payload))
        .toList();
  }

  private static Grid grid(long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(PEERS));
    grid.judgeVotes();
    return grid;
  }

  private static Report finish(Grid grid) {
    assertThat(grid.finish(1_200_000)).as("seed %d ends", grid.world().seed()).isTrue();
    Report report = grid.report("payloads");
    assertThat(report.violations()).isEmpty();
    return report;
  }
}
