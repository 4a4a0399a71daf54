package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.Books;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Node;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;

/** Backups must be quick where a thief stalls, and cheap where none does. */
class BackupsTest {
  private static final int PEERS = 16;

  /** Keepers that back the root up at the same moment leave two holders of the whole job. */
  @ParameterizedTest
  @CsvSource({"WIDE, 6", "WIDE, 12", "SKEWED, 8", "SKEWED, 9"})
  void aHealthyLongJobRunsNothingAgain(Shape shape, long seed) {
    Order order = run(new Grid(seed, Fleet.uniform(PEERS)), JobSpec.of(shape, 2048, 1000));
    Books.Totals books = order.books().totals();
    assertThat(books.extraUs()).isLessThan(books.firstUs() / 50);
  }

  @Test
  void stepsThatAreAllLongLoseNoBusyCoreToBackups() {
    Order order = run(new Grid(1, Fleet.uniform(PEERS)), JobSpec.of(Shape.WIDE, 8 * PEERS, 20_000));
    assertThat(order.tookMs())
        .as("16 rounds of runs and checks, and two to spare")
        .isLessThan(19 * 20_000);
  }

  @Test
  void aHoarderInAnIdleGridCostsALongJobOnlySeconds() {
    JobSpec spec = JobSpec.of(Shape.BINARY, 2048, 500);
    long usualMs = run(new Grid(1, Fleet.uniform(PEERS - 1)), spec).tookMs();
    Grid grid = new Grid(1, Fleet.uniform(PEERS));
    Misconduct.hoard(grid.hosts().getLast());
    assertThat(run(grid, spec).tookMs()).isLessThan(usualMs + 15_000);
  }

  @Test
  void aHungStepIsNotPassedOnAsTheLengthOfTheJobsSteps() {
    Grid grid = new Grid(1, Fleet.uniform(PEERS));
    Host hoarder = grid.hosts().getLast();
    Misconduct.wrapWorkers(
        hoarder,
        env ->
            (job, order, done) -> {
              Node node = Node.of(order.getTask());
              return node != null && node.op() == Node.Op.LEAF
                  ? Misconduct.endless(env)
                  : env.workers().run(job, order, done);
            });
    List<Integer> toldMs = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, _, message) -> {
          if (from.equals(hoarder.machine()) && message.getWork().getLoan().hasLend()) {
            toldMs.add(message.getWork().getLoan().getLend().getLongestStepMs());
          }
          return true;
        });
    Researcher researcher = grid.start().newResearcher(0);
    for (int salt = 0; salt < 4; salt++) {
      researcher.submit(JobSpec.of(Shape.SKEWED, 512, 500).withSalt(salt), 1);
    }
    assertThat(grid.finish(3_600_000)).isTrue();
    assertThat(toldMs).isNotEmpty().allMatch(ms -> ms < 2000);
  }

  @Test
  void aHomeThatClaimsEveryTaskIsOutvoted() {
    JobSpec spec = JobSpec.of(Shape.BINARY, 8192, 50);
    long usualMs = run(new Grid(1, Fleet.uniform(PEERS)), spec).tookMs();
    Grid grid = new Grid(1, Fleet.uniform(PEERS));
    Cast.alone(grid.hosts().getLast(), Lie.FALSE_LEDGERS, 0);
    assertThat(run(grid, spec).tookMs()).isLessThan(usualMs * 5 / 4);
  }

  /** Each new holder is taken over before its step of 25 s and the check of it can end. */
  @ParameterizedTest
  @CsvSource({"DIAMOND, 2", "DIAMOND, 7", "BINARY, 6"})
  void aLiarThatTakesOverEveryHolderCannotUndoALongStep(Shape shape, long seed) {
    Grid grid = new Grid(seed, Fleet.uniform(PEERS));
    Cast.alone(grid.hosts().getLast(), Lie.HIJACKED_LOANS, 0);
    assertThat(run(grid, JobSpec.of(shape, 8, 25_000)).tookMs()).isLessThan(400_000);
  }

  private static Order run(Grid grid, JobSpec spec) {
    Order order = grid.start().newResearcher(0).submit(spec, 1);
    assertThat(grid.finish(3_600_000)).isTrue();
    assertThat(grid.report("backups").violations()).isEmpty();
    return order;
  }
}
