package quarry.peer.keys;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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

  /**
   * The addresses to dial in turn, which may block: the system's favourite, the first of the other
   * family, and then two more. A name that is not known gives one that is unresolved.
   */
  public List<InetSocketAddress> resolveAll() {
    try {
      List<InetAddress> all = List.of(InetAddress.getAllByName(host));
      Stream<InetAddress> otherFamily =
          all.stream().filter(it -> it.getClass() != all.getFirst().getClass()).limit(1);
      return Stream.of(all.stream().limit(1), otherFamily, all.stream())
          .flatMap(some -> some)
          .distinct()
          .limit(4)
          .map(it -> new InetSocketAddress(it, port))
          .toList();
    } catch (UnknownHostException e) {
      return List.of(InetSocketAddress.createUnresolved(host, port));
    }
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
