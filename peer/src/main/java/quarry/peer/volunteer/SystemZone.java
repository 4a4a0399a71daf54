package quarry.peer.volunteer;

import java.time.ZoneId;
import java.util.TimeZone;

/** The machine's time zone as it is now. The JDK reads it once, and laptops travel. */
final class SystemZone {
  private SystemZone() {}

  /** It may search the system's table of zones, which takes some milliseconds. */
  static ZoneId now() {
    System.clearProperty("user.timezone");
    TimeZone.setDefault(null);
    return ZoneId.systemDefault();
  }
}
