package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;
import static quarry.peer.net.Node.text;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quarry.core.kernel.Network;
import quarry.core.kernel.Protocols;
import quarry.core.kernel.RateLimit;
import quarry.core.transport.LinkRules;
import quarry.peer.Metrics;
import quarry.wire.Message;

class DeliveryTest extends NodeFixture {
  @Test
  void aPeerThatGossipDoesNotListIsAnsweredOnItsOwnLink() throws Exception {
    Node a = unlisted("a");
    Node b = listed("b");
    a.send(b, "ask");
    assertThat(b.next()).isEqualTo(text(a, "ask"));
    b.send(a, "answer");
    assertThat(a.next()).isEqualTo(text(b, "answer"));
    assertThat(b.metrics.counter("net_dials")).isZero();
    a.send(a, "self");
    assertThat(a.next()).isEqualTo(text(a, "self"));
  }

  @Test
  void aMessageWithNoAnswerGetsASignOfLifeWithoutAPing() throws Exception {
    Node a = listed("a");
    Node b = listed("b");
    a.send(b, "deposit");
    b.next();
    long framesOfA = a.metrics.counter("net_frames_sent");
    long heard = a.metrics.counter("net_bytes_received");
    a.tick(LinkRules.PING_AFTER_TICKS);
    b.tick(LinkRules.PING_AFTER_TICKS);
    eventually("the sign comes", () -> a.metrics.counter("net_bytes_received") > heard);
    a.tick(LinkRules.BROKEN_AFTER_TICKS);
    assertThat(a.metrics.counter("net_frames_sent")).isEqualTo(framesOfA);
    assertThat(a.links()).isOne();
  }

  @Test
  void aPeerOfTheLastReleaseIsPingedForIt() throws Exception {
    Node a = listed("a");
    spoken = new Protocols(6, 6);
    Node b = listed("b");
    a.send(b, "deposit");
    b.next();
    long heard = a.metrics.counter("net_bytes_received");
    a.tick(LinkRules.PING_AFTER_TICKS);
    eventually("the ping is answered", () -> a.metrics.counter("net_bytes_received") > heard);
  }

  @Test
  void crossedDialsLoseNothingAndLeaveOneLinkAtMost() throws Exception {
    for (int round = 0; round < 10; round++) {
      Node a = listed("a");
      Node b = listed("b");
      for (int i = 0; i < 100; i++) {
        a.send(b, "to b");
        b.send(a, "to a");
      }
      eventually("all arrive", () -> a.inbox.size() == 100 && b.inbox.size() == 100);
      eventually("the spare link goes", () -> a.links() <= 1 && b.links() <= 1);
      assertThat(a.unreachable).isEmpty();
      assertThat(b.unreachable).isEmpty();
    }
  }

  @Test
  void aSmallMessageOvertakesTheLargestWhichArrivesWhole() throws Exception {
    Node a = listed("a");
    Node b = listed("b");
    byte[] bytes = new byte[Network.MAX_MESSAGE_BYTES - 16];
    new Random(1).nextBytes(bytes);
    ByteString large = ByteString.copyFrom(bytes);
    a.run(() -> {
      a.network.send(b.id(), Node.message(large));
      a.network.send(b.id(), Node.message(ByteString.copyFromUtf8("heartbeat")));
    });
    assertThat(b.next().payload().size()).isEqualTo("heartbeat".length());
    assertThat(b.next().payload().equals(large)).isTrue();
  }

  @Test
  void aCrashedPeerIsReportedAndIsReachedAgainAfterItsRestart() throws Exception {
    Node a = listed("a");
    Node b = listed("b");
    a.send(b, "first");
    b.next();
    b.close();
    eventually("the broken link is reported", () -> a.unreachable.size() == 1);
    a.send(b, "lost");
    eventually("the failed dial is reported", () -> a.unreachable.size() == 2);
    Node again = start(b.profile, b.address.port());
    a.send(again, "second");
    assertThat(again.next()).isEqualTo(text(a, "second"));
    assertThat(a.metrics.counter("net_clones")).isZero();
  }

