package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Workers;
import quarry.model.Values;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * Each round is an {@code any} whose first task wins, so honest lenders keep dropping long loans.
 * All times are simulated.
 */
class RepeatedSearchesTest {
  private static final Task LONG = JobSpec.of(Shape.CHAIN, 1, 600_000).root();
  private static final long SAMPLE_MS = 100;

  private final Set<ByteString> losers = new HashSet<>();
  private final Set<Workers> hostsOfLosers = new HashSet<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void idlePeersStillBorrowFromThem(int seed) {
    Grid grid = Grid.fast(seed, Fleet.uniform(8));
    grid.forEveryHost(host -> host.machine().wrap(env -> env.withWorkers(racing(env.workers()))));
    JobSpec rounds = JobSpec.of(Shape.ROUNDS, 20 * 12, 15_000).withDepth(20);
    Order order = grid.start().newResearcher(0).submit(rounds, 1);
    Map<Host, Long> waitsMs = new HashMap<>();
    long longestMs = 0;
    for (long ms = 0; ms < 900_000 && !order.isClosed(); ms += SAMPLE_MS) {
      grid.world().runFor(SAMPLE_MS);
      List<Host> lenders = grid.hosts().stream().filter(this::hasReadyTasks).toList();
      for (Host host : grid.hosts()) {
        boolean isIdle = host.peer().work().workload().idleSlots() > 0;
        if (isIdle && !lenders.isEmpty() && !lenders.contains(host)) {
          longestMs = Math.max(longestMs, waitsMs.merge(host, SAMPLE_MS, Long::sum));
        } else {
          waitsMs.remove(host);
        }
      }
    }

    assertThat(order.isClosed()).isTrue();
    assertThat(hostsOfLosers).as("long tasks were lent and dropped").hasSizeGreaterThan(1);
    assertThat(longestMs).as("such tasks wait for up to 3 s").isLessThan(4000);
  }

  private boolean hasReadyTasks(Host host) {
    return host.peer().work().workload().surplus().stream().anyMatch(it -> it.unheld() > 0);
  }

  private Workers racing(Workers workers) {
    return new ForwardingWorkers(workers) {
      @Override
      public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
        if (losers.contains(order.getTask().getBody())) {
          hostsOfLosers.add(workers);
          return workers.run(job, order.toBuilder().setTask(LONG).build(), _ -> {});
        }
        return workers.run(job, order, report -> done.accept(asSearch(report)));
      }
    };
  }

  private StepReport asSearch(StepReport plain) {
    StepReport.Builder report = plain.toBuilder();
    if (plain.hasOutcome()) {
      report.getOutcomeBuilder().setValue(Values.TRUE);
    } else if (plain.hasGraph()) {
      report.getGraphBuilder().getVerticesBuilderList().stream()
          .filter(it -> it.getKind() == Vertex.Kind.ALL)
          .forEach(it -> it.setKind(Vertex.Kind.ANY));
      plain.getGraph().getVerticesList().stream()
          .filter(it -> it.getKind() == Vertex.Kind.SPAWN)
          .skip(1)
          .forEach(it -> losers.add(it.getTask().getBody()));
    }
    return report.build();
  }
}
