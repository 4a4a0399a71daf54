package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.kernel.Workers;
import quarry.model.Values;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Lead;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** A finished part of a search is not run again, so the solution that it found must not be lost. */
class KeptLeadsTest {
  private static final Lead SOLUTION =
      Lead.newBuilder().setSearch(7).setRank(15).setProof(ByteString.copyFromUtf8("path")).build();

  /** Those whose workers have found the solution, or been told of it. */
  private final Set<Host> knowing = new HashSet<>();

  private Predicate<Task> isSolution = _ -> false;

  /** Peers may come upon the one true leaf at any time, which ends the job. */
  private boolean hidesTheTrueLeaf;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSolutionOutlastsABlackout(long seed) {
    hidesTheTrueLeaf = true;
    Grid grid = searching(seed, 4096, 200);
    grid.world().runFor(5_000);
    isSolution = _ -> true;
    grid.world().runFor(10_000);

    new Faults(grid).blackout(1_000);
    knowing.clear();
    grid.world().runFor(20_000);
    assertThat(grid.orders()).noneMatch(Order::isClosed);
    assertThat(knowing).containsAll(grid.hosts());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void oneThatIsFoundInTheLastStepOfALoanOutlastsItsFinder(long seed) {
    Grid grid = searching(seed, 64, 2_000);
    Set<Task> lent = new HashSet<>();
    grid.world()
        .network()
        .filter((_, _, message) -> {
          lent.add(message.getWork().getLoan().getLend().getTask());
          return true;
        });
    isSolution = lent::contains;
    assertThat(grid.world().runUntil(() -> !knowing.isEmpty(), 60_000)).isTrue();
    Host finder = knowing.iterator().next();
    grid.world().runFor(500);

    new Faults(grid).destroy(finder, false);
    knowing.remove(finder);
    assertThat(grid.finish(120_000)).isTrue();
    assertThat(knowing).isNotEmpty();
  }

  private Grid searching(long seed, int leaves, int leafMs) {
    Grid grid = new Grid(seed, Fleet.uniform(8));
    grid.forEveryHost(
        host -> host.machine().wrap(env -> env.withWorkers(finding(host, env.workers()))));
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.SEARCH, leaves, leafMs), 1);
    return grid;
  }

  private static StepReport withoutTrue(StepReport report) {
    return report.getOutcome().getValue().equals(Values.TRUE)
        ? report.toBuilder()
            .setOutcome(report.getOutcome().toBuilder().setValue(Values.FALSE))
            .build()
        : report;
  }

  private Workers finding(Host host, Workers real) {
    return Misconduct.workers(
        real,
        (job, order, done) ->
            real.run(
                job,
                order,
                truth -> {
                  StepReport report = hidesTheTrueLeaf ? withoutTrue(truth) : truth;
                  boolean finds =
                      isSolution.test(order.getTask())
                          && report.getOutcome().getValue().equals(Values.FALSE);
                  if (finds || order.getLeadsList().contains(SOLUTION)) {
                    isSolution = _ -> false;
                    knowing.add(host);
                    done.accept(report.toBuilder().setLead(SOLUTION).build());
                  } else {
                    done.accept(report);
                  }
                }));
  }
}
