package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.identity.PeerId;
import quarry.model.Hasher;
import quarry.peer.keys.Contact;

class FirstContactsTest extends NodeFixture {
  @Test
  void contactsThatKeepFailingAreLoggedOnceEach() throws Exception {
    Node peer = unlisted("peer");
    PeerId gone = PeerId.from(Hasher.of("gone").hash().bytes());
    peer.profile.setContacts(
        List.of(
            new Contact(unlisted("a").address, gone), new Contact(unlisted("b").address, gone)));
    Host host = new Host(peer.profile.signer(), peer.trust, peer.loop, peer.metrics, limits);
    FirstContacts contacts = new FirstContacts(host, peer.network, peer.profile, _ -> {});
    List<String> turns = new ArrayList<>(List.of("null"));
    eventually(
        "they have failed in turn several times",
        () -> {
          peer.run(() -> IntStream.range(0, 30).forEach(_ -> contacts.tick(true)));
          String trouble = peer.loop.call(() -> String.valueOf(contacts.trouble()));
          if (!trouble.equals(turns.getLast())) {
            turns.add(trouble);
          }
          return turns.size() > 5;
        });
    assertThat(peer.metrics.events())
        .filteredOn(event -> event.name().equals("net_contacts_failed"))
        .map(event -> event.detail())
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }
}
