package quarry.peer.disk;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Finds rot in a file whose hash this process has verified, at a twentieth of the hash's cost. It
 * is no defence against a liar, so it is only ever taken of bytes that were hashed in the same
 * buffer.
 */
final class Checksum {
  private long sum;

  /** Parts may come in any order, each once. Leaves the buffer's position as it was. */
  void add(int partNumber, ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.duplicate());
    // An odd weight for each place loses no bits, and shows parts that have changed places.
    sum += crc.getValue() * (2L * partNumber + 3);
  }

  boolean matches(Checksum other) {
    return sum == other.sum;
  }
}
