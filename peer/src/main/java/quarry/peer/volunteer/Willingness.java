package quarry.peer.volunteer;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;
import quarry.core.transport.DefaultCaps;

/** Decides, once a second, why the machine may not work now. */
final class Willingness {
  private static final double BUSY_SHARE = 0.25;

  /** Stopping drops the steps under way, so a short burst does not count. */
  private static final int BUSY_AFTER_SECONDS = 3;

  private static final int CALM_AFTER_SECONDS = 15;

  private static final DateTimeFormatter LOCAL_TIME =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm", Locale.ROOT);

  /** What is known of the machine in one second. */
  record Reading(
      ZonedDateTime now,
      Optional<Instant> pausedUntil,
      Power power,
      double othersShare,
      long bytesToday) {}

  private boolean busy;
  private int contrarySeconds;

  /** Empty if it may work. */
  Optional<String> objection(Preferences preferences, Reading reading) {
    contrarySeconds = (reading.othersShare() > BUSY_SHARE) == busy ? 0 : contrarySeconds + 1;
    if (contrarySeconds >= (busy ? CALM_AFTER_SECONDS : BUSY_AFTER_SECONDS)) {
      busy = !busy;
      contrarySeconds = 0;
    }
    if (reading.bytesToday() >= preferences.trafficBytesPerDay()) {
      return Optional.of(
          "today's %d MB of traffic are used up; it is off the network until midnight UTC"
              .formatted(preferences.trafficMbPerDay()));
    }
    if (reading.pausedUntil().isPresent()) {
      return reading.pausedUntil().map(end -> pausedByUser(end, reading.now().getZone()));
    }
    if (!preferences.hours().include(reading.now().toLocalTime())) {
      return Optional.of("its hours are " + preferences.hours());
    }
    if (reading.power() == Power.BATTERY && !preferences.onBattery()) {
      return Optional.of("the machine is on battery");
    }
    if (isNearTrafficLimit(preferences, reading.bytesToday())) {
      return Optional.of(
          "today's " + preferences.trafficMbPerDay() + " MB of traffic are nearly used up");
    }
    if (busy && !preferences.whenBusy()) {
      return Optional.of("other programs are busy");
    }
    return preferences.cores() == 0 ? Optional.of("its limit is 0 cores") : Optional.empty();
  }

  static boolean isNearTrafficLimit(Preferences preferences, long bytesToday) {
    return DefaultCaps.isNearTrafficCap(preferences.trafficBytesPerDay(), bytesToday);
  }

  private static String pausedByUser(Instant end, ZoneId zone) {
    return "you paused it until "
        + (end.equals(Instant.MAX) ? "`quarry resume`" : LOCAL_TIME.format(end.atZone(zone)));
  }
}
