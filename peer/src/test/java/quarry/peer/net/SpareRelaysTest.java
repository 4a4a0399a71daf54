package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;
import static quarry.peer.net.Node.text;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.identity.PeerId;
import quarry.wire.Frame;

/** Offers and searches are hearsay, so what they can cost is bounded. */
class SpareRelaysTest extends NodeFixture {
  @Test
  void aMemberGetsOnePlaceAndPlacesChangeHandsSeldom() throws Exception {
    Node peer = listed("peer");
    List<PeerId> taken = new ArrayList<>();
    for (int i = 0; i < SpareRelays.PLACES; i++) {
      Node spare = listed("spare" + i);
      taken.add(spare.id());
      assertThat(sparesAfterOffer(peer, spare)).isEqualTo(taken);
      assertThat(sparesAfterOffer(peer, listed("spare" + i))).isEqualTo(taken);
    }
    Node late = listed("late");
    assertThat(sparesAfterOffer(peer, late)).isEqualTo(taken);

    tickSpares(peer, SpareRelays.HELD_TICKS);
    taken.removeFirst();
    taken.add(late.id());
    assertThat(sparesAfterOffer(peer, late)).isEqualTo(taken);
  }

  @Test
  void aSpareCarriesNothingWhileADrawnRelayCanBeDialled() throws Exception {
    List<Node> relays = List.of(listed("first"), listed("second"), listed("spare"));
    Node peer = unlisted("peer");
    relays.forEach(relay -> assertThat(relay.meet(peer)).isNull());
    peer.announce("", relays.toArray(Node[]::new));
    Node sender = listed("sender");
    assertThat(sender.meet(relays.getLast())).isNull();

    sender.send(peer, "hello");

    assertThat(peer.next()).isEqualTo(text(sender, "hello"));
    assertThat(relays.getLast().metrics.counter("net_messages_passed_on")).isZero();
  }

  @Test
  void aMemberIsHelpedOnceATickAndAFailedOfferAlarmsNobody() throws Exception {
    Node helper = listed("helper");
    Node asker = listed("asker");
    Node gone = listed("gone");
    gone.close();
    Frame sought = Frame.newBuilder().setSought(gone.id().bytes()).build();
    for (int i = 0; i < 100; i++) {
      asker.run(() -> asker.network.routes().send(helper.id(), sought));
    }
    asker.send(helper, "that was all");

    assertThat(helper.next()).isEqualTo(text(asker, "that was all"));
    eventually("the offer fails", () -> helper.metrics.counter("net_dials_failed") == 1);
    helper.run(() -> helper.network.search().tick((_, _) -> List.of()));
    assertThat(helper.metrics.counter("net_relay_offers")).isEqualTo(1);
    assertThat(helper.metrics.counter("net_relay_searches")).isZero();
    assertThat(helper.unreachable).isEmpty();
  }

  @Test
  void theSearchForAPeerThatHasGoneSlowsDown() throws Exception {
    Node sender = listed("sender");
    Node gone = listed("gone");
    gone.close();
    sender.send(gone, "lost");
    eventually("the sender is told", () -> sender.unreachable.contains(gone.id()));

    sender.run(() -> {
      for (int tick = 0; tick < 600; tick++) {
        sender.network.search().missed(gone.id());
        sender.network.search().tick((_, _) -> List.of());
      }
    });

    assertThat(sender.metrics.counter("net_relay_searches")).isBetween(20L, 40L);
  }

  private List<PeerId> sparesAfterOffer(Node peer, Node relay) throws IOException {
    assertThat(peer.meet(relay)).isNull();
    peer.run(() -> peer.network.spares().offered(relay.profile.identity()));
    tickSpares(peer, SpareRelays.SPACING_TICKS);
    return peer.loop.call(peer.network.spares()::linked);
  }

  private void tickSpares(Node peer, int ticks) {
    for (int i = 0; i < ticks; i++) {
      peer.run(peer.network.spares()::tick);
    }
  }
}
