package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Workers;
import quarry.model.Hash;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.HomeMessage;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.WorkMessage;

/** Most messages only keep loans and ledgers alive, and must not cost more for each job. */
class RoutineMessagesTest {
  private final Grid grid = new Grid(1, Fleet.uniform(8));
  private final Host host = grid.hosts().getFirst();
  private int looks;

  @Test
  void oneThatChangesNoJobLooksAtNone() {
    host.machine().wrap(env -> env.withWorkers(new Counting(env.workers())));
    grid.start();
    for (int i = 0; i < 10; i++) {
      grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 1000 + i, 100), 1);
    }
    grid.world().runFor(3000);

    assertThat(looksFor(loan(it -> it.getReleaseBuilder()))).isGreaterThanOrEqualTo(10);
    var lookup = HomeMessage.Lookup.newBuilder().setTaskId(new Hash(1, 2, 3, 4).bytes());
    assertThat(looksFor(loan(it -> it.getRenewBuilder()))).isZero();
    assertThat(looksFor(loan(it -> it.getReportBuilder()))).isZero();
    assertThat(
            looksFor(WorkMessage.newBuilder().setHome(HomeMessage.newBuilder().setLookup(lookup))))
        .isZero();
  }

  private static WorkMessage.Builder loan(Consumer<LoanMessage.Builder> fill) {
    WorkMessage.Builder message = WorkMessage.newBuilder();
    fill.accept(message.getLoanBuilder());
    return message;
  }

  private int looksFor(WorkMessage.Builder message) {
    looks = 0;
    host.peer()
        .receive(
            grid.hosts().getLast().machine().env().self(),
            Message.newBuilder().setWork(message).build());
    return looks;
  }

  private final class Counting extends ForwardingWorkers {
    private final Workers behind;

    Counting(Workers behind) {
      super(behind);
      this.behind = behind;
    }

    @Override
    public boolean hasRoom(Job job) {
      looks++;
      return behind.hasRoom(job);
    }

    @Override
    public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
      return behind.run(job, order, done);
    }
  }
}
