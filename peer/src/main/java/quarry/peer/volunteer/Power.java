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

  private static final String UNDER_95 = "[1-8]?\\d|9[0-4]";

  /** Asks the operating system. */
  public static Power now() {
    return switch (Platform.current()) {
      case WINDOWS -> Windows.power();
      case MAC -> fromPmset(Platform.outputOf("/usr/bin/pmset", "-g", "ps"));
      case LINUX, OTHER -> onLinux(Path.of("/sys/class/power_supply"));
    };
  }

  /** A full battery on the charger may call itself discharging. Any other is on a weak charger. */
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
          hasCharger |= word(supply, "online").equals("1");
        } else if (word(supply, "status").equals("Discharging")) {
          power = BATTERY;
          isRunningDown |= word(supply, "capacity").matches(UNDER_95);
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

  private static String word(Path supply, String name) throws IOException {
    Path file = supply.resolve(name);
    return Files.exists(file) ? Files.readString(file).strip() : "";
  }
}
