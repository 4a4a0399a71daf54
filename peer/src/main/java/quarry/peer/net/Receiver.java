package quarry.peer.net;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.wire.Charter;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.MemberCertificate;
import quarry.wire.Message;

/** The protocols, as the network sees them. Every call is on the loop. */
public interface Receiver {
  void receive(Identity from, Message message);

  void unreachable(PeerId peer);

  void serve(Identity client, ClientRequest request, Consumer<ClientReply> reply);

  /** Gives the member's published certificate, or an empty one. */
  default void findRenewal(Identity member, Consumer<MemberCertificate> done) {}

  /** How the peer last said that it can be reached. */
  @Nullable Member find(PeerId peer);

  /** Someone showed a charter that may be newer. Throws Malformed on a forgery. */
  void offer(Charter charter);
}
