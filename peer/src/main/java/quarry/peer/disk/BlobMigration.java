package quarry.peer.disk;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import quarry.core.blobs.BlobStore;
import quarry.core.blobs.Chunks;
import quarry.core.kernel.Disk.Change;
import quarry.model.Malformed;
import quarry.model.PayloadHash;
import quarry.wire.KeptBlobs;
import quarry.wire.Payload;
import quarry.wire.Pinned;

/**
 * Moves jobs' code and inputs, which peer.db held up to version 3, into the folder of payloads.
 *
 * <p>Invariant: a chunk's row is deleted only once its file is synced. So the move can stop
 * anywhere, and the next start goes on with the rows that are left.
 */
final class BlobMigration {
  private static final String CHUNKS = "chunks_1";
  private static final String KEPT = "kept_blobs_1";

  /** The drive needs room for only so many chunks at once, of 1 MiB each. */
  private static final int BATCH = 16;

  private BlobMigration() {}

  static void run(Database database, Path dataFolder) throws SQLException, IOException {
    List<ByteString> chunks = database.keys(CHUNKS);
    if (!chunks.isEmpty()) {
      PayloadFiles files = new PayloadFiles(dataFolder);
      for (List<ByteString> batch : chunks.stream().gather(Gatherers.windowFixed(BATCH)).toList()) {
        move(batch, database, files);
      }
    }
    List<Change> changes = new ArrayList<>();
    for (ByteString job : database.keys(KEPT)) {
      changes.add(new Change(KEPT, job, null));
      try {
        KeptBlobs kept = KeptBlobs.parseFrom(requireNonNull(database.get(KEPT, job)));
        Pinned pin =
            Pinned.newBuilder().addAllPayloads(Chunks.payloads(kept.getBlobsList())).build();
        changes.add(new Change(BlobStore.TABLE, job, pin.toByteString()));
      } catch (InvalidProtocolBufferException | Malformed _) {
        // The job's record names the same blobs, and its keeper pins them anew.
      }
    }
    if (!changes.isEmpty()) {
      database.commit(changes, Long.MAX_VALUE);
    }
  }

  private static void move(List<ByteString> keys, Database database, PayloadFiles files)
      throws SQLException, IOException {
    List<Payload> moved = new ArrayList<>();
    for (ByteString key : keys) {
      ByteString bytes = requireNonNull(database.get(CHUNKS, key));
      moved.add(PayloadHash.inOnePiece(PayloadHash.ofChunk(bytes), bytes.size()));
      files.put(moved.getLast(), bytes);
    }
    files.syncAll(moved);
    database.commit(
        keys.stream().map(key -> new Change(CHUNKS, key, null)).toList(), Long.MAX_VALUE);
    database.giveSpaceBack();
  }
}
