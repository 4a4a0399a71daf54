package quarry.peer.volunteer;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** What the machine runs on. */
public enum Power {
  MAINS,
  BATTERY,
  UNKNOWN;

  /** A battery may sink by so many percent before it is charged again. */
  private static final int SLACK = 5;

  /** Asks the operating system. */
  public static Power now() {
    return switch (Platform.current()) {
      case WINDOWS -> Windows.power();
      case MAC -> fromPmset(Platform.outputOf("/usr/bin/pmset", "-g", "ps"));
      case LINUX, OTHER -> onLinux(Path.of("/sys/class/power_supply"));
    };
  }

  /**
   * A battery that is full, or at its charge limit, may call itself discharging on the charger. Any
   * other is on a weak charger.
   */
  static Power onLinux(Path supplies) {
    Power power = MAINS;
    boolean hasCharger = false;
    boolean isRunningDown = false;
    try (DirectoryStream<Path> all = Files.newDirectoryStream(supplies)) {
      for (Path supply : all) {
        if (word(supply, "scope").equals("Device")) {
          continue; // A mouse or a headset.
        }
        if (!word(supply, "type").equals("Battery")) {
          hasCharger |= number(supply, "online", 0) > 0;
        } else if (word(supply, "status").equals("Discharging")) {
          power = BATTERY;
          isRunningDown |= number(supply, "capacity", 100) < chargedBelow(supply) - SLACK;
        } else if (power == MAINS
            && !word(supply, "status").matches("Charging|Full|Not charging")) {
          power = UNKNOWN;
        }
      }
      return hasCharger && !isRunningDown ? MAINS : power;
    } catch (IOException e) {
      return UNKNOWN;
    }
  }

  static Power fromPmset(String report) {
    if (report.contains("'AC Power'")) {
      return MAINS;
    }
    return report.contains("'Battery Power'") || report.contains("'UPS Power'") ? BATTERY : UNKNOWN;
  }

  /** A threshold of 0 is none. */
  private static int chargedBelow(Path battery) throws IOException {
    int start = number(battery, "charge_control_start_threshold", 0);
    int end = number(battery, "charge_control_end_threshold", 0);
    return start > 0 ? start : end > 0 ? end : 100;
  }

  private static int number(Path supply, String name, int ifNone) throws IOException {
    String word = word(supply, name);
    return word.matches("\\d{1,3}") ? Integer.parseInt(word) : ifNone;
  }

  private static String word(Path supply, String name) throws IOException {
    Path file = supply.resolve(name);
    return Files.exists(file) ? Files.readString(file).strip() : "";
  }
}
