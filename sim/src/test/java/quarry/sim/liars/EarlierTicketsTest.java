package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.kernel.WorkMessages;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.wire.LoanMessage;

class EarlierTicketsTest {
  private record Lent(Machine lender, Machine holder, LoanMessage message) {}

  private final List<Lent> loans = new ArrayList<>();
  private int takeOvers;

  @Test
  void aLenderCannotHaveItsHolderCallOnPeersWithoutLimit() {
    Grid grid = new Grid(1, Fleet.uniform(16)).start();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          LoanMessage loan = message.getWork().getLoan();
          if (!loan.getLend().getTerms().getLenderTaskId().isEmpty()) {
            loans.add(new Lent(from, to, loan));
          }
          takeOvers += loan.getTakeOver().getTicket() == 1 ? 1 : 0;
          return true;
        });
    grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 2, 20_000), 1);
    grid.world().runFor(1_000);

    Lent lent = loans.getLast();
    LoanMessage.Builder lie = lent.message().toBuilder();
    for (Host host : grid.hosts()) {
      lie.getLendBuilder().addEarlierBuilder().setTicket(1).setHolder(host.machine().id().bytes());
    }
    for (int i = 0; i < 100; i++) {
      WorkMessages.send(lent.lender().env(), lent.holder().id(), lie);
    }
    grid.world().runFor(500);
    assertThat(takeOvers).isBetween(1, 64);
  }
}
