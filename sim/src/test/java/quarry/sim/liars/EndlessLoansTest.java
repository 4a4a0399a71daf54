package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.core.kernel.Workers;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.Task;

/** A liar lends every thief a task of years, deeper than any real one, in a real job's name. */
class EndlessLoansTest {
  private static final Task ENDLESS = JobSpec.of(Shape.BINARY, 1 << 30, 200).root();

  private record Lent(PeerId thief, LoanMessage.Renew.Entry renewal) {}

  private final List<Lent> loans = new ArrayList<>();
  private @Nullable Job job;
  private boolean sits;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theJobsOwnTasksStillGetCores(long seed) {
    Grid grid = withLiar(seed);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.ROUNDS, 200, 200), 1);
    order.whenSaved(() -> job = order.chain().job());

    boolean ended = grid.world().runUntil(order::isClosed, 900_000);
    assertThat(loans).isNotEmpty();
    assertThat(ended).as("a job of 40 s of CPU ends within 15 minutes").isTrue();
  }

  @Test
  void loansThatAreRenewedForEverLeaveTheJobMostOfTheGrid() {
    Grid grid = withLiar(1);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.ROUNDS, 640, 2000), 1);
    order.whenSaved(() -> job = order.chain().job());
    assertThat(grid.world().runUntil(order::isClosed, 800_000)).as("twice its usual time").isTrue();
  }

  /** It takes 60 s with no liar, and 100 s on one core. */
  @Test
  void aNarrowJobGetsItsCoresBackToo() {
    Grid grid = withLiar(1);
    Order order =
        grid.newResearcher(0).submit(JobSpec.of(Shape.ROUNDS, 200, 500).withDepth(100), 1);
    order.whenSaved(() -> job = order.chain().job());
    assertThat(grid.world().runUntil(order::isClosed, 200_000)).isTrue();
    assertThat(loans).isNotEmpty();
  }

  /** No core is ever idle for a backup, and a standstill is noticed only after two minutes. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aTaskThatTheLiarSitsOnGetsItsBackup(long seed) {
    sits = true;
    Grid grid = withLiar(seed);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 8, 1000), 1);
    assertThat(grid.world().runUntil(() -> job != null, 20_000)).isTrue();
    assertThat(grid.world().runUntil(order::isClosed, 100_000)).isTrue();
    assertThat(loans).isNotEmpty();
  }

  @Test
  void theyDoNotKeepAnIdleGridBusyWhileTheJobRuns() {
    Grid grid = withLiar(1);
    Order order =
        grid.newResearcher(0).submit(JobSpec.of(Shape.ROUNDS, 400, 500).withDepth(200), 1);
    order.whenSaved(() -> job = order.chain().job());
    grid.world().runUntil(order::isClosed, 200_000);
    assertThat(order.workOverSequential()).isLessThan(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aJobThatYieldsToAHigherPriorityTakesNoCoresBack(long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(8)).start();
    Researcher researcher = grid.newResearcher(0);
    Order low = researcher.submit(JobSpec.of(Shape.BINARY, 1 << 16, 100), 1);
    grid.world().runFor(10_000);
    UrgentJobs.submit(researcher, JobSpec.of(Shape.BINARY, 1 << 16, 100).withSalt(1), _ -> {});
    grid.world().runFor(15_000);
    long before = low.books().totals().runs();
    grid.world().runFor(60_000);
    assertThat(low.books().totals().runs() - before).as("of 4,800 runs").isLessThan(240);
  }

  @Test
  void anEndedJobOfAHigherPriorityStarvesNoOther() {
    Grid grid = withLiar(1);
    Researcher researcher = grid.newResearcher(0);
    List<Job> ended = new ArrayList<>();
    JobSpec small = JobSpec.of(Shape.BINARY, 64, 200);
    UrgentJobs.submit(
        researcher,
        small,
        it -> ended.add(Job.verify(it, grid.world().cooperative().signatures())));
    grid.world().runFor(20_000);
    job = ended.getFirst();
    researcher.submit(small, 1);
    grid.world().runFor(20_000);
    assertThat(loans).isNotEmpty();

    Order order = researcher.submit(JobSpec.of(Shape.BINARY, 512, 200), 1);
    boolean done = grid.world().runUntil(order::isClosed, 900_000);
    assertThat(done).as("a job of 100 s of CPU ends within 15 minutes").isTrue();
  }

  @Test
  void anEndedJobDoesNotKeepAnIdleGridBusy() {
    Grid grid = withLiar(1);
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 64, 200), 1);
    assertThat(grid.finish(60_000)).isTrue();
    grid.world().runFor(20_000);
    job = order.chain().job();
    grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 64, 200), 1);
    grid.world().runFor(600_000);

    assertThat(order.workOverSequential()).as("the lie was believed, briefly").isBetween(2.5, 8.0);
    assertThat(grid.hosts()).allMatch(host -> host.machine().runningSteps() == 0);
  }

  private Grid withLiar(long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(8));
    Host liar = grid.hosts().getLast();
    liar.markDishonest();
    liar.machine()
        .wrap(env -> env.withNetwork((to, truth) -> env.network().send(to, change(to, truth))));
    if (sits) {
      liar.machine().wrap(env -> env.withWorkers(sitting(env.workers())));
    }
    renew(grid.start(), liar.machine().env());
    return grid;
  }

  /** The lie begins with the first task that it has borrowed. */
  private Workers sitting(Workers real) {
    return Misconduct.workers(
        real,
        (of, order, done) -> {
          boolean isBorrowed = !order.hasMaxFuel() && order.getTask().getDepth() > 0;
          job = isBorrowed ? of : job;
          return real.run(of, order, isBorrowed ? _ -> {} : done);
        });
  }

  private Message change(PeerId thief, Message truth) {
    if (job == null || !truth.getStealing().hasShortfall()) {
      return truth;
    }
    Task task = ENDLESS.toBuilder().setDepth(1000 + 100 * loans.size()).build();
    var terms = LoanMessage.Terms.newBuilder().setCertify(true);
    var renewal = LoanMessage.Renew.Entry.newBuilder().setTicket(1 + loans.size()).setTerms(terms);
    renewal.setJob(job.id().a()).setTaskId(job.taskId(task).bytes());
    loans.add(new Lent(thief, renewal.build()));
    LoanMessage.Builder lie = LoanMessage.newBuilder();
    lie.getLendBuilder()
        .setTicket(renewal.getTicket())
        .setSubmission(job.submission())
        .setTask(task)
        .setTerms(terms);
    return Liar.message(lie);
  }

  private void renew(Grid grid, Env liar) {
    for (Lent lent : loans) {
      LoanMessage.Builder renew = LoanMessage.newBuilder();
      renew.getRenewBuilder().addEntries(lent.renewal());
      WorkMessages.send(liar, lent.thief(), renew);
    }
    grid.world().after(1_000, () -> renew(grid, liar));
  }
}
