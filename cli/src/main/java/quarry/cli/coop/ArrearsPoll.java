package quarry.cli.coop;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import quarry.core.identity.PeerId;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.wire.ClientReply.Arrears;
import quarry.wire.PeerListing;

/**
 * Sums the arrears of the peers that may keep jobs. Only a job's own holders know of its arrears,
 * so a sample would miss them.
 */
final class ArrearsPoll implements RevocationTurn.Grid {
  static final int MAX_ASKED = 1_000;

  interface Peers {
    List<Contact> list() throws IOException;
  }

  private final Peers everyone;
  private final Function<List<Contact>, Map<Contact, Arrears>> ask;
  private List<Contact> behind = List.of();

  /** {@code ask} gives the answers of those that have one. */
  ArrearsPoll(Peers everyone, Function<List<Contact>, Map<Contact, Arrears>> ask) {
    this.everyone = everyone;
    this.ask = ask;
  }

  /** The known ones, and then the steady ones in the order in which they get jobs to keep. */
  static List<Contact> keepersAmong(List<Contact> known, List<PeerListing> listed) {
    Stream<Contact> steady =
        listed.stream()
            .filter(PeerListing::getSteady)
            .sorted(Comparator.comparing(it -> !it.getAlwaysOn()))
            .flatMap(ArrearsPoll::contactOf);
    return Stream.concat(known.stream(), steady).distinct().limit(MAX_ASKED).toList();
  }

  private static Stream<Contact> contactOf(PeerListing peer) {
    try {
      return Stream.of(
          new Contact(Address.parse(peer.getAddress()), PeerId.from(peer.getPeerKey())));
    } catch (IllegalArgumentException undialable) {
      return Stream.empty();
    }
  }

  /** All are asked only when those that were behind have caught up. */
  @Override
  public Arrears arrears() throws IOException {
    Arrears ofThose = sumOver(behind);
    return behind.isEmpty() ? sumOver(everyone.list()) : ofThose;
  }

  private Arrears sumOver(List<Contact> peers) {
    Map<Contact, Arrears> answers = ask.apply(peers);
    behind =
        answers.entrySet().stream()
            .filter(it -> it.getValue().getSeats() > 0 || it.getValue().getCopies() > 0)
            .map(Map.Entry::getKey)
            .toList();
    Arrears.Builder sum = Arrears.newBuilder();
    for (Arrears one : answers.values()) {
      sum.setSeats(sum.getSeats() + Math.clamp(one.getSeats(), 0, Integer.MAX_VALUE));
      sum.setCopies(sum.getCopies() + Math.clamp(one.getCopies(), 0, Integer.MAX_VALUE));
    }
    return sum.build();
  }
}
