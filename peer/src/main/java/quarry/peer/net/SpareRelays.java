package quarry.peer.net;

import java.util.ArrayList;
import java.util.List;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;

/**
 * The relays that offered themselves, because someone who reaches them could not reach this peer.
 * An offer is hearsay and each change is told to the whole grid, so a member gets one place, and a
 * place changes hands seldom.
 */
final class SpareRelays {
  /** With the drawn relays, as many as an announcement holds. */
  static final int PLACES = 6;

  static final int HELD_TICKS = 120;

  private static final int FAILED_TICKS = 30;

  /** One search brings several offers, and the first may be enough. */
  static final int SPACING_TICKS = 3;

  private static final class Spare {
    final Identity who;
    final long sinceTick;
    boolean hasAnswered;

    Spare(Identity who, long sinceTick) {
      this.who = who;
      this.sinceTick = sinceTick;
    }
  }

  private final PeerId self;
  private final Routes routes;

  /**
   * The oldest first. One that has failed keeps its place, so that it cannot offer again at once.
   */
  private final List<Spare> places = new ArrayList<>();

  private final List<Spare> kept = new ArrayList<>();
  private long ticks;

  SpareRelays(PeerId self, Routes routes) {
    this.self = self;
    this.routes = routes;
  }

  void offered(Identity relay) {
    if (relay.peer().equals(self)
        || !routes.mayReach(relay.peer())
        || kept.stream().anyMatch(spare -> spare.who.peer().equals(relay.peer()))
        || (!places.isEmpty() && ticks - places.getLast().sinceTick < SPACING_TICKS)) {
      return;
    }
    Spare rival =
        places.stream()
            .filter(spare -> spare.who.owner().equals(relay.owner()))
            .findAny()
            .orElse(places.size() < PLACES ? null : places.getFirst());
    if (rival != null && ticks - rival.sinceTick < HELD_TICKS) {
      return;
    }
    places.remove(rival);
    kept.remove(rival);
    places.add(new Spare(relay, ticks));
    kept.add(places.getLast());
  }

  void tick() {
    ticks++;
    kept.removeIf(spare -> !routes.keepLinked(spare.who.peer()));
    kept.forEach(spare -> spare.hasAnswered |= routes.linkTo(spare.who.peer()) != null);
    places.removeIf(spare -> !kept.contains(spare) && ticks - spare.sinceTick >= FAILED_TICKS);
  }

  /** Those to announce. */
  List<PeerId> linked() {
    return kept.stream().filter(spare -> spare.hasAnswered).map(spare -> spare.who.peer()).toList();
  }
}