  @Test
  void aFrozenPeerHoldsBoundedMemoryAndIsReported() throws Exception {
    limits = new Limits(64, 1024, 256, 1000, 1_000_000, 8 << 20, NEVER_MS);
    Node a = listed("a");
    Node b = listed("b");
    assertThat(a.meet(b)).isNull();
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    b.loop.execute(thaw::join);
    Message megabyte = Node.message(ByteString.copyFrom(new byte[1 << 20]));
    a.run(() -> {
      for (int i = 0; i < 100; i++) {
        a.network.send(b.id(), megabyte);
      }
    });
    assertThat(a.metrics.counter("net_frames_dropped")).isEqualTo(95);
    a.send(b, "small ones still have room");
    assertThat(a.metrics.counter("net_frames_dropped")).isEqualTo(95);
    a.tick(8);
    assertThat(a.unreachable).containsExactly(b.id());
    thaw.complete(true);
  }

  @Test
  void nothingReachesOrIsCreditedToThePeerThatInheritsAnAddress() throws Exception {
    Node a = listed("a");
    Node mover = listed("mover");
    mover.close();
    Node heir = start(cooperative.join("heir"), mover.address.port());
    a.send(mover, "private");
    eventually("the stale address is reported", () -> a.unreachable.contains(mover.id()));
    Node moved = start(mover.profile, 0);
    moved.announce(moved.address.toString());
    a.send(mover, "found you");
    assertThat(moved.next()).isEqualTo(text(a, "found you"));
    assertThat(heir.inbox).isEmpty();
    assertThat(heir.links()).isZero();
  }

  @Test
  void quietLinksCloseDownToTheCapAndThenAllWithNoAlarm() throws Exception {
    limits = new Limits(3, 1024, 256, 1000, 1_000_000, 8 << 20, NEVER_MS);
    Node hub = listed("hub");
    List<Node> others = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      others.add(listed("other" + i));
      others.getLast().send(hub, "hello");
      hub.next();
    }
    hub.tick(10);
    eventually("three links are left", () -> hub.links() == 3);
    hub.tick(589);
    assertThat(hub.links()).isEqualTo(3);
    hub.tick(1);
    eventually("no link is left", () -> hub.links() == 0);
    assertThat(hub.unreachable).isEmpty();
    assertThat(others).allMatch(other -> other.unreachable.isEmpty());
    hub.send(others.getFirst(), "again");
    assertThat(others.getFirst().next()).isEqualTo(text(hub, "again"));
  }

  @Test
  void aFloodIsSlowedAndNotLost() throws Exception {
    limits = new Limits(64, 1024, 256, 1000, 2000, 8 << 20, NEVER_MS);
    Node a = listed("a");
    Node b = listed("b");
    Message message = Node.message(ByteString.copyFromUtf8("flood"));
    int[] sent = {0};
    eventually(
        "reading is held",
        () -> {
          a.run(() -> {
            for (int i = 0; i < 500 && sent[0] < b.inbox.size() + 1000; i++, sent[0]++) {
              a.network.send(b.id(), message);
            }
          });
          return b.metrics.counter("net_reads_held") > 0;
        });
    eventually("all arrive", () -> b.inbox.size() == sent[0]);
    assertThat(b.unreachable).isEmpty();
  }

  @Test
  void dialsAreSpacedOutAfterABurst() {
    RateLimit dials = RateLimit.perSecond(50);
    for (int i = 0; i < 100; i++) {
      assertThat(dials.book(0, 1)).isZero();
    }
    assertThat(dials.book(0, 1)).isEqualTo(20);
    assertThat(dials.book(0, 1)).isEqualTo(40);
    assertThat(dials.book(60_000, 1)).isZero();
  }

  @Test
  void aBugInAHandlerIsRecordedAndTheLoopGoesOn() {
    Metrics metrics = new Metrics(_ -> {});
    try (Loop loop = new Loop(metrics)) {
      loop.execute(() -> {
        throw new IllegalStateException();
      });
      assertThat(loop.call(metrics::events))
          .singleElement()
          .matches(event -> event.name().equals("peer_bugs"))
          .matches(event -> event.detail().contains("DeliveryTest"));
    }
  }
}
