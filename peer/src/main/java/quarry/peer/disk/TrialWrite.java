package quarry.peer.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** Finds out whether a folder takes a new file, and gives it back. */
final class TrialWrite {
  /** Random, and too many for an inode, so that every file system needs a new block for them. */
  private static final int BYTES = 4096;

  private TrialWrite() {}

  /** Writes the file, syncs it, reads it and deletes it, or throws. */
  static void make(Path file) throws IOException {
    byte[] bytes = new byte[BYTES];
    ThreadLocalRandom.current().nextBytes(bytes);
    try (FileChannel out = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, READ, WRITE)) {
      PayloadFiles.writeAll(out, ByteBuffer.wrap(bytes));
      out.force(false);
      ByteBuffer read = ByteBuffer.allocate(BYTES);
      PayloadFiles.fill(out.position(0), read);
      if (!Arrays.equals(read.array(), bytes)) {
        throw new IOException(file + " does not read as it was written");
      }
    } finally {
      Files.deleteIfExists(file);
    }
  }
}
