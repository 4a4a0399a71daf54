package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.identity.OwnerId;
import quarry.core.identity.Person;
import quarry.core.identity.Trust;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.Outcome;
import quarry.wire.StepReport;

/** In whose jobs a proof shuns, among whole peers. A grid of 8 has no keeper to spare. */
class ShunningScopeTest {
  private static final JobSpec TREE = JobSpec.of(Shape.BINARY, 400, 50);

  @Test
  void aJobThatDoesNotRepeatCostsOtherResearchersNoPeer() {
    Grid grid = new Grid(1, Fleet.uniform(8));
    Researcher author = grid.newResearcher(0);
    List<Host> odd = grid.hosts().subList(0, 2);
    odd.forEach(host -> differInJobsOf(author, host));
    grid.start();
    for (int salt = 0; salt < 3; salt++) {
      author.submit(TREE.withSalt(salt), 1);
      grid.finish(120_000);
    }
    assertThat(odd)
        .anyMatch(
            host -> trusts(grid).stream().allMatch(t -> t.shuns(owner(host), person(author))));

    grid.forgetOrders();
    Researcher other = grid.newResearcher(0);
    for (Trust trust : trusts(grid)) {
      assertThat(grid.hosts()).noneMatch(host -> trust.shuns(owner(host), person(other)));
    }
    List<Long> before = odd.stream().map(host -> (long) host.machine().startedSteps()).toList();
    other.submit(TREE, 1);
    assertThat(grid.finish(120_000)).isTrue();
    assertThat(grid.report("test").violations()).isEmpty();
    for (int i = 0; i < odd.size(); i++) {
      assertThat((long) odd.get(i).machine().startedSteps()).isGreaterThan(before.get(i) + 10);
    }
  }

  @Test
  void aLiarIsShunnedEverywhereOnceTwoResearchersJobsHaveCaughtIt() {
    Grid grid = new Grid(1, Fleet.uniform(12));
    Host liar = grid.hosts().getLast();
    Cast.alone(liar, Lie.ALWAYS_WRONG, 0);
    grid.start();
    Researcher first = grid.newResearcher(0);
    Researcher third = grid.newResearcher(0);

    assertThat(liesToldIn(grid, first)).isPositive();
    assertThat(liesToldIn(grid, first)).isZero();
    assertThat(trusts(grid)).noneMatch(trust -> trust.shuns(owner(liar), person(third)));

    assertThat(liesToldIn(grid, grid.newResearcher(0))).isPositive();
    assertThat(trusts(grid)).allMatch(trust -> trust.isShunned(owner(liar)));
    assertThat(liesToldIn(grid, third)).isZero();
    assertThat(grid.report("test").violations()).isEmpty();
  }

  private static long liesToldIn(Grid grid, Researcher researcher) {
    long before = grid.world().log().count(Liar.LIES);
    researcher.submit(TREE.withSalt(grid.orders().size()), 1);
    assertThat(grid.finish(600_000)).isTrue();
    // Until it has dropped its orphaned loans, a liar still works on them.
    grid.world().runFor(60_000);
    return grid.world().log().count(Liar.LIES) - before;
  }

  /** As if the author had found a way to tell this machine from the others. */
  private static void differInJobsOf(Researcher author, Host host) {
    Misconduct.wrapWorkers(
        host,
        env ->
            (job, order, done) ->
                env.workers()
                    .run(
                        job,
                        order,
                        report ->
                            done.accept(
                                job.researcher().equals(person(author))
                                    ? differing(report)
                                    : report)));
  }

  private static StepReport differing(StepReport report) {
    if (!report.getOutcome().hasValue()) {
      return report;
    }
    var value = Misconduct.falsify(report.getOutcome().getValue(), 1);
    return report.toBuilder().setOutcome(Outcome.newBuilder().setValue(value)).build();
  }

  private static List<Trust> trusts(Grid grid) {
    return grid.hosts().stream().map(host -> host.machine().env().trust()).toList();
  }

  private static OwnerId owner(Host host) {
    return host.machine().identity().owner();
  }

  private static Person person(Researcher researcher) {
    return researcher.machine().identity().person();
  }
}
