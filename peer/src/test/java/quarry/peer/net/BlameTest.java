package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.peer.Metrics;
import quarry.wire.Frame;

/** What one member can make an honest peer say. */
class BlameTest extends NodeFixture {
  /** docs/operating.md: "The named member sent bad data. ... revoke them". */
  @Test
  void anHonestRelayIsNotNamedForAnEnvelopeThatItOnlyPassedOn() throws Exception {
    Node relay = listed("honest-relay");
    Node target = listed("target");
    Node sender = listed("sender");
    assertThat(target.meet(relay)).isNull();
    Frame.Relayed.Builder unsigned =
        Frame.Relayed.newBuilder()
            .setTo(target.id().bytes())
            .setMessage(ByteString.copyFromUtf8("unsigned"));
    Frame frame = Frame.newBuilder().setRelayed(unsigned).build();
    sender.run(() -> sender.network.routes().send(relay.id(), frame));
    eventually(
        "someone notices",
        () ->
            target.metrics.counter("net_frames_malformed")
                    + relay.metrics.counter("net_frames_malformed")
                > 0);
    assertThat(target.metrics.events())
        .extracting(Metrics.Event::detail)
        .noneMatch(line -> line.contains("honest-relay"));
  }

  /** The port is the asker's own, so an answer that names another cannot be true. */
  @Test
  void aPeerDoesNotAnnounceWhateverAddressOneMemberGivesIt() throws Exception {
    Node peer = unlisted("peer");
    Node prober = listed("prober");
    Node elsewhere = unlisted("elsewhere");
    assertThat(peer.meet(prober)).isNull();
    Reachability reachability =
        new Reachability(peer.network, (_, _) -> List.of(), peer.address.port(), null);
    Frame answer = Frame.newBuilder().setDialledBack(elsewhere.address.toString()).build();
    prober.run(() -> {
      peer.run(reachability::tick);
      prober.network.routes().send(peer.id(), answer);
    });
    eventually("it has an answer", () -> peer.metrics.counter("net_dialled_back") > 0);
    assertThat(peer.loop.call(() -> reachability.presence(true).address()))
        .isNotEqualTo(elsewhere.address.toString());
  }
}
