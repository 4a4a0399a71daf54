package quarry.cli.coop;

import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.wire.ClientReply.Arrears;
import quarry.wire.PeerListing;

/**
 * Asks the peers that may keep jobs for their arrears. Only a job's own holders know of these, so a
 * sample would miss them, and silence does not mean that there are none.
 */
final class ArrearsPoll implements RevocationTurn.Grid {
  static final int MAX_ASKED = 1_000;

  /** A job may be kept this far down the order, in which the steady peers come first. */
  private static final int REACH = 64;

  /**
   * @param contact null if it has no address to dial
   * @param listed its key, if the grid lists it as online
   */
  record Keeper(@Nullable Contact contact, @Nullable PeerId listed) {}

  interface Peers {
    List<Keeper> list() throws IOException;
  }

  interface Question {
    /** The answers of those that have one. */
    Map<Keeper, Arrears> ask(List<Keeper> peers) throws IOException;
  }

  private final Peers everyone;
  private final Question question;

  /** Each counts until it says otherwise, even if it goes: its copy may be the last. */
  private final Set<Keeper> behind = new LinkedHashSet<>();

  /** Each counts until it answers, or the grid finds it gone. */
  private final Set<Keeper> silent = new LinkedHashSet<>();

  ArrearsPoll(Peers everyone, Question question) {
    this.everyone = everyone;
    this.question = question;
  }

  /** The listed ones in the order in which they get jobs to keep, and the known ones besides. */
  static List<Keeper> keepersAmong(List<Contact> known, List<PeerListing> listed) {
    boolean fewAreSteady = listed.stream().filter(PeerListing::getSteady).count() < REACH;
    List<Keeper> likely =
        listed.stream()
            .filter(it -> it.getSteady() || fewAreSteady)
            .sorted(Comparator.comparingInt(it -> it.getAlwaysOn() ? 0 : it.getSteady() ? 1 : 2))
            .limit(MAX_ASKED)
            .map(ArrearsPoll::keeperOf)
            .toList();
    Stream<Keeper> others =
        known.stream()
            .filter(contact -> likely.stream().noneMatch(it -> contact.equals(it.contact())))
            .map(contact -> new Keeper(contact, null));
    return Stream.concat(likely.stream(), others).toList();
  }

  static Keeper keeperOf(PeerListing peer) {
    return new Keeper(contactOf(peer), PeerId.from(peer.getPeerKey()));
  }

  private static @Nullable Contact contactOf(PeerListing peer) {
    try {
      return new Contact(Address.parse(peer.getAddress()), PeerId.from(peer.getPeerKey()));
    } catch (IllegalArgumentException undialable) {
      return null;
    }
  }

  /** All are asked only when none of those that were in doubt is left. */
  @Override
  public boolean isSettled() throws IOException {
    if (!behind.isEmpty()) {
      ask(behind);
    }
    if (behind.isEmpty() && !silent.isEmpty()) {
      silent.retainAll(everyone.list());
      ask(silent);
    }
    if (behind.isEmpty() && silent.isEmpty()) {
      ask(everyone.list());
    }
    return behind.isEmpty() && silent.isEmpty();
  }

  private void ask(Collection<Keeper> peers) throws IOException {
    List<Keeper> asked = List.copyOf(peers);
    Map<Keeper, Arrears> answers = question.ask(asked);
    for (Keeper peer : asked) {
      Arrears arrears = answers.get(peer);
      if (arrears != null) {
        silent.remove(peer);
        behind.remove(peer);
        if (arrears.getSeats() != 0 || arrears.getCopies() != 0) {
          behind.add(peer);
        }
      } else if (peer.listed() != null) {
        silent.add(peer);
      }
    }
  }
}
