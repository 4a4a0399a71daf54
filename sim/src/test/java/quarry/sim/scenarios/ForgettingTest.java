package quarry.sim.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quarry.core.payloads.Payloads;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.Payload;

class ForgettingTest {
  private static final long RETENTION_MS = 600_000;
  private static final long LIMIT_MS = 600_000;
  private static final int JOBS = 48;
  private static final List<Shape> SHAPES = Shape.DRAWN;

  /** What may outlast a job: it is about other peers, or in a cache of fixed size. */
  private static final List<String> LASTING =
      List.of(
          "identity.",
          "members.",
          "stealing.",
          "checks.Checker$Answer",
          "checks.CheckerDraw",
          "kernel.Credit",
          "kernel.RateLimit",
          "work.LenderRecords",
          "transfer.Transfers.standings",
          "transfer.SourceReputation",
          "transfer.Window",
          "keepers.storage.JobListIndex.rowsByOwner",
          "keepers.seats.AntiEntropy$Pull",
          "keepers.record.Chain",
          "keepers.record.Committee",
          "keepers.record.FaultTolerance",
          "keepers.storage.KeeperLimits$Load",
          "job.Job",
          "homes.Home$Reader");

  @Test
  void nothingOfAJobStaysInMemoryPastItsRetention() throws Exception {
    Grid grid = new Grid(1, Fleet.volunteers(16));
    grid.world().cooperative().amend(charter -> charter.setRetentionMs(RETENTION_MS));
    grid.start();
    Map<String, Integer> before = census(grid);

    Faults faults = new Faults(grid);
    faults.churn(10);
    faults.recur(20, host -> faults.pause(host, 20_000));
    Researcher researcher = grid.newResearcher(0);
    for (int i = 0; i < JOBS; i++) {
      Shape shape = SHAPES.get(i % SHAPES.size());
      Order order = researcher.submit(JobSpec.of(shape, 40, 1000).withSalt(i), i % 7 == 0 ? 0 : 1);
      if (i % 5 == 0) {
        order.whenSaved(() -> grid.world().after(1500, order::cancel));
      }
      passAPayload(grid, order, i);
      grid.world().runFor(2000);
    }
    assertThat(census(grid)).containsKeys("graph.Node", "keepers.storage.RecordStore.entries");
    faults.heal();
    assertThat(grid.finish(LIMIT_MS)).isTrue();
    assertThat(grid.world().log().count("loans_lost")).isPositive();
    grid.world().runFor(3 * RETENTION_MS);

    assertThat(census(grid)).containsExactlyInAnyOrderEntriesOf(before);
  }

  /** A fetch that is released after a while, whether it has ended or not. */
  private static void passAPayload(Grid grid, Order order, int seed) {
    order.whenSaved(() -> {
      List<Host> two = grid.pick(2, host -> host.machine().isAwake());
      Content content = Content.synthetic(seed, 5000L << (seed % 12));
      List<Payload> made = List.of(two.getLast().machine().disk().payloads().make(content));
      Payloads store = two.getFirst().peer().payloads();
      store.heldBy(order.chain().job(), made, two.getLast().machine().id());
      Payloads.Hold hold = store.fetch(order.chain().job(), made, _ -> {});
      two.getFirst().machine().env().clock().after(500, hold::release);
    });
  }

  private static Map<String, Integer> census(Grid grid) throws IllegalAccessException {
    Map<String, Integer> counts =
        Census.of(grid.hosts().stream().filter(host -> !host.isGone()).map(Host::peer).toList());
    counts.keySet().removeIf(name -> LASTING.stream().anyMatch(name::startsWith));
    return counts;
  }
}
