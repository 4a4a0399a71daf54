package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.model.Cuts;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Fact;
import quarry.wire.HomeMessage;
import quarry.wire.StepOrder;

/**
 * A member has a job's first step certified with another cut, and keeps writing that to the homes.
 * Then the grid loses power, late in the job. All times are simulated.
 */
class RivalCutsTest {
  @Test
  void theJobStillEndsRight() {
    workWithRivalCut(1);
  }

  /** With no such member it is 2.2 times that of a sequential run. */
  @Test
  void andItsFinishedWorkIsKept() {
    for (int seed = 1; seed <= 3; seed++) {
      assertThat(workWithRivalCut(seed)).as("seed %d", seed).isLessThan(2.5);
    }
  }

  private static double workWithRivalCut(int seed) {
    Grid grid = new Grid(seed, Fleet.uniform(16)).start();
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.LENT_WIDE, 1200, 400), 1);
    grid.world().runFor(45_000);

    Job job = order.chain().job();
    List<Host> voters = grid.pick(2, _ -> true);
    var message = HomeMessage.newBuilder();
    message
        .getDepositBuilder()
        .setTaskId(job.rootId().bytes())
        .setJobId(job.id().bytes())
        .getChangesBuilder()
        .addEntriesBuilder()
        .setTask(job.rootId().a())
        .setFact(rivalGraph(grid, job, voters));
    Env liar = voters.getFirst().machine().env();
    for (int time = 0; time < 60; time++) {
      grid.hosts().forEach(home -> WorkMessages.send(liar, home.machine().id(), message));
      grid.world().runFor(100);
    }
    new Faults(grid).blackout(10_000);

    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.report("rival").violations()).isEmpty();
    return order.workOverSequential();
  }

  /** It has the parts of the lent join in place of that. Any honest checker would sign it. */
  private static Fact rivalGraph(Grid grid, Job job, List<Host> voters) {
    StepOrder order =
        StepOrder.newBuilder()
            .setTask(job.body().getRoot())
            .setCut(Cuts.after(3))
            .setMaxFuel(Long.MAX_VALUE)
            .build();
    Fact.Builder fact =
        Fact.newBuilder()
            .setTaskId(job.rootId().bytes())
            .setGraph(grid.engine().step(job, order, 1, Long.MAX_VALUE).report().getGraph());
    Fact bare = fact.build();
    voters.forEach(it -> fact.addVotes(Plot.vote(bare, job.id(), it.machine().env().signer())));
    return fact.build();
  }
}
