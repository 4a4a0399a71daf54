package quarry.peer.volunteer;

import java.util.regex.Pattern;

/** Whether the machine's network charges for bytes. Where the system cannot say, it does not. */
final class MeteredNetwork {
  /** An Android phone says so in its DHCP offer, and an iPhone always has this address. */
  private static final Pattern HOTSPOT =
      Pattern.compile("ANDROID_METERED|server_identifier \\(ip\\): 172\\.20\\.10\\.1\\b");

  private MeteredNetwork() {}

  static boolean now() {
    return switch (Platform.current()) {
      case WINDOWS -> Windows.isMetered();
      case MAC -> fromDhcp(Platform.outputOf("/usr/sbin/ipconfig", "getpacket", "en0"));
      case LINUX -> {
        String manager = "org.freedesktop.NetworkManager";
        String path = "/" + manager.replace('.', '/');
        yield fromNetworkManager(
            Platform.outputOf(
                "busctl", "--auto-start=no", "get-property", manager, path, manager, "Metered"));
      }
      case OTHER -> false;
    };
  }

  static boolean fromDhcp(String packet) {
    return HOTSPOT.matcher(packet).find();
  }

  /** 1 is the user's own setting, and 3 the manager's guess. */
  static boolean fromNetworkManager(String property) {
    return property.strip().matches("u [13]");
  }
}
