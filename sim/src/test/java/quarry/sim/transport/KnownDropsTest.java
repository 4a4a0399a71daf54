package quarry.sim.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.transport.LinkRules;
import quarry.sim.grid.Daemon.Terms;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.SetUp;
import quarry.sim.world.Machine;
import quarry.sim.world.World;
import quarry.wire.MembersMessage;
import quarry.wire.Message;

/** An open bug of two peers behind NAT, whose first relay loses a few of their messages. */
class KnownDropsTest {
  private Message query =
      Message.newBuilder().setMembers(MembersMessage.newBuilder().setLengthQuery(1)).build();

  @Test
  void aSenderLeavesARelayThatDropsOneEnvelopeInFortyOne() {
    assertItIsLeft();
  }

  @Test
  @ExpectedToFail(
      value = "the request for a receipt may have overtaken what is missing",
      withExceptions = AssertionError.class)
  void andAlsoAmidBulk() {
    query =
        query.toBuilder()
            .setUnknownFields(
                UnknownFieldSet.newBuilder()
                    .mergeLengthDelimitedField(
                        999, ByteString.copyFrom(new byte[LinkRules.PACKET_BYTES / 2]))
                    .build())
            .build();
    assertItIsLeft();
  }

  private void assertItIsLeft() {
    // The two would soon leave a loaded relay, whether it lies or not.
    Terms roomy = Wired.OPEN.withCaps(1L << 40, Wired.OPEN.diskBytes());
    Grid grid = Wired.grid(new World(SetUp.SEED), 16, i -> i < 14 ? roomy : Wired.NAT);
    Machine sender = grid.hosts().get(14).machine();
    Machine addressee = grid.hosts().get(15).machine();
    Map<Host, Integer> envelopes = new LinkedHashMap<>();
    Set<Host> liars = new HashSet<>();
    // A liar that drops a request for a receipt, or its answer, gives itself away.
    long[] sparesUntilMs = {0};
    for (Host relay : grid.hosts()) {
      relay
          .daemon()
          .dropEnvelopesWhile(() ->
              grid.world().nowMs() >= sparesUntilMs[0]
                  && envelopes.merge(relay, 1, Integer::sum) % 41 == 0
                  && liars.contains(relay));
    }
    int[] answered = {0};
    grid.world()
        .network()
        .filter((from, to, message) -> {
          if (from.equals(addressee) && to.equals(sender) && message.getMembers().hasLength()) {
            answered[0]++;
          }
          if (message.getMembers().getRouting().hasReceiptQuery()) {
            sparesUntilMs[0] = grid.world().nowMs() + 500;
          }
          // Or the two would find each other on their campus's network.
          return !message.getMembers().getRouting().hasWays();
        });
    ask(grid.start(), sender, addressee, 200);
    envelopes.clear();
    ask(grid, sender, addressee, 20);

    liars.add(Collections.max(envelopes.keySet(), Comparator.comparing(envelopes::get)));
    answered[0] = 0;
    ask(grid, sender, addressee, 800);
    SetUp.require(answered[0] < 800, "the liar drops some");
    answered[0] = 0;
    ask(grid, sender, addressee, 200);

    SetUp.require(answered[0] > 150, "the relay passes most on");
    assertThat(answered[0]).isEqualTo(200);
  }

  private void ask(Grid grid, Machine sender, Machine addressee, int times) {
    for (int i = 0; i < times; i++) {
      sender.env().network().send(addressee.id(), query);
      grid.world().runFor(250);
    }
  }
}
