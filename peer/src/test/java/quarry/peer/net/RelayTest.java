package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;
import static quarry.peer.net.Node.text;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.members.Member;
import quarry.model.Hash;
import quarry.wire.Frame;

class RelayTest extends NodeFixture {
  private Node behind(String owner, Node... relays) throws IOException {
    Node node = unlisted(owner);
    for (Node relay : relays) {
      assertThat(node.meet(relay)).isNull();
    }
    node.announce("", relays);
    return node;
  }

  @Test
  void twoPeersThatOnlyDialOutTalkAlsoAfterTheirRelayDies() throws Exception {
    Node first = listed("first");
    Node second = listed("second");
    Node a = behind("a", first, second);
    Node b = behind("b", first, second);
    a.send(b, "one");
    assertThat(b.next()).isEqualTo(text(a, "one"));
    assertThat(first.metrics.counter("net_messages_passed_on")).isEqualTo(1);
    first.close();
    eventually("the link to the relay breaks", () -> a.links() == 1);
    a.send(b, "two");
    assertThat(b.next()).isEqualTo(text(a, "two"));
    assertThat(a.unreachable).doesNotContain(b.id());
  }

  @Test
  void aLongMessageThatIsLateCountsAsItsSendersAndNotAsASignOfLife() throws Exception {
    Node relay = listed("relay");
    Node a = behind("a", relay);
    Node b = behind("b", relay);
    Hash hash = Relaying.hash(ByteString.copyFromUtf8("never comes"));
    Frame.Relayed.Builder notice =
        Frame.Relayed.newBuilder()
            .setTo(b.id().bytes())
            .setSignature(a.profile.signer().sign(Relaying.digest(b.id(), hash)))
            .setAnnounced(hash.bytes())
            .setAnnouncedBytes(1 << 20);
    a.run(() -> a.network.routes().send(relay.id(), Frame.newBuilder().setRelayed(notice).build()));
    eventually("it is late", () -> b.loop.call(b.network::slowSenders).contains(a.id()));
    assertThat(b.loop.call(() -> b.network.isMidTransfer(a.id()))).isFalse();

    String text = "long".repeat(100_000);
    a.send(b, text);
    assertThat(b.next()).isEqualTo(text(a, text));
    assertThat(relay.metrics.counter("net_messages_passed_on")).as("with two notices").isEqualTo(3);
  }

  @Test
  void aMessageTriesEachRelayBeforeThePeerIsCalledUnreachable() throws Exception {
    Node dead = listed("dead");
    Node stale = listed("stale");
    Node good = listed("good");
    Node a = unlisted("a");
    Node b = behind("b", good);
    b.announce("", dead, stale, good);
    dead.close();
    a.send(b, "persistent");
    assertThat(b.next()).isEqualTo(text(a, "persistent"));
    assertThat(a.unreachable).doesNotContain(b.id());
    b.send(a, "answered though unlisted");
    assertThat(a.next()).isEqualTo(text(b, "answered though unlisted"));
    b.close();
    eventually("the relay notices", () -> good.unreachable.contains(b.id()));
    a.send(b, "lost");
    eventually("the sender is told", () -> a.unreachable.contains(b.id()));
  }

  @Test
  void anAddressThatWorksOnlyInsideAFirewallFallsBackOnTheRelay() throws Exception {
    Node relay = listed("relay");
    Node a = listed("a");
    Node b = behind("b", relay);
    Node closed = unlisted("closed");
    closed.close();
    b.announce(closed.address.toString(), relay);
    a.send(b, "around");
    assertThat(b.next()).isEqualTo(text(a, "around"));
    assertThat(a.unreachable).isEmpty();
  }

  @Test
  void aBrokenLinkIsNoAlarmWhileThePeerIsStillAtItsRelay() throws Exception {
    Node relay = listed("relay");
    Node lender = listed("lender");
    Node mover = behind("mover", relay);
    assertThat(mover.meet(lender)).isNull();
    mover.run(() -> mover.network.routes().linkTo(lender.id()).wire().close(new IOException()));
    eventually("the link breaks", () -> lender.metrics.counter("net_links_broken") == 1);
    lender.send(mover, "still there");
    assertThat(mover.next()).isEqualTo(text(lender, "still there"));
    assertThat(lender.unreachable).isEmpty();
  }

  @Test
  void aRelayCanNeitherAlterNorRedirectAMessage() throws Exception {
    Node relay = listed("relay");
    Node a = unlisted("a");
    Node b = behind("b", relay);
    ByteString honest = Node.message(ByteString.copyFromUtf8("honest")).toByteString();
    Frame.Relayed good =
        Frame.Relayed.newBuilder()
            .setTo(b.id().bytes())
            .setMessage(honest)
            .setSignature(a.profile.signer().sign(Relaying.digest(b.id(), Relaying.hash(honest))))
            .build();
    Frame.Relayed altered =
        good.toBuilder().setMessage(Node.message(ByteString.EMPTY).toByteString()).build();
    Frame.Relayed redirected =
        good.toBuilder()
            .setSignature(
                a.profile.signer().sign(Relaying.digest(relay.id(), Relaying.hash(honest))))
            .build();
    for (Frame.Relayed envelope : List.of(altered, redirected, good)) {
      Frame frame = Frame.newBuilder().setRelayed(envelope).build();
      relay.run(() -> relay.network.routes().send(b.id(), frame));
    }
    assertThat(b.next()).isEqualTo(text(a, "honest"));
    assertThat(b.metrics.counter("net_frames_malformed")).isEqualTo(2);
  }

  @Test
  void aPeerFindsItsAddressByBeingDialledBack() throws Exception {
    Node peer = unlisted("peer");
    Member.Presence presence = settle(peer, peer.address.port());
    assertThat(presence.address()).isEqualTo(peer.address.toString());
    assertThat(presence.steady()).isTrue();
  }

  @Test
  void aPeerThatCannotBeDialledBackKeepsRelaysAndIsNeverSteady() throws Exception {
    Node other = unlisted("other");
    Member.Presence presence = settle(unlisted("peer"), other.address.port());
    assertThat(presence.address()).isEmpty();
    assertThat(presence.steady()).isFalse();
  }

  /** Ticks until the peer has two relays, and has had an answer about the port. */
  private Member.Presence settle(Node peer, int port) throws IOException {
    List<Node> relays = List.of(listed("first"), listed("second"), listed("third"));
    Reachability reachability =
        new Reachability(
            peer.network,
            (count, wanted) -> directory.values().stream().filter(wanted).limit(count).toList(),
            port,
            null);
    eventually(
        "it settles",
        () -> {
          peer.run(reachability::tick);
          return peer.metrics.counter("net_dialled_back") > 0
              && peer.loop.call(() -> reachability.presence(true)).relays().size() == 2;
        });
    Member.Presence presence = peer.loop.call(() -> reachability.presence(true));
    assertThat(presence.relays()).isSubsetOf(relays.stream().map(Node::id).toList());
    return presence;
  }
}
