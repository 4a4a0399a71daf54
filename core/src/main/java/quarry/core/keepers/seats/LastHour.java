package quarry.core.keepers.seats;

import java.time.Duration;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.storage.KeeperContext;

/**
 * Says when this peer's membership is about to run out. A whole class may expire in one second, so
 * each of them hands its seats and results over first, as for a shutdown. A renewed peer restarts.
 */
public final class LastHour {
  /** What a peer does about its date. */
  public enum Stance {
    /** It is far off, or too few members have a later one. */
    STAYS,
    /** It hands over what it can, but new jobs still need it to fill their committees. */
    YIELDS,
    LEAVES
  }

  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  /** The steady clock may stand still in a sleep, and the date may be set. */
  private static final long LONGEST_PAUSE_MS = Duration.ofMinutes(5).toMillis();

  private static final long LAST_PAUSE_MS = 2_000;

  private final KeeperContext keeperContext;
  private Stance stance = Stance.STAYS;

  public LastHour(KeeperContext keeperContext) {
    this.keeperContext = keeperContext;
  }

  public Stance stance() {
    return stance;
  }

  /** Goes on for as long as the peer runs. */
  public void watch(Runnable changed) {
    long expiresMs = keeperContext.env().self().expiresMs();
    long untilMs = expiresMs - HOUR_MS - keeperContext.wallMs();
    keeperContext
        .env()
        .clock()
        .after(Math.clamp(untilMs, LAST_PAUSE_MS, LONGEST_PAUSE_MS), () -> watch(changed));
    Stance due = untilMs > 0 ? Stance.STAYS : amongThoseOutlasting(expiresMs + HOUR_MS);
    if (due != stance) {
      stance = due;
      keeperContext.env().monitor().event("keepers_last_hour", due.toString());
      changed.run();
    }
  }

  private Stance amongThoseOutlasting(long dateMs) {
    FaultTolerance shape = FaultTolerance.of(keeperContext.charter(), 0);
    int heirs =
        keeperContext
            .members()
            .closest(
                keeperContext.self().key(), shape.size(), it -> it.identity().expiresMs() > dateMs)
            .size();
    return heirs >= shape.size()
        ? Stance.LEAVES
        : heirs >= shape.quorum() ? Stance.YIELDS : Stance.STAYS;
  }
}
