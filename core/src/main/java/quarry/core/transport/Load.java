package quarry.core.transport;

import org.jspecify.annotations.Nullable;

/** How near this machine is to its caps, with all that it does and not only what it relays. */
final class Load {
  private static final int SMOOTHED_OVER_TICKS = 30;
  private static final double TICKS_PER_DAY = 86_400_000.0 / LinkRules.TICK_MS;

  /** This share of a day's traffic is kept from others' bulk, for the machine's own roles. */
  private static final double RESERVE = 0.3;

  private @Nullable TrafficUse last;
  private double bytesPerTick;
  private int percent;

  void tick(TrafficUse use, int links) {
    long bytes = last == null ? 0 : use.usedBytes() - last.usedBytes();
    last = use;
    bytesPerTick += ((double) bytes - bytesPerTick) / SMOOTHED_OVER_TICKS;
    double ofTraffic = bytesPerTick * TICKS_PER_DAY / (double) use.leftBytes();
    percent = (int) (100 * Math.max(ofTraffic, (double) links / LinkRules.MAX_LINKS));
  }

  /** Of its links, or of today's remaining traffic that a day at this pace would use. */
  int percent() {
    return mayPassOnBulk() ? percent : Integer.MAX_VALUE;
  }

  boolean mayPassOnBulk() {
    return last == null || (double) last.leftBytes() > RESERVE * (double) last.bytesPerDay();
  }
}
