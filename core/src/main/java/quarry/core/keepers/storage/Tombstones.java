package quarry.core.keepers.storage;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import quarry.core.kernel.Disk;
import quarry.model.Hash;

/**
 * The ranks at which this peer has dropped records. A keeper that dropped a decision with no trace
 * would be one more old disk, and enough of those let a committee decide twice.
 *
 * <p>They are spread over a fixed number of rows, newest first, so they take no memory and at most
 * 12 MiB of disk. That holds the last million jobs.
 */
final class Tombstones {
  private static final String TABLE = "keeper_tombstones_1";
  private static final int ROWS = 4096;
  private static final int BYTES = Long.BYTES + Integer.BYTES;
  private static final int MAX_ROW_BYTES = 256 * BYTES;

  private final Disk disk;
  private final Map<ByteString, ByteString> unwritten = new HashMap<>();

  Tombstones(Disk disk) {
    this.disk = disk;
  }

  /** The rank that the job is known to have reached, or 0. */
  int rank(Hash id) {
    ByteBuffer row = row(keyOf(id)).asReadOnlyByteBuffer();
    while (row.remaining() >= BYTES) {
      long name = row.getLong();
      int rank = row.getInt();
      if (name == id.b()) {
        return rank;
      }
    }
    return 0;
  }

  /** It counts at once. The caller writes the change, and then calls {@link #written}. */
  Disk.Change add(Hash id, int rank) {
    ByteString key = keyOf(id);
    ByteString row =
        ByteString.copyFrom(ByteBuffer.allocate(BYTES).putLong(id.b()).putInt(rank).array())
            .concat(row(key));
    row = row.substring(0, Math.min(row.size(), MAX_ROW_BYTES));
    unwritten.put(key, row);
    return new Disk.Change(TABLE, key, row);
  }

  void written(Disk.Change change) {
    unwritten.remove(change.key(), change.value());
  }

  private ByteString row(ByteString key) {
    ByteString row = unwritten.get(key);
    return row != null ? row : Objects.requireNonNullElse(disk.get(TABLE, key), ByteString.EMPTY);
  }

  private static ByteString keyOf(Hash id) {
    short row = (short) Math.floorMod(id.c(), ROWS);
    return ByteString.copyFrom(ByteBuffer.allocate(Short.BYTES).putShort(row).array());
  }
}
