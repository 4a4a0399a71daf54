package quarry.core.members;

import java.util.List;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.wire.MembersMessage;
import quarry.wire.Message;

/** Wraps this concern's messages for the network. */
final class MembershipMessages {
  private MembershipMessages() {}

  static Message wrap(MembersMessage.Builder message) {
    return Message.newBuilder().setMembers(message).build();
  }

  static void send(Env env, PeerId to, MembersMessage.Builder message) {
    env.network().send(to, wrap(message));
  }

  static void sendEntries(Env env, PeerId to, List<MembersMessage.Entry> entries) {
    var batch = MembersMessage.Entries.newBuilder().addAllEntries(entries);
    send(env, to, MembersMessage.newBuilder().setEntries(batch));
  }
}
