package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.wire.HomeMessage;
import quarry.wire.LoanMessage;

class TakeOverTest {
  /** Its successor would wait out the reading of each task that it once had. */
  @Test
  void aPeerThatNoLongerHoldsTheTaskSaysSo() {
    Grid grid = new Grid(1, Fleet.uniform(2)).start();
    Host successor = grid.hosts().getFirst();
    List<HomeMessage.Found> answers = new ArrayList<>();
    successor.overhear((_, message) -> answers.add(message.getWork().getHome().getFound()));
    Hash task = Hasher.of("a task").hash();

    var ticket = LoanMessage.Ticket.newBuilder().setTicket(7).setTaskId(task.bytes());
    WorkMessages.send(
        successor.machine().env(),
        grid.hosts().getLast().machine().id(),
        LoanMessage.newBuilder().setTakeOver(ticket));
    grid.world().runFor(300);

    assertThat(answers)
        .contains(
            HomeMessage.Found.newBuilder().setTaskId(task.bytes()).setFromHolder(true).build());
  }
}
