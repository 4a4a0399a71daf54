package quarry.peer.client;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/** A gateway in the client's own process. It needs no witness, as it already holds the keys. */
record OwnPeer(Identity client, LocalPeer daemon, Executor loop) implements Transport {
  @Override
  public int count() {
    return 1;
  }

  @Override
  public void send(int gateway, ClientRequest request, Consumer<@Nullable ClientReply> reply) {
    daemon.execute(
        peer -> peer.serve(client, request, answer -> loop.execute(() -> reply.accept(answer))));
  }
}
