package quarry.peer.keys;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IP address, and a TCP port. */
public record Address(String host, int port) {
  public static final int DEFAULT_PORT = 7411;

  private static final Pattern FORM =
      Pattern.compile("(?:\\[([\\w:.%]{2,64})]|([\\w.-]{1,253}))(?: *: *(\\d{1,5}))?");

  /** Reads {@code host:port}, {@code [ipv6]:port} or a bare host. */
  public static Address parse(String text) {
    Matcher form = FORM.matcher(SettingLines.tidy(text));
    if (form.matches()) {
      int port = form.group(3) == null ? DEFAULT_PORT : Integer.parseInt(form.group(3));
      if (port <= 0xffff) {
        return new Address(form.group(1) == null ? form.group(2) : form.group(1), port);
      }
    }
    throw new IllegalArgumentException(
        "\"" + text + "\" is not an address such as lab.example.edu:7411 or [2001:db8::1]:7411");
  }

  public static Address of(InetSocketAddress socket) {
    return new Address(socket.getAddress().getHostAddress(), socket.getPort());
  }

  /** Looks the name up, which may block. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
