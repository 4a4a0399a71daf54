package quarry.peer.client;

import java.util.List;
import java.util.Optional;
import quarry.core.client.Gateways;
import quarry.peer.keys.Contact;

/** How a client's requests reach its gateways. The defaults suit a way that cannot fail. */
interface Transport extends Gateways, AutoCloseable {
  /** Starts to dial the first gateways. */
  default void warm(int gateways) {}

  /** Adds gateways after those that it has. */
  default void learn(List<Contact> peers) {}

  /** Why peers will not deal with this client, if one said so and none was willing. */
  default Optional<String> refusal() {
    return Optional.empty();
  }

  /** What went wrong with the first gateway that could not be reached. */
  default Optional<String> trouble() {
    return Optional.empty();
  }

  @Override
  default void close() {}
}
