package quarry.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Tenants;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

class CostsTest {
  @Test
  void aJobWaitsForItsCodeToLoad() {
    long freeMs = run(Costs.LIGHT).orders().getFirst().tookMs();
    long loadedMs = run(new Costs(200, 40, 0, 200_000, 500_000, 0)).orders().getFirst().tookMs();
    // Its checker loads the code at the same time.
    assertThat(loadedMs - freeMs).isCloseTo(700, within(100L));
  }

  @Test
  void aResearchersFirstJobWaitsForWorkersToStart() {
    long freeMs = run(Costs.LIGHT).orders().getFirst().tookMs();
    Grid grid = run(Costs.LIGHT.withStartUs(400_000), CostsTest::withNoSpare);
    assertThat(grid.world().log().count(Engine.WORKERS_STARTED)).isGreaterThanOrEqualTo(2);
    assertThat(grid.orders().getFirst().tookMs() - freeMs).isBetween(300L, 900L);
  }

  @Test
  void aSpareWorkerSavesItThatWait() {
    long freeMs = run(Costs.LIGHT).orders().getFirst().tookMs();
    long sparedMs = run(Costs.LIGHT.withStartUs(400_000)).orders().getFirst().tookMs();
    assertThat(sparedMs - freeMs).isLessThan(200);
  }

  @Test
  void messagesAndSignaturesKeepThePeersThreadBusy() {
    long lightUs = threadUs(run(Costs.LIGHT));
    assertThat(threadUs(run(new Costs(450, 40, 0, 0, 0, 0)))).isGreaterThan(lightUs * 3 / 2);
    assertThat(threadUs(run(new Costs(200, 40, 5000, 0, 0, 0)))).isGreaterThan(lightUs + 200_000);
  }

  private static long threadUs(Grid grid) {
    return grid.hosts().stream().mapToLong(host -> host.machine().thread().totalUs()).sum();
  }

  private static Env withNoSpare(Env env) {
    Tenants real = env.workers().tenants();
    Tenants onDemand =
        new Tenants() {
          @Override
          public long startMs() {
            return real.startMs();
          }

          @Override
          public List<OwnerId> all() {
            return real.all();
          }

          @Override
          public boolean isStarting(OwnerId researcher) {
            return real.isStarting(researcher);
          }

          @Override
          public void dismiss(OwnerId researcher) {
            real.dismiss(researcher);
          }
        };
    return env.withWorkers(
        new ForwardingWorkers(env.workers()) {
          @Override
          public Tenants tenants() {
            return onDemand;
          }

          @Override
          public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
            return env.workers().run(job, order, done);
          }
        });
  }

  private static Grid run(Costs costs) {
    return run(costs, env -> env);
  }

  private static Grid run(Costs costs, UnaryOperator<Env> wrapper) {
    World world = new World(1);
    world.setCosts(costs);
    Grid grid = new Grid(world, Fleet.uniform(10));
    grid.forEveryHost(host -> host.machine().wrap(wrapper));
    grid.start();
    Order order =
        grid.newResearcher(0)
            .shipping(new JobFiles(1_000_000, 0))
            .submit(JobSpec.of(Shape.BINARY, 1, 100), 1);
    assertThat(world.runUntil(order::isClosed, 60_000)).isTrue();
    return grid;
  }
}
