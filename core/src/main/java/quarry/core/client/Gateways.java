package quarry.core.client;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/**
 * The peers that a client can talk to, the preferred one first. None is trusted, so the more owners
 * they have the better: with only one, the client cannot tell if it picks its friends as keepers.
 */
public interface Gateways {
  int count();

  /**
   * Never blocks, and never calls back inside this call. The callback runs at most once, on the
   * clock's thread: with the reply, or with null if the link failed. The client has its own timers.
   */
  void send(int gateway, ClientRequest request, Consumer<@Nullable ClientReply> reply);

  /** False until the link to it has been made, and after it has broken. */
  default boolean isConnected(int gateway) {
    return true;
  }

  /** Whether a long reply has been arriving from it slowly in the last few seconds. */
  default boolean sendsSlowly(int gateway) {
    return false;
  }
}
