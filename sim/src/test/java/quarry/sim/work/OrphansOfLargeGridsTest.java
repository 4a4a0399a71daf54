package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;

class OrphansOfLargeGridsTest {
  private final Grid grid = new Grid(1, Fleet.uniform(140)).start();
  private final Order order =
      grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 40, 1_000_000), 1);
  private final List<Machine> asked = new ArrayList<>();

  /** The sender of each question that a depot has put since the orphan asked it. */
  private final List<Machine> askingOn = new ArrayList<>();

  @Test
  void anOrphanAsksOnePeerAtATimeAndStillLearnsOfTheEnd() {
    Machine orphan = makeAnOrphan();
    grid.world().runFor(25_000);
    assertThat(asked).hasSizeBetween(1, 3);
    assertThat(orphan.runningSteps()).isPositive();

    order.cancel();
    assertThat(grid.world().runUntil(() -> orphan.runningSteps() == 0, 15_000)).isTrue();
  }

  /** As in a campus that is cut off, whose orphans would each search it again and again. */
  @Test
  void andNoMoreWhenThoseThatItCanReachDoNotKnowTheJob() {
    grid.world().runFor(2_000);
    List<Machine> keepers =
        grid.hosts().stream()
            .filter(it -> !it.peer().seats().isEmpty())
            .map(Host::machine)
            .toList();
    assertThat(keepers).isNotEmpty();
    keepers.forEach(Machine::crash);
    makeAnOrphan();
    grid.world().runFor(25_000);
    assertThat(asked).hasSizeBetween(1, 3).doesNotContainAnyElementsOf(keepers);
    // Nor does its depot search for the job. It asks one peer in 4 s at most.
    assertThat(askingOn)
        .isNotEmpty()
        .allMatch(depot -> Collections.frequency(askingOn, depot) <= 7);
  }

  private Machine makeAnOrphan() {
    grid.world().runFor(5_000);
    Machine orphan =
        grid.pick(1, it -> it.machine().runningSteps() > 0 && it.peer().seats().isEmpty())
            .getFirst()
            .machine();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          var word = message.getKeepers();
          if (from.equals(orphan) && (word.hasAsk() || word.getDepot().hasAsk())) {
            asked.add(to);
          } else if (asked.contains(from) && word.hasAsk()) {
            askingOn.add(from);
          }
          return !(to.equals(orphan) && message.hasWork());
        });
    return orphan;
  }
}
