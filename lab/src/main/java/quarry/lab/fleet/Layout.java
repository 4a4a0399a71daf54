package quarry.lab.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import quarry.lab.script.Setup;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;

/**
 * Where a fleet's peers listen, and which machine runs them. Each peer has two addresses to roam
 * between. Peer or researcher {@code i} belongs to machine {@code i % shares}.
 */
public record Layout(List<Address> addresses, int share, int shares) {
  private static final int CONTACTS = 8;

  /** Each host's peers take the ports from that host's own upwards. */
  public static Layout across(List<Address> hosts, int share, int peers) {
    List<Address> addresses = new ArrayList<>();
    for (int i = 0; i < 2 * peers; i++) {
      Address host = hosts.get(i / 2 % hosts.size());
      addresses.add(new Address(host.host(), host.port() + 2 * (i / 2 / hosts.size()) + i % 2));
    }
    return new Layout(addresses, share, hosts.size());
  }

  public boolean isHere(int index) {
    return index % shares == share;
  }

  public Address addressOf(int peer, boolean roamed) {
    return addresses.get(2 * peer + (roamed ? 1 : 0));
  }

  List<Contact> firstContacts() {
    return contactsOf(IntStream.range(0, CONTACTS).boxed().toList());
  }

  /** A few of the steady peers, which come first. */
  public List<Contact> steadyGatewaysOf(int researcher, int steadyPeers) {
    return IntStream.range(0, CONTACTS)
        .mapToObj(i ->
            new Contact(addressOf((researcher * (CONTACTS + 1) + i) % steadyPeers, false), null))
        .toList();
  }

  /** A few peers of the researcher's own campus, so that a cut campus has clients too. */
  public List<Contact> gatewaysOf(int researcher, Setup setup) {
    return contactsOf(
        IntStream.range(0, setup.peers())
            .map(i -> (i + researcher) % setup.peers())
            .filter(peer -> setup.campusOf(peer) == setup.campusOf(researcher))
            .limit(CONTACTS)
            .boxed()
            .toList());
  }

  private List<Contact> contactsOf(List<Integer> peers) {
    List<Contact> contacts = new ArrayList<>();
    for (boolean roamed : List.of(false, true)) {
      peers.forEach(peer -> contacts.add(new Contact(addressOf(peer, roamed), null)));
    }
    return contacts;
  }
}
