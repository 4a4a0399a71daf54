package quarry.core.keepers.gateway;

import com.google.protobuf.ByteString;
import java.util.List;
import quarry.core.blobs.Chunks;
import quarry.core.cache.Lru;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.ClientRequest;

/**
 * The chunks that clients have begun to send, one for each job. They outlast a connection, so that
 * a retry goes on from there. A client whose pieces were forgotten sends the whole chunk.
 */
final class PartialChunks {
  private static final int MAX_JOBS = 16;

  private record Begun(ByteString chunkHash, ByteString bytes) {}

  private final Lru<Hash, Begun> byJob = new Lru<>(MAX_JOBS);

  /** Returns the chunk, unchecked, if this piece completes it. */
  List<ByteString> add(Hash job, ClientRequest.Piece piece) {
    ByteString chunkHash = Hash.from(piece.getChunkHash()).bytes();
    long end = Integer.toUnsignedLong(piece.getOffset()) + piece.getData().size();
    Malformed.unless(end <= Chunks.CHUNK_BYTES, "a piece lies outside its chunk");
    ByteString held = held(job, chunkHash);
    if (piece.getOffset() > held.size() || end <= held.size()) {
      return List.of();
    }
    ByteString bytes = held.concat(piece.getData().substring(held.size() - piece.getOffset()));
    if (piece.getLast()) {
      forget(job);
      return List.of(bytes);
    }
    byJob.put(job, new Begun(chunkHash, bytes));
    return List.of();
  }

  ByteString held(Hash job, ByteString chunkHash) {
    Begun begun = byJob.get(job);
    return begun != null && begun.chunkHash.equals(chunkHash) ? begun.bytes : ByteString.EMPTY;
  }

  void forget(Hash job) {
    byJob.remove(job);
  }
}
