package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import org.junit.jupiter.api.Test;
import quarry.wire.Frame;

/** What peers tell each other of slow transfers. */
class CrowdedLinksTest extends NodeFixture {
  private static boolean isCrowded(Node from, Node to) {
    return from.loop.call(() -> from.network.isCrowded(to.id()));
  }

  @Test
  void beingToldThatTheOtherIsCrowdedKeepsNoLinkOpen() throws Exception {
    Node teller = listed("teller");
    Node told = listed("told");
    assertThat(told.meet(teller)).isNull();
    told.tick(3);
    teller.run(() -> teller.network.routes().send(told.id(), Link.signal(Frame.Signal.CROWDED)));
    eventually("it is told", () -> isCrowded(told, teller));
    assertThat(told.loop.call(() -> told.network.routes().linkTo(teller.id()).idleTicks()))
        .isEqualTo(3);
  }

  @Test
  void aSenderThatIsReadSlowlyTellsItsOtherPeersAndTheyDoNotPassThatOn() throws Exception {
    Node sender = listed("sender");
    Node reader = listed("reader");
    Node neighbour = listed("neighbour");
    Node other = listed("other");
    assertThat(neighbour.meet(sender)).isNull();
    assertThat(neighbour.meet(other)).isNull();
    reader.run(() -> reader.network.routes().send(sender.id(), Link.signal(Frame.Signal.SLOW)));
    eventually(
        "the sender hears it",
        () -> sender.loop.call(() -> sender.network.isMidTransfer(reader.id())));
    assertThat(isCrowded(sender, other)).isTrue();
    eventually("it has both links", () -> sender.links() == 2);
    sender.tick(1);
    eventually("the neighbour is told", () -> isCrowded(neighbour, sender));
    neighbour.tick(1);
    assertThat(isCrowded(neighbour, other)).isFalse();
    sender.tick(5);
    neighbour.tick(20);
    assertThat(isCrowded(sender, other)).isFalse();
    assertThat(isCrowded(neighbour, sender)).isFalse();
  }
}
