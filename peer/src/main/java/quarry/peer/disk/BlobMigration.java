package quarry.peer.disk;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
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
 * <p>Invariant: the database is unchanged until every chunk's file is synced. So the move can stop
 * anywhere, and the release that wrote the folder still opens it.
 */
final class BlobMigration {
  private static final String CHUNKS = "chunks_1";
  private static final String KEPT = "kept_blobs_1";

  private BlobMigration() {}

  static void run(Database database, Path dataFolder) throws SQLException, IOException {
    List<ByteString> chunks = database.keys(CHUNKS);
    List<Change> changes = new ArrayList<>();
    if (!chunks.isEmpty()) {
      copy(chunks, database, new PayloadFiles(dataFolder));
      chunks.forEach(key -> changes.add(new Change(CHUNKS, key, null)));
    }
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
    database.upgrade(changes);
  }

  private static void copy(List<ByteString> keys, Database database, PayloadFiles files)
      throws SQLException, IOException {
    List<Payload> moved = new ArrayList<>();
    for (ByteString key : keys) {
      ByteString bytes = requireNonNull(database.get(CHUNKS, key));
      moved.add(PayloadHash.inOnePiece(PayloadHash.ofChunk(bytes), bytes.size()));
      files.put(moved.getLast(), bytes);
    }
    files.syncAll(moved);
  }
}
