package quarry.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A CRC for each part of a payload, which finds rot at a twentieth of a hash's cost. It is no
 * defence against a liar, so it is only ever taken of bytes that were hashed in the same buffer.
 */
public final class Checksum {
  /** The index's, and then each chunk's. */
  private int[] crcs = new int[2];

  /** Leaves the buffer's position as it was. */
  public static int of(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  /** Parts may come in any order. The index has the number -1. */
  public void add(int partNumber, ByteBuffer bytes) {
    if (partNumber + 1 >= crcs.length) {
      crcs = Arrays.copyOf(crcs, partNumber + 2);
    }
    crcs[partNumber + 1] = of(bytes);
  }

  public boolean matches(Checksum other) {
    return Arrays.equals(crcs, other.crcs);
  }

  public boolean matches(int partNumber, ByteBuffer bytes) {
    return crcs[partNumber + 1] == of(bytes);
  }

  public List<Integer> ofChunks() {
    return Arrays.stream(crcs, 1, crcs.length).boxed().toList();
  }
}
