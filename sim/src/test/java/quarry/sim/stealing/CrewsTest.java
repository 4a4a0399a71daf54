package quarry.sim.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.model.Hash;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.history.Waits;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** A full grid of whole peers, with many researchers. */
class CrewsTest {
  private static final int PEERS = 96;
  private static final int RESEARCHERS = 16;

  private record Load(Host host, Hash job) {}

  private final Grid grid = new Grid(1, Fleet.uniform(PEERS));
  private final Set<Load> loads = new HashSet<>();
  private final List<Order> large = new ArrayList<>();

  CrewsTest() {
    grid.forEveryHost(this::watchLoads);
    grid.start();
    for (int i = 0; i < RESEARCHERS; i++) {
      large.add(submit(JobSpec.of(Shape.BINARY, 100_000, 1_000).withSalt(i)));
    }
    grid.world().runFor(20_000);
  }

  @Test
  void aNewJobGetsItsShareFromFewPeers() {
    Order order = submit(JobSpec.of(Shape.BINARY, 120, 1_000));
    long atItsShareMs = 2 * 120 * 1_000 * (RESEARCHERS + 1) / PEERS;

    assertThat(grid.world().runUntil(order::isClosed, 2 * atItsShareMs)).isTrue();
    assertThat(loads).filteredOn(it -> it.job().equals(order.id())).hasSizeLessThan(PEERS / 3);
  }

  @Test
  void peersWhoseJobsEndFindOthersWithinTwoSeconds() {
    Waits waits = grid.measureWaits();
    large.stream().skip(1).forEach(Order::cancel);
    grid.world().runFor(15_000);

    assertThat(waits.spread(grid.world().nowUs()).max()).isBetween(0.001, 2.0);
    assertThat(grid.hosts())
        .filteredOn(host -> host.machine().runningSteps() > 0)
        .hasSizeGreaterThan(PEERS * 9 / 10);
  }

  private Order submit(JobSpec spec) {
    return grid.newResearcher(0).submit(spec, 1);
  }

  private void watchLoads(Host host) {
    host.machine()
        .wrap(env ->
            env.withWorkers(
                new ForwardingWorkers(env.workers()) {
                  @Override
                  public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
                    loads.add(new Load(host, job.id()));
                    return env.workers().run(job, order, done);
                  }
                }));
  }
}
