package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.wire.Message;
import quarry.wire.SpecimenMessage;

/** One host's check never comes back, and a backup finishes its task. */
class LateChecksOfLargeGridsTest {
  private final Grid grid = new Grid(1, Fleet.uniform(140)).start();
  private final List<Machine> host = new ArrayList<>();
  private final SequencedSet<Machine> told = new LinkedHashSet<>();
  private final Set<Machine> pursuers = new HashSet<>();

  @Test
  void aQuorumWaitsThoughOnlyOneKeeperHasHeard() {
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 16, 3_000), 1);
    grid.world().runFor(2_000);
    grid.world().network().filter(this::passes);

    assertThat(grid.world().runUntil(order::isClosed, 120_000)).isTrue();
    assertThat(told).hasSize(16);
    assertThat(pursuers).hasSizeGreaterThanOrEqualTo(5);
  }

  private boolean passes(Machine from, Machine to, Message message) {
    SpecimenMessage word = message.getWork().getSpecimen();
    if (host.isEmpty()
        && asksForALongCheck(message)
        && grid.hostOf(from).peer().seats().isEmpty()) {
      host.add(from);
    } else if (host.contains(to) && word.hasPursue()) {
      pursuers.add(from);
    } else if (host.contains(from) && word.hasDispute()) {
      told.add(to);
      return to.equals(told.getFirst());
    }
    return !(host.contains(from) && asksForALongCheck(message));
  }

  private static boolean asksForALongCheck(Message message) {
    return message.getWork().getCheck().getRequest().getEntriesList().stream()
        .anyMatch(it -> it.getItem().getCpuMicros() > 1_000_000);
  }
}
