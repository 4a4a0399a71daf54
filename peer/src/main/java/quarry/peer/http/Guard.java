package quarry.peer.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import java.security.MessageDigest;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import quarry.peer.http.Problem.Kind;

/**
 * Keeps out other users and other sites' pages. The token travels only in a header, never in a
 * cookie, so a browser does not add it to a forged request.
 *
 * @param hostName the name that the server was told to listen on
 */
record Guard(String hostName, String token, String metricsToken) {
  static final Map<String, String> REPLY_HEADERS =
      Map.of(
          "Content-Security-Policy",
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
              + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
              + " require-trusted-types-for 'script'",
          "X-Content-Type-Options",
          "nosniff",
          "Referrer-Policy",
          "no-referrer",
          "Cross-Origin-Resource-Policy",
          "same-origin",
          "Cross-Origin-Opener-Policy",
          "same-origin",
          "Cache-Control",
          "no-store");

  private static final String SCHEME = "Bearer ";

  Guard(String hostName, String token) {
    this(hostName, token, token);
  }

  /** A site can point its own name at this machine, but it cannot own an IP address's origin. */
  void checkSite(Headers headers) {
    List<String> hosts = headers.getOrDefault("Host", List.of());
    String host = hosts.size() == 1 ? hosts.getFirst().toLowerCase(Locale.ROOT) : "";
    // Any port will do, so that an SSH tunnel works.
    String name = host.replaceFirst(":\\d{1,5}$", "");
    if (!name.matches("localhost|\\d{1,3}(\\.\\d{1,3}){3}|\\[[0-9a-f:.]+]")
        && !name.equalsIgnoreCase(hostName)) {
      throw new Problem(Kind.FORBIDDEN, "the Host header must be localhost or an IP address");
    }
    for (String origin : headers.getOrDefault("Origin", List.of())) {
      if (!origin.equalsIgnoreCase("http://" + host)) {
        throw new Problem(Kind.FORBIDDEN, "other sites' pages may not use this peer");
      }
    }
  }

  private boolean opens(byte[] given, String path) {
    return MessageDigest.isEqual(given, token.getBytes(UTF_8))
        || (path.equals("/metrics") && MessageDigest.isEqual(given, metricsToken.getBytes(UTF_8)));
  }

  void checkToken(Headers headers, String path) {
    String given = headers.getFirst("Authorization");
    if (given == null
        || !given.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        || !opens(given.substring(SCHEME.length()).strip().getBytes(UTF_8), path)) {
      throw new Problem(
              Kind.UNAUTHORIZED,
              "send 'Authorization: Bearer TOKEN', with the token in the profile's file "
                  + Access.TOKEN_FILE_NAME
                  + "; it changes when the peer starts")
          .header("WWW-Authenticate", "Bearer");
    }
  }

  @Override
  public String toString() {
    return hostName;
  }
}
