package quarry.peer.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.peer.keys.Contact;
import quarry.wire.PeerListing;

class PeerSampleTest {
  private final List<Contact> full = PeerSample.renew(List.of(), peers("old", 100, true));

  @Test
  void anEmptyOrPartialListLosesNoPeerWithoutAddingOne() {
    assertThat(PeerSample.renew(full, List.of())).isEqualTo(full).hasSize(PeerSample.KEPT);
    assertThat(PeerSample.renew(full, peers("new", 1, true)))
        .hasSize(PeerSample.KEPT)
        .containsAll(full.subList(0, PeerSample.KEPT - 1));
  }

  @Test
  void oneGatewayCannotReplaceThemAll() {
    assertThat(PeerSample.renew(full, peers("false", 1000, true)))
        .filteredOn(full::contains)
        .hasSize(PeerSample.KEPT / 2);
  }

  @Test
  void unsteadyPeersFillTheRoomThatSteadyOnesLeave() {
    List<PeerListing> listed = new ArrayList<>(peers("laptop", 500, false));
    listed.addAll(peers("desktop", 3, true));
    List<Contact> sample = PeerSample.renew(List.of(), listed);
    assertThat(sample).hasSize(PeerSample.KEPT);
    assertThat(sample.subList(0, 3)).allMatch(it -> it.address().host().startsWith("desktop"));
  }

  @Test
  void aListingThatIsNonsenseSpoilsNoOther() {
    List<PeerListing> listed = new ArrayList<>(peers("good", 3, true));
    listed.addAll(peers("no such address ", 3, true));
    listed.add(listed.getFirst().toBuilder().setAddress("keyless").clearPeerKey().build());
    assertThat(PeerSample.renew(List.of(), listed)).hasSize(3);
  }

  @Test
  void aNewKeyAtAKnownAddressReplacesTheOldOne() {
    List<PeerListing> before = peers("lab", 40, true);
    List<PeerListing> after =
        before.stream()
            .map(peer -> peer.toBuilder().setPeerKey(key(peer.getAddress())).build())
            .toList();
    assertThat(PeerSample.renew(PeerSample.renew(List.of(), before), after))
        .containsExactlyInAnyOrderElementsOf(PeerSample.renew(List.of(), after));
  }

  @Test
  void aPeerThatHasMovedIsKeptAtItsNewAddressOnly() {
    List<PeerListing> before = peers("lab", 40, true);
    List<PeerListing> after =
        before.stream()
            .map(it -> it.toBuilder().setAddress("new" + it.getAddress()).build())
            .toList();
    assertThat(PeerSample.renew(PeerSample.renew(List.of(), before), after))
        .containsExactlyInAnyOrderElementsOf(PeerSample.renew(List.of(), after));
  }

  private static ByteString key(String name) {
    return ByteString.copyFromUtf8("%32s".formatted(name));
  }

  private static List<PeerListing> peers(String name, int count, boolean steady) {
    return IntStream.range(0, count)
        .mapToObj(i ->
            PeerListing.newBuilder()
                .setPeerKey(key(name + i))
                .setAddress(name + i + ".invalid:7411")
                .setSteady(steady)
                .build())
        .toList();
  }
}
