package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.core.client.Answer;
import quarry.core.client.JobStatus;
import quarry.core.kernel.Timings;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;

/** Members with one bug, which shows long after they have vouched for each other. */
class SharedBugTest {
  private static final long TURN_MS = 120_000;

  private final Grid grid = new Grid(1, Fleet.uniform(12));
  private final List<Host> faulty = grid.hosts().subList(9, 12);

  @Test
  void whatTheyCertifiedMinutesAgoIsDoneAgainAndTheResultRestsOnOthers() {
    Researcher researcher = start();
    Order old = researcher.submit(JobSpec.of(Shape.BINARY, 512, 3000), 1);
    grid.world().runFor(TURN_MS - 2 * Grid.SETTLE_MS);
    assertThat(grid.world().log().count("work_discredited")).isZero();
    grid.finish(2_000_000);
    assertThat(grid.report("old").violations()).isEmpty();
    assertThat(grid.world().log().count("work_discredited")).isPositive();
    assertThat(old.chain().record().getEnd().getMotion().getOutcome().getVotersBelowList())
        .isNotEmpty();
    assertThat(convicted(researcher, old)).isEmpty();
  }

  @Test
  void aDeliveredResultNamesThemOnceTheyAreConvicted() {
    Researcher researcher = start();
    Order early = researcher.submit(JobSpec.of(Shape.BINARY, 256, 500), 1);
    grid.world().runFor(TURN_MS);
    assertThat(convicted(researcher, early)).isEmpty();
    researcher.submit(JobSpec.of(Shape.BINARY, 256, 200), 1);
    grid.finish(600_000);
    assertThat(convicted(researcher, early))
        .hasSize(2)
        .isSubsetOf(faulty.stream().map(it -> it.machine().identity().ownerName()).toList());
  }

  @Test
  void thoseWhoWereAwayAreCaughtOnTheItemThatConvictedAnother() {
    Researcher researcher = start();
    grid.world().runFor(TURN_MS);
    List<Host> away = faulty.subList(1, 3);
    away.forEach(host -> host.peer().work().setSlots(0));
    researcher.submit(JobSpec.of(Shape.BINARY, 64, 200), 1);
    grid.finish(60_000);
    assertThat(caught()).containsExactly(faulty.getFirst());
    away.forEach(host -> host.peer().work().setSlots(1));
    grid.world().runFor(2 * Timings.SPECIMEN_POLL_MS);
    assertThat(caught()).isEqualTo(faulty);
  }

  private Researcher start() {
    Cast.bloc(faulty, Set.of(Lie.ALWAYS_WRONG), TURN_MS);
    return grid.start().newResearcher(0);
  }

  private List<Host> caught() {
    var judge = grid.hosts().getFirst().machine().env().trust();
    return grid.hosts().stream()
        .filter(it -> judge.isCaught(it.machine().identity().owner()))
        .toList();
  }

  private List<String> convicted(Researcher researcher, Order order) {
    List<Answer<JobStatus>> answers = new ArrayList<>();
    researcher.client(List.of()).status(order.id(), answers::add);
    grid.world().runUntil(() -> !answers.isEmpty(), 20_000);
    JobStatus status = ((Answer.Got<JobStatus>) answers.getFirst()).value();
    assertThat(status.chain().hasEnded()).isTrue();
    return status.convictedNames();
  }
}
