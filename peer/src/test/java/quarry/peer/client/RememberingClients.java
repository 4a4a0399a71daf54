package quarry.peer.client;

import java.util.List;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;

/** Clients with their profile's memory, which tests otherwise go without. */
public final class RememberingClients {
  private RememberingClients() {}

  public static GridClient of(Profile profile, List<Contact> gateways) {
    return new GridClient(profile, loop -> new Connections(profile, gateways, loop), true);
  }
}
