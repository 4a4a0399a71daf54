package quarry.sim.scenarios;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.history.Report;
import quarry.sim.history.Spread;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** One job of 50 million tasks, 40 levels deep, under churn and liars. */
public final class Huge {
  private static final int USUAL_PEERS = 100;
  private static final int LEAVES = 25_000_000;
  private static final int LEAF_MS = 2;
  private static final int HEAP_SAMPLES = 4;
  private static final long LIMIT_MS = 36_000_000;

  private Huge() {}

  public static Report run(Settings settings) {
    Grid grid = Grid.fast(settings.seed(), Fleet.volunteers(settings.peersOr(USUAL_PEERS)));
    grid.pick(Math.ceilDiv(grid.fleet().peers(), 50), _ -> true)
        .forEach(host -> Misconduct.lie(host, 0.001, 0));
    LongAccumulator largestDeposit = new LongAccumulator(Math::max, 0);
    grid.world()
        .network()
        .filter((_, _, message) -> {
          largestDeposit.accumulate(message.getWork().getHome().getDeposit().getSerializedSize());
          return true;
        });
    grid.start();
    Faults faults = new Faults(grid);
    faults.churn(1);
    JobSpec spec = JobSpec.of(Shape.SKEWED, LEAVES, LEAF_MS).withSalt(settings.seed());
    Order order = grid.newResearcher(0).submit(spec, settings.collusion());
    List<Long> heapMb = new ArrayList<>();
    List<Spread> homesKb = new ArrayList<>();
    for (int i = 1; i <= HEAP_SAMPLES; i++) {
      long doneUs = order.answer().cpuUs() * i / (HEAP_SAMPLES + 1);
      grid.world().runUntil(() -> grid.engine().totals().firstUs() >= doneUs, LIMIT_MS);
      heapMb.add(liveHeapMb());
      homesKb.add(homesKb(grid));
    }
    grid.finish(LIMIT_MS);
    faults.heal();
    return grid.report("huge")
        .put("tasks", 2L * LEAVES - 1)
        .put("heap_mb_at_each_fifth", heapMb)
        .put("heap_mb_after", liveHeapMb())
        .put("homes_kb_at_each_fifth", homesKb)
        .put("homes_kb_after", homesKb(grid))
        .put("largest_deposit_kb", largestDeposit.get() / 1024.0)
        .note(
            "Leaves take 2 ms, and churn is 100% an hour. The heap is that of all peers together,"
                + " plus the simulator's count of runs, 11 to 22 bytes a step.");
  }

  /** What each peer stores of others' ledgers. */
  private static Spread homesKb(Grid grid) {
    return Spread.of(
        grid.hosts().stream()
            .filter(host -> !host.isGone())
            .map(host -> host.machine().monitor().value("homes_bytes") / 1024.0)
            .toList());
  }

  private static long liveHeapMb() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed() >> 20;
  }
}
