package quarry.core.stealing;

import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.wire.Message;
import quarry.wire.StealingMessage;

/** Wraps and sends this package's messages. */
final class StealingMessages {
  private StealingMessages() {}

  static boolean namesTenants(StealingMessage.KindCase kind) {
    return switch (kind) {
      case ASK, WATCH, PLEDGE, MOVED -> true;
      default -> false;
    };
  }

  static void send(Env env, PeerId to, StealingMessage.Builder message) {
    if (namesTenants(message.getKindCase())) {
      message.clearTenants().addAllTenants(WarmPeers.tenantsHere(env));
    }
    env.network().send(to, Message.newBuilder().setStealing(message).build());
  }
}
