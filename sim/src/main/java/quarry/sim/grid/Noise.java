package quarry.sim.grid;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import quarry.core.blobs.Chunks;
import quarry.model.Hash;
import quarry.wire.Blob;

/**
 * Makes jobs' files of any size. Every chunk is another window on one array of random bytes, so no
 * two are alike, and gigabytes of them take no memory.
 */
final class Noise {
  private static final int WINDOWS = 4 << 20;

  /** Filled when a grid first needs it. */
  private static final class Pool {
    private static final byte[] BYTES = new byte[WINDOWS + Chunks.CHUNK_BYTES];

    static {
      new SplittableRandom(0).nextBytes(BYTES);
    }
  }

  private final Map<Hash, ByteString> chunks = new HashMap<>();
  private int windows;

  Blob newBlob(String name, long sizeBytes) {
    Blob.Builder blob = Blob.newBuilder().setName(name).setSize(sizeBytes);
    for (long left = sizeBytes; left > 0; left -= Chunks.CHUNK_BYTES) {
      int length = (int) Math.min(left, Chunks.CHUNK_BYTES);
      ByteString chunk =
          UnsafeByteOperations.unsafeWrap(
              Pool.BYTES, Objects.checkIndex(windows++, WINDOWS), length);
      Hash hash = Chunks.hash(chunk);
      chunks.put(hash, chunk);
      blob.addChunkHashes(hash.bytes());
    }
    return blob.build();
  }

  /** A blob of one chunk with just these bytes. */
  Blob blobOf(String name, ByteString bytes) {
    chunks.put(Chunks.hash(bytes), bytes);
    return Chunks.split(name, bytes).blob();
  }

  ByteString chunk(Hash hash) {
    return Objects.requireNonNull(chunks.get(hash));
  }
}
