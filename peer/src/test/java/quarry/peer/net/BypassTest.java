package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;
import static quarry.peer.net.Node.text;

import java.io.IOException;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.core.transport.Sampler;

/** Two peers that announce only a relay, and the ways by which they spare it. */
class BypassTest extends NodeFixture {
  private static final String BULK = "bulk".repeat(100_000);
  private static final long DAILY_BYTES = 100 << 20;

  private final Random random = new Random(1);

  private Node behind(Node relay, String owner) throws IOException {
    Node node = unlisted(owner);
    node.announce("", relay);
    assertThat(node.meet(relay)).isNull();
    eventually("the relay has the link", () -> isLinked(relay, node));
    balance(node, "", "");
    return node;
  }

  private static boolean isLinked(Node from, Node to) {
    return from.loop.call(() -> from.network.routes().isLinked(to.id()));
  }

  private void balance(Node node, String address, String campusAddress, Node... candidates) {
    Sampler anyone =
        (_, wanted) ->
            Stream.of(candidates).map(it -> directory.get(it.id())).filter(wanted).toList();
    node.run(() -> node.network.balance(DAILY_BYTES, address, campusAddress, anyone, random));
  }

  private static void deliver(Node from, Node to, String text) throws InterruptedException {
    from.send(to, text);
    assertThat(to.next()).isEqualTo(text(from, text));
  }

  private static void assertSpares(Node relay, Node from, Node to) throws InterruptedException {
    long before = relay.network.trafficCap().usedBytes();
    deliver(from, to, BULK);
    assertThat(before).isPositive();
    assertThat(relay.network.trafficCap().usedBytes() - before).isLessThan(BULK.length() / 10);
  }

  private Node meteredRelay() throws IOException {
    Node relay = listed("relay");
    relay.network.trafficCap().countOwnMachine();
    relay.network.trafficCap().setCeilingBytes(DAILY_BYTES);
    balance(relay, "", "");
    return relay;
  }

  @Test
  void aSenderWithAnAddressIsDialledBack() throws Exception {
    Node relay = meteredRelay();
    Node a = behind(relay, "a");
    Node b = behind(relay, "b");
    balance(a, a.address.toString(), "");
    deliver(a, b, BULK);
    eventually("there is a direct link", () -> isLinked(a, b));
    assertSpares(relay, a, b);
  }

  @Test
  void peersOfOneCampusUseItsOwnNetwork() throws Exception {
    Node relay = meteredRelay();
    Node a = behind(relay, "a");
    Node b = behind(relay, "b");
    balance(b, "", b.address.toString());
    deliver(a, b, BULK);
    eventually("there is a direct link", () -> isLinked(a, b));
    assertSpares(relay, a, b);
  }

  @Test
  void bulkStillArrivesIfTheWaysLeadNowhere() throws Exception {
    Node relay = meteredRelay();
    Node a = behind(relay, "a");
    Node b = behind(relay, "b");
    balance(a, "not an address", "");
    balance(b, "", relay.address.toString());
    deliver(a, b, BULK);
    assertThat(isLinked(a, b)).isFalse();
    assertThat(a.unreachable).isEmpty();
  }

  @Test
  void aLoadedRelaysTrafficOverflowsToAnotherPeerAndComesBackIfThatOneDies() throws Exception {
    Node relay = meteredRelay();
    Node casual = listed("casual");
    Node a = behind(relay, "a");
    Node b = behind(relay, "b");
    deliver(a, b, BULK);
    balance(relay, "", "");
    deliver(a, b, "brings news of the load");
    eventually(
        "another relay is taken",
        () -> {
          boolean isTaken = b.metrics.counter("net_overflow_relays") > 0;
          if (!isTaken && b.metrics.counter("net_dials") < 2) {
            balance(b, "", "", casual);
          }
          return isTaken;
        });
    deliver(a, b, "is answered with the new way");
    eventually("the sender has a link to it", () -> isLinked(a, casual));
    assertSpares(relay, a, b);

    casual.close();
    eventually("the link breaks", () -> !isLinked(a, casual));
    deliver(a, b, "by the announced relay");
    assertThat(a.unreachable).doesNotContain(b.id());
  }

  @Test
  void aRelayKeepsTheLastOfItsTrafficFromOthersBulk() throws Exception {
    Node relay = meteredRelay();
    Node a = behind(relay, "a");
    Node b = behind(relay, "b");
    relay.network.trafficCap().setCeilingBytes(DAILY_BYTES / 4);
    balance(relay, "", "");
    a.send(b, BULK);
    eventually("it is not passed on", () -> relay.metrics.counter("net_bulk_not_passed_on") == 1);
    deliver(a, b, "small");
    assertThat(a.unreachable).isEmpty();
  }
}
