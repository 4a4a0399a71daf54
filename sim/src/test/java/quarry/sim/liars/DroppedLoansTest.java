package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.Task;

/** A liar lends every thief an endless task in a real job's name, and soon drops it. */
class DroppedLoansTest {
  private static final Task ENDLESS = JobSpec.of(Shape.BINARY, 1 << 30, 200).root();
  private static final int RENEWALS = 12;

  private @Nullable Job job;
  private int loans;
  private long blamed;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theyAddLittleToAJobsWork(long seed) {
    assertThat(workOfAJob(seed)).isLessThan(2.15);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void norDoTheyIfTheLiarBlamesAnotherInAdvance(long seed) {
    blamed = 12_345;
    assertThat(workOfAJob(seed)).isLessThan(2.15);
  }

  private double workOfAJob(long seed) {
    Grid grid = Grid.fast(seed, Fleet.uniform(8));
    Host liar = grid.hosts().getLast();
    liar.markDishonest();
    liar.machine()
        .wrap(
            env -> env.withNetwork((to, truth) -> env.network().send(to, change(env, to, truth))));
    Order order = grid.start().newResearcher(0).submit(JobSpec.of(Shape.ROUNDS, 320, 2000), 1);
    order.whenSaved(() -> job = order.chain().job());
    assertThat(grid.world().runUntil(order::isClosed, 900_000)).isTrue();
    assertThat(loans).isGreaterThan(6);
    return order.workOverSequential();
  }

  private Message change(Env liar, PeerId thief, Message truth) {
    if (job == null || !truth.getStealing().hasShortfall()) {
      return truth;
    }
    Task task = ENDLESS.toBuilder().setDepth(1000 + 100 * loans).build();
    var terms = LoanMessage.Terms.newBuilder().setCertify(true).setDefaulter(blamed);
    LoanMessage.Builder renew = LoanMessage.newBuilder();
    renew
        .getRenewBuilder()
        .addEntriesBuilder()
        .setTicket(++loans)
        .setTerms(terms)
        .setJob(job.id().a())
        .setTaskId(job.taskId(task).bytes());
    for (int second = 1; second <= RENEWALS; second++) {
      liar.clock().after(1000L * second, () -> WorkMessages.send(liar, thief, renew));
    }
    LoanMessage.Builder lie = LoanMessage.newBuilder();
    lie.getLendBuilder()
        .setTicket(loans)
        .setSubmission(job.submission())
        .setTask(task)
        .setTerms(terms);
    return Liar.message(lie);
  }
}
