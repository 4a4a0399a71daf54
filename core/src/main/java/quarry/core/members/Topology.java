package quarry.core.members;

import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.members.Neighbour.Purpose;

/**
 * Chooses whom to link to: the ring and two shortcuts, or an unlisted peer's registrars, and visits
 * that join or heal the grid.
 */
final class Topology {
  private static final int SHORTCUTS = 2;
  private static final int MAX_RING_SKIP = 24;
  private static final int MAX_VISITS = 6;
  private static final long VISIT_MS = 5000;
  private static final long NEWS_SPREADS_MS = 20_000;
  private static final long FINDS_RELAYS_MS = 15_000;

  /** Fresh draws keep early peers from collecting links, and mix the sides of a healed split. */
  private static final long MEAN_SHORTCUT_MS = 1_200_000;

  /** Each peer looks for the dead less often in a larger grid, as more peers are looking. */
  private static final long HEAL_GAP_PER_PEER_MS = 100;

  private static final long MAX_HEAL_GAP_MS = 300_000;

  private final Env env;
  private final MemberList list;
  private final Neighbours links;
  private final Contacts contacts;
  private final Samples samples;
  private List<List<PeerId>> registrars = List.of();
  private long registrarsAtChanges = -1;

  Topology(Env env, MemberList list, Neighbours links, Contacts contacts, Samples samples) {
    this.samples = samples;
    this.env = env;
    this.list = list;
    this.links = links;
    this.contacts = contacts;
  }

  /** Replaces the links that are missing or out of date. */
  void arrange(Listing self, boolean settled) {
    if (self.isUnlisted() && register(self, settled)) {
      return;
    }
    PeerId successor = settled && !self.isUnlisted() ? successor(self) : null;
    int shortcuts = 0;
    for (Neighbour neighbour : links.all()) {
      boolean obsolete =
          switch (neighbour.purpose) {
            case RING -> settled && !neighbour.peer.equals(successor);
            case SHORTCUT -> settled && list.roster().live > 2 * neighbour.chosenAmong;
            case VISIT -> settled && env.clock().nowMs() - neighbour.chosenMs > VISIT_MS;
            case REGISTRAR, NONE -> false;
          };
      if (obsolete) {
        links.giveUp(neighbour);
      } else if (neighbour.purpose == Purpose.SHORTCUT && !neighbour.peer.equals(successor)) {
        shortcuts++;
      }
    }
    if (successor != null) {
      links.want(successor, Purpose.RING);
    }
    if (shortcuts < SHORTCUTS) {
      for (Member member : list.sample(SHORTCUTS - shortcuts, this::suitsShortcut)) {
        links.want(member.peer(), Purpose.SHORTCUT);
      }
    }
  }

  /** The two pairs that this peer has, or would have if it were unlisted. */
  List<List<PeerId>> registrars(Listing self) {
    if (registrarsAtChanges != list.changes()) {
      registrarsAtChanges = list.changes();
      registrars =
          List.of(
              Registrars.byKey(list.roster(), self.peer()),
              Registrars.byPosition(list.roster(), self.member().identity()));
    }
    return registrars;
  }

  /** False if no registrar is left to try, so that the news must come by shortcuts. */
  private boolean register(Listing self, boolean settled) {
    if (settled) {
      List<PeerId> due = registrars(self).stream().flatMap(List::stream).toList();
      due.stream()
          .filter(it -> !links.isAvoided(it))
          .forEach(it -> links.want(it, Purpose.REGISTRAR));
      boolean isServed = !Collections.disjoint(due, links.neighbours());
      for (Neighbour neighbour : links.all()) {
        // Others go on asking a former registrar until they too have the news.
        boolean obsolete =
            neighbour.purpose == Purpose.REGISTRAR
                ? env.clock().nowMs() - neighbour.chosenMs > NEWS_SPREADS_MS
                    || !list.isAlive(neighbour.peer)
                : isServed;
        if (obsolete) {
          links.giveUp(neighbour);
        }
      }
    }
    return links.all().stream().anyMatch(neighbour -> neighbour.purpose == Purpose.REGISTRAR);
  }

  private boolean suitsShortcut(Member member) {
    Neighbour neighbour = links.to(member.peer());
    return member.isDialable()
        && !links.isAvoided(member.peer())
        && (neighbour == null || neighbour.purpose == Purpose.VISIT);
  }

  private @Nullable PeerId successor(Listing self) {
    Roster roster = list.roster();
    int next = roster.liveUpTo(self);
    for (int i = 0; i < Math.min(roster.live - 1, MAX_RING_SKIP); i++) {
      Listing listing = roster.at((next + i) % roster.live, true);
      if (!links.isAvoided(listing.peer()) && !isFindingRelays(listing)) {
        return listing.peer();
      }
    }
    return null;
  }

  /** Nobody could reach such a peer yet, so watching it would bury it. */
  private boolean isFindingRelays(Listing listing) {
    return !listing.member().isDialable()
        && listing.member().presence().relays().isEmpty()
        && Math.abs(env.clock().wallMs() - listing.incarnation()) < FINDS_RELAYS_MS;
  }

  /** Once a beat. */
  void tick() {
    long beatMs = list.beatMs();
    Roster roster = list.roster();
    for (Neighbour neighbour : links.all()) {
      if (neighbour.purpose == Purpose.SHORTCUT
          && env.random().nextLong(MEAN_SHORTCUT_MS) < beatMs) {
        links.giveUp(neighbour);
      }
    }
    long healGapMs = Math.min(MAX_HEAL_GAP_MS, HEAL_GAP_PER_PEER_MS * Math.max(1, roster.live));
    if (env.random().nextLong(healGapMs) >= beatMs) {
      return;
    }
    if (roster.size > roster.live) {
      Listing gone = roster.at(env.random().nextInt(roster.size - roster.live), false);
      if (gone.witnesses > 0) {
        visit(gone.peer());
      }
    }
    // Two grids that formed apart know nothing of each other, not even as dead.
    if (!contacts.isEmpty()) {
      PeerId contact = contacts.next();
      if (!list.isAlive(contact)) {
        visit(contact);
      }
    }
  }

  /** Tries the next few contacts, for a peer that has no neighbour. */
  void callContacts(int count) {
    for (int i = 0; i < count && !contacts.isEmpty(); i++) {
      visit(contacts.next());
    }
  }

  /** For an unlisted peer that reaches no listed one. They may all be gone. */
  void callUnlisted(Consumer<Member> introduce) {
    List<Listing> dialable = samples.ofGrid().filter(it -> it.member().isDialable()).toList();
    if (!dialable.isEmpty()) {
      Listing drawn = dialable.get(env.random().nextInt(dialable.size()));
      introduce.accept(drawn.member());
      visit(drawn.peer());
    }
  }

  void visit(PeerId peer) {
    List<Neighbour> all = links.all();
    if (links.to(peer) == null
        && all.stream().filter(neighbour -> neighbour.purpose == Purpose.VISIT).count()
            < MAX_VISITS) {
      links.want(peer, Purpose.VISIT);
    }
  }
}
