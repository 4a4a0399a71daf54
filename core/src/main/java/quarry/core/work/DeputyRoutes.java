package quarry.core.work;

import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.loans.Mandates;

/** The deputies that keepers have named to this holder of roots, and which of them have failed. */
final class DeputyRoutes {
  private static final int MAX_ROUTES = 256;
  private static final int MAX_OPEN = 256;

  /** Each costs a borrower half of the time that it waits for its warrant. */
  private static final int MAX_MISSES = 3;

  /** So many answers make up for one miss. */
  private static final int ANSWERS_PER_MISS = 32;

  /** A borrower that asks again sooner cannot have a deputy given up. */
  private static final long LATE_MS = 300;

  static final class Route {
    final long ticket;
    final PeerId deputy;
    private final long beginsMs;

    /** When each demand that it has yet to answer was sent, by its nonce. */
    private final Lru<Long, Long> open = new Lru<>(MAX_OPEN);

    private int debt;

    private Route(long ticket, PeerId deputy, long beginsMs) {
      this.ticket = ticket;
      this.deputy = deputy;
      this.beginsMs = beginsMs;
    }

    void asked(long nonce, long nowMs) {
      open.put(nonce, nowMs);
    }

    void answered(long nonce) {
      if (open.remove(nonce) != null && !hasFailed()) {
        debt = Math.max(0, debt - 1);
      }
    }

    private boolean hasFailed() {
      return debt > (MAX_MISSES - 1) * ANSWERS_PER_MISS;
    }
  }

  private final Clock clock;
  private final Lru<Long, Route> byPass = new Lru<>(MAX_ROUTES);

  DeputyRoutes(Clock clock) {
    this.clock = clock;
  }

  /** The lender of this ticket has named it. Only its first word counts. */
  void named(long ticket, PeerId deputy) {
    byPass.computeIfAbsent(
        Mandates.passFor(ticket),
        _ -> new Route(ticket, deputy, clock.nowMs() + Deputies.BEGINS_MS));
  }

  /** Null if the lender of this ticket is to be asked itself. */
  @Nullable Route inUse(long ticket) {
    Route route = of(ticket);
    return route == null || route.hasFailed() || clock.nowMs() < route.beginsMs ? null : route;
  }

  /** Such a lender names no other, so the next keeper is a better choice. */
  boolean hasFailed(long ticket) {
    Route route = of(ticket);
    return route != null && route.hasFailed();
  }

  /** A borrower has had to ask again. */
  void repeated(long ticket, long nonce) {
    Route route = of(ticket);
    Long askedMs = route == null ? null : route.open.get(nonce);
    if (route != null && askedMs != null && clock.nowMs() - askedMs >= LATE_MS) {
      route.open.remove(nonce);
      route.debt += ANSWERS_PER_MISS;
    }
  }

  @Nullable Route answeredBy(PeerId deputy, long pass) {
    Route route = byPass.get(pass);
    return route != null && route.deputy.equals(deputy) ? route : null;
  }

  private @Nullable Route of(long ticket) {
    return byPass.isEmpty() ? null : byPass.get(Mandates.passFor(ticket));
  }
}
