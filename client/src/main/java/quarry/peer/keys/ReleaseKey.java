package quarry.peer.keys;

import java.io.IOException;
import java.nio.file.Path;
import quarry.core.identity.SigningKey;
import quarry.wire.ReleaseKeyFile;

/**
 * The file with the key that signs releases. It is apart from the root key, which stays offline.
 */
public final class ReleaseKey {
  private static final MessageFile<ReleaseKeyFile> FILE =
      new MessageFile<>("release", ReleaseKeyFile.parser());

  private ReleaseKey() {}

  public static SigningKey create(Path file) throws IOException {
    Ed25519Key key = Ed25519Key.generate();
    FILE.write(file, ReleaseKeyFile.newBuilder().setSeed(key.seed()).build());
    return key;
  }

  public static SigningKey read(Path file) throws IOException {
    if (!Presence.exists(file)) {
      throw new IOException(file + " does not exist; `quarry release key` makes it");
    }
    return new Ed25519Key(FILE.read(file).getSeed());
  }
}
