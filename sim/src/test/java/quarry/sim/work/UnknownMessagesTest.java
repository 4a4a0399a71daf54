package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.wire.CheckMessage;
import quarry.wire.HomeMessage;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.WorkMessage;

/** A later release's kind of message arrives with no kind, since its field is dropped on entry. */
class UnknownMessagesTest {
  @Test
  void eachIsCountedAndNoneIsMalformed() {
    List<Message> messages = new ArrayList<>(List.of(Message.getDefaultInstance()));
    for (FieldDescriptor concern : Message.getDescriptor().getFields()) {
      Message.Builder message = Message.newBuilder();
      messages.add(message.setField(concern, message.newBuilderForField(concern).build()).build());
    }
    for (WorkMessage.Builder work :
        List.of(
            WorkMessage.newBuilder().setLoan(LoanMessage.getDefaultInstance()),
            WorkMessage.newBuilder().setHome(HomeMessage.getDefaultInstance()),
            WorkMessage.newBuilder().setCheck(CheckMessage.getDefaultInstance()))) {
      messages.add(Message.newBuilder().setWork(work).build());
    }
    Grid grid = new Grid(1, Fleet.uniform(2)).start();
    Host sender = grid.hosts().getFirst();
    Host receiver = grid.hosts().getLast();
    messages.forEach(it -> sender.machine().env().network().send(receiver.machine().id(), it));
    grid.world().runFor(1000);
    assertThat(List.of("peer", "members", "stealing", "work", "keepers", "payloads"))
        .map(part -> grid.world().log().count(part + "_messages_unknown"))
        .containsExactly(1L, 1L, 1L, 4L, 1L, 1L);
    assertThat(grid.world().log().count("peer_messages_malformed")).isZero();
  }
}
