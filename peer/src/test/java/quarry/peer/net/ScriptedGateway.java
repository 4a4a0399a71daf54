package quarry.peer.net;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import quarry.core.kernel.Protocols;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.wire.ClientReply;

/** A gateway on loopback that takes requests, and answers only when a test says so. */
public final class ScriptedGateway implements AutoCloseable {
  private final Node node;

  public ScriptedGateway(Profile profile) throws IOException {
    Limits limits = new Limits(64, 1024, 256, 1000, 1_000_000, 192 << 20, NodeFixture.NEVER_MS);
    node = new Node(profile, Map.of(), limits, Protocols.OF_THIS_RELEASE, 0);
  }

  public Contact contact() {
    return node.contact();
  }

  /** Waits for the next request, and returns what answers it. */
  public Runnable take() throws InterruptedException {
    Node.Asked asked = node.asked.poll(60, TimeUnit.SECONDS);
    return () -> node.run(() -> asked.reply().accept(ClientReply.getDefaultInstance()));
  }

  @Override
  public void close() {
    node.close();
  }
}
