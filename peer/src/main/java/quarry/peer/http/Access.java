package quarry.peer.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import quarry.model.Hasher;
import quarry.peer.keys.Address;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;

/**
 * Where a profile's HTTP API is, and its token: files that only their user can read. The token is
 * new at each start, so it is worthless to whoever takes the port of a peer that has stopped.
 */
public record Access(String url, String token) {
  public static final String URL_FILE_NAME = "http-url";
  public static final String TOKEN_FILE_NAME = "http-token";

  public static final String METRICS_TOKEN_FILE_NAME = "metrics-token";
  private static final int TOKEN_BYTES = 24;

  static Access create(Address address) {
    byte[] secret = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(secret);
    return new Access("http://" + address, HexFormat.of().formatHex(secret));
  }

  public static Access read(Path folder) throws IOException {
    if (!Presence.exists(folder.resolve(URL_FILE_NAME))) {
      throw new IOException("no peer serves HTTP for " + folder + "; `quarry peer` starts one");
    }
    return new Access(
        PrivateFiles.read(folder.resolve(URL_FILE_NAME)).strip(),
        PrivateFiles.read(folder.resolve(TOKEN_FILE_NAME)).strip());
  }

  /** A browser sends a fragment to no server, and the page takes it out of the address bar. */
  public String page() {
    return url + "/#token=" + token;
  }

  /** The token that opens only {@code /metrics}. The other cannot be worked out from it. */
  static String forMetrics(String token) {
    return HexFormat.of()
        .formatHex(
            Hasher.of("metrics token").add(token.getBytes(UTF_8)).hash().bytes().toByteArray());
  }

  /** The address goes first, so that the new token is never sent to the old one. */
  void write(Path folder) throws IOException {
    PrivateFiles.write(folder.resolve(URL_FILE_NAME), url + "\n");
    PrivateFiles.write(folder.resolve(TOKEN_FILE_NAME), token + "\n");
    PrivateFiles.write(folder.resolve(METRICS_TOKEN_FILE_NAME), forMetrics(token) + "\n");
  }

  @Override
  public String toString() {
    return url;
  }
}
