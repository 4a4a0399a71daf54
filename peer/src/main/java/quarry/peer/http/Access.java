package quarry.peer.http;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import quarry.peer.disk.FolderLock;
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
    return new Access("http://" + address, newToken());
  }

  private static String newToken() {
    byte[] secret = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  public static Access read(Path folder) throws IOException {
    return find(folder)
        .orElseThrow(() ->
            new IOException("no peer serves HTTP for " + folder + "; `quarry peer` starts one"));
  }

  /** Empty unless a server runs. The files outlast a crash, but its lock does not. */
  public static Optional<Access> find(Path folder) throws IOException {
    if (!Presence.exists(folder.resolve(TOKEN_FILE_NAME))
        || !FolderLock.isHeld(folder, WebServer.LOCK_FILE_NAME)) {
      return Optional.empty();
    }
    return Optional.of(
        new Access(
            PrivateFiles.read(folder.resolve(URL_FILE_NAME)).strip(),
            PrivateFiles.read(folder.resolve(TOKEN_FILE_NAME)).strip()));
  }

  /** Files that stay name a token that opens nothing. */
  static void withdraw(Path folder) {
    folder.resolve(TOKEN_FILE_NAME).toFile().delete();
    folder.resolve(URL_FILE_NAME).toFile().delete();
  }

  /** A browser sends a fragment to no server, and the page takes it out of the address bar. */
  public String page() {
    return url + "/#token=" + token;
  }

  /** The token that opens only {@code /metrics}. It outlasts restarts, since scrapers copy it. */
  static String forMetrics(Path folder) throws IOException {
    Path file = folder.resolve(METRICS_TOKEN_FILE_NAME);
    if (!Presence.exists(file) || PrivateFiles.read(file).strip().length() < 2 * TOKEN_BYTES) {
      PrivateFiles.write(file, newToken() + "\n");
    }
    return PrivateFiles.read(file).strip();
  }

  /** The address goes first, so that the new token is never sent to the old one. */
  void write(Path folder) throws IOException {
    PrivateFiles.write(folder.resolve(URL_FILE_NAME), url + "\n");
    PrivateFiles.write(folder.resolve(TOKEN_FILE_NAME), token + "\n");
  }

  @Override
  public String toString() {
    return url;
  }
}
