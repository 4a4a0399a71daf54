package quarry.peer.volunteer;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Whether someone is using the keyboard or the mouse. Where the system cannot say, nobody is. */
final class UserActivity {
  private static final Duration AWAY_AFTER = Duration.ofMinutes(3);
  private static final Pattern IDLE_NANOS = Pattern.compile("\"HIDIdleTime\" = (\\d{1,18})");

  private UserActivity() {}

  static boolean now() {
    return switch (Platform.current()) {
      case WINDOWS ->
          Windows.sinceLastInput().filter(idle -> idle.compareTo(AWAY_AFTER) < 0).isPresent();
      case MAC ->
          fromIoreg(Platform.outputOf("/usr/sbin/ioreg", "-r", "-d", "1", "-c", "IOHIDSystem"));
      case LINUX -> fromLoginctl(Platform.outputOf("loginctl", "show-seat", "seat0"));
      case OTHER -> false;
    };
  }

  static boolean fromIoreg(String report) {
    Matcher idle = IDLE_NANOS.matcher(report);
    return idle.find() && Long.parseLong(idle.group(1)) < AWAY_AFTER.toNanos();
  }

  /** The desktop decides when its session is idle, mostly when the screen dims. */
  static boolean fromLoginctl(String report) {
    return report.lines().anyMatch("IdleHint=no"::equals);
  }
}
