package quarry.core.keepers.storage;

import java.util.function.Predicate;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Repeater;

/**
 * The seats that this keeper has offered to jobs which have yet to come. Only an unsigned job can
 * be told "busy", so an offer must hold its room.
 *
 * <p>Invariant: offers rest on a gateway's word, so one member's take at most half of the room that
 * the others' leave, and none can keep a gateway from its first few.
 */
public final class SeatOffers {
  /** By then the client has signed its job and sent it, or has given up. */
  private static final long LAPSE_MS = 10_000;

  private static final long SWEEP_MS = 1_000;
  private static final int MAX_OFFERS = 8_192;
  private static final int ROOM_PER_SURE_OFFER = 64;

  private record Offer(OwnerId researcher, OwnerId sponsor, long untilMs) {}

  private final Clock clock;
  private final Repeater sweeps;

  /** By the job's place, which is known before its ID. */
  private final Lru<Long, Offer> offers = new Lru<>(MAX_OFFERS);

  SeatOffers(Clock clock) {
    this.clock = clock;
    sweeps =
        new Repeater(
            clock,
            () -> SWEEP_MS,
            () -> !offers.isEmpty(),
            () -> offers.values().removeIf(offer -> offer.untilMs() <= clock.nowMs()));
  }

  /** Whether one more offer fits in the room that these researchers have for so many jobs. */
  boolean fits(long place, OwnerId sponsor, Predicate<OwnerId> researchers, int room) {
    int all = 0;
    int own = 0;
    for (Offer offer : offers.values()) {
      if (researchers.test(offer.researcher())) {
        all++;
        own += offer.sponsor().equals(sponsor) ? 1 : 0;
      }
    }
    return offers.containsKey(place) || own < Math.max(room - all, room / ROOM_PER_SURE_OFFER);
  }

  void add(long place, OwnerId researcher, OwnerId sponsor) {
    offers.put(place, new Offer(researcher, sponsor, clock.nowMs() + LAPSE_MS));
    sweeps.keepGoing();
  }

  void withdraw(long place, OwnerId sponsor) {
    offers.computeIfPresent(place, (_, it) -> it.sponsor().equals(sponsor) ? null : it);
  }

  public void taken(long place) {
    offers.remove(place);
  }
}
