package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import com.google.protobuf.ByteString;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import quarry.model.Weight;
import quarry.wire.Frame;
import quarry.wire.Graph;
import quarry.wire.Message;
import quarry.wire.Vertex;

/** Messages whose few bytes stand for many objects. */
class HeavyFramesTest extends NodeFixture {
  @Test
  void aFrameOfMillionsOfEmptyPartsEndsOnlyItsLink() throws Exception {
    Node target = listed("target");
    Node sender = listed("sender");
    sender.run(() -> sender.network.send(target.id(), emptyVertices(4_000_000)));
    eventually("it is refused", () -> target.metrics.counter("net_bad_bytes") > 0);
    assertThat(target.inbox).isEmpty();
    Node other = listed("other");
    other.send(target, "hello");
    assertThat(target.next()).isEqualTo(Node.text(other, "hello"));
  }

  @Test
  void throughARelayItIsNotParsedAndItsSignerIsNamed() throws Exception {
    Node relay = listed("relay");
    Node target = unlisted("target");
    Node sender = listed("sender");
    assertThat(target.meet(relay)).isNull();
    target.announce("", relay);
    sender.run(() -> sender.network.send(target.id(), emptyVertices(4_000_000)));
    eventually("it is refused", () -> target.metrics.counter("net_frames_malformed") > 0);
    assertThat(target.inbox).isEmpty();
    eventually(
        "the signer is named",
        () -> target.metrics.events().stream().anyMatch(it -> it.detail().startsWith("sender")));
  }

  @Test
  void aMemberPaysForTheObjectsThatItsFramesMake() throws Exception {
    limits = new Limits(64, 1024, 256, 1000, 1000, 192 << 20, NEVER_MS);
    Node target = listed("target");
    Node sender = listed("sender");
    sender.run(() -> sender.network.send(target.id(), emptyVertices(1_000_000)));
    assertThat(target.next()).isNotNull();
    assertThat(target.metrics.counter("net_reads_held")).isPositive();
  }

  @Test
  void theLargestGraphsOfHonestStepsStillTravel() throws Exception {
    Vertex.Builder vertex = Vertex.newBuilder().addInputs(99_998).addInputs(99_999).addPath("Job");
    vertex.getTaskBuilder().setBody(ByteString.copyFrom(new byte[32])).setDepth(1);
    Message message =
        hint(Graph.newBuilder().addAllVertices(Collections.nCopies(200_000, vertex.build())));
    assertThat(Weight.of(message)).isGreaterThan(2L * message.getSerializedSize());
    Node target = listed("target");
    Node sender = listed("sender");
    sender.run(() ->
        sender.network.routes().send(target.id(), Frame.newBuilder().setMessage(message).build()));
    assertThat(target.next()).isNotNull();
  }

  private static Message emptyVertices(int count) {
    return hint(
        Graph.newBuilder().addAllVertices(Collections.nCopies(count, Vertex.getDefaultInstance())));
  }

  private static Message hint(Graph.Builder graph) {
    Message.Builder message = Message.newBuilder();
    message.getWorkBuilder().getLoanBuilder().getResultBuilder().getHintBuilder().setGraph(graph);
    return message.build();
  }
}
