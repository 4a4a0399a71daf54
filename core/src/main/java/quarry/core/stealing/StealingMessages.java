package quarry.core.stealing;

import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.wire.Message;
import quarry.wire.StealingMessage;

/** Wraps and sends this package's messages. */
final class StealingMessages {
  private StealingMessages() {}

  static void send(Env env, PeerId to, StealingMessage.Builder message) {
    env.network().send(to, Message.newBuilder().setStealing(message).build());
  }
}
