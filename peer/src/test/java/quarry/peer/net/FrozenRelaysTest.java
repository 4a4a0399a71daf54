package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;
import static quarry.peer.net.Node.text;

import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quarry.core.identity.PeerId;

/** A frozen peer's machine still accepts connections, so a dial of it fails only very late. */
class FrozenRelaysTest extends NodeFixture {
  private final Semaphore thaw = new Semaphore(0);

  @AfterEach
  void thawAll() {
    thaw.release(2);
  }

  @Test
  void aPeerReplacesAFrozenRelayBeforeItsDialFails() throws Exception {
    List<Node> first = List.of(listed("first"), listed("second"));
    Node peer = unlisted("peer");
    Reachability reachability =
        new Reachability(
            peer.network,
            (count, wanted) -> directory.values().stream().filter(wanted).limit(count).toList(),
            peer.address.port(),
            null);
    eventually("it has two relays", () -> relaysAfterATick(peer, reachability).size() == 2);
    Node awake = listed("awake");

    first.forEach(relay -> freezeUntilItsLinkBreaks(relay, peer));
    eventually("it has another", () -> relaysAfterATick(peer, reachability).contains(awake.id()));

    assertThat(peer.metrics.counter("net_dials_failed")).isZero();
  }

  @Test
  void aSenderTurnsToASpareBeforeItsDialFailsAndBackOnceTheRelayAnswers() throws Exception {
    Node frozen = listed("frozen");
    Node spare = listed("spare");
    Node peer = unlisted("peer");
    Node sender = unlisted("sender");
    peer.announce("", frozen, unlisted("gone"), spare);
    for (Node relay : List.of(frozen, spare)) {
      assertThat(peer.meet(relay)).isNull();
      assertThat(sender.meet(relay)).isNull();
    }

    freezeUntilItsLinkBreaks(frozen, sender);
    eventually(
        "a message gets through",
        () -> {
          sender.send(peer, "hello");
          return peer.inbox.contains(text(sender, "hello"));
        });
    assertThat(sender.metrics.counter("net_dials_failed")).isZero();

    thaw.release();
    eventually("it is trusted again", () -> sender.loop.call(() -> isDiallable(frozen, sender)));
  }

  private static boolean isDiallable(Node peer, Node from) {
    return from.network.routes().looksDiallable(peer.id());
  }

  private void freezeUntilItsLinkBreaks(Node frozen, Node other) {
    Semaphore asleep = new Semaphore(0);
    frozen.loop.execute(() -> {
      asleep.release();
      thaw.acquireUninterruptibly();
    });
    asleep.acquireUninterruptibly();
    Link link = other.loop.call(() -> other.network.routes().linkTo(frozen.id()));
    eventually(
        "the link breaks",
        () ->
            other.loop.call(() -> {
              if (!other.network.routes().inUse().contains(link)) {
                return true;
              }
              link.ping();
              link.tick();
              return false;
            }));
  }

  private static List<PeerId> relaysAfterATick(Node peer, Reachability reachability) {
    peer.run(reachability::tick);
    return peer.loop.call(() -> reachability.presence(true)).relays();
  }
}
