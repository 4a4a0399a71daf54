package quarry.sim.liars;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.kernel.WorkMessages;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.LoanMessage;

/** A backup is shown the ticket of the loan that it backs up. This liar is shown all of them. */
class StolenTicketsTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherLendersTicketNeitherEndsNorRestsATask(boolean releases) {
    Grid grid = new Grid(1, Fleet.uniform(12)).start();
    Host liar = grid.hosts().getLast();
    liar.markDishonest();
    liar.peer().work().setSlots(0);
    grid.world()
        .network()
        .filter((from, to, message) -> {
          LoanMessage loan = message.getWork().getLoan();
          if (loan.hasRenew() && !from.equals(liar.machine())) {
            LoanMessage.Builder lie = releases ? release(loan) : rest(loan);
            grid.world().after(50, () -> WorkMessages.send(liar.machine().env(), to.id(), lie));
          }
          return true;
        });
    Order order = grid.newResearcher(0).submit(JobSpec.of(Shape.BINARY, 64, 5_000), 1);

    assertThat(grid.finish(120_000)).as("a job of a minute ends within two").isTrue();
    assertThat(order.workOverSequential()).isLessThan(2.5);
  }

  private static LoanMessage.Builder release(LoanMessage renewal) {
    LoanMessage.Builder lie = LoanMessage.newBuilder();
    renewal
        .getRenew()
        .getEntriesList()
        .forEach(it -> lie.getReleaseBuilder().addTickets(it.getTicket()));
    return lie;
  }

  private static LoanMessage.Builder rest(LoanMessage renewal) {
    LoanMessage.Builder lie = renewal.toBuilder();
    lie.getRenewBuilder()
        .getEntriesBuilderList()
        .forEach(it -> it.getTermsBuilder().setResting(true));
    return lie;
  }
}
