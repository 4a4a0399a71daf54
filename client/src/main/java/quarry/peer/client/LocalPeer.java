package quarry.peer.client;

import java.util.function.Consumer;
import quarry.core.Peer;

/** A peer that runs in the client's own process. */
public interface LocalPeer {
  /** Runs the action on the peer's thread. */
  void execute(Consumer<Peer> action);
}
