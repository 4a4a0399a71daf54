package quarry.sim.grid;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import quarry.core.blobs.Chunks;
import quarry.model.Hash;
import quarry.model.PayloadHash;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputPacker;
import quarry.wire.Blob;
import quarry.wire.InputTree;
import quarry.wire.LocalInputs;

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
      ByteString chunk = newWindow(length);
      Hash hash = Chunks.hash(chunk);
      chunks.put(hash, chunk);
      blob.addChunkHashes(hash.bytes());
    }
    return blob.build();
  }

  /** Inputs of one file. */
  InputTree newInputs(long sizeBytes) {
    List<ByteString> parts = new ArrayList<>();
    for (long left = sizeBytes; left > 0; left -= PayloadHash.CHUNK_BYTES) {
      parts.add(newWindow((int) Math.min(left, PayloadHash.CHUNK_BYTES)));
    }
    InputData data;
    try {
      data =
          new InputPacker().add("data", ByteString.copyFrom(parts)).pack(InputPacker.Progress.NONE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (LocalInputs.Recipe recipe : data.local().getRecipesList()) {
      chunks.put(Hash.from(recipe.getPayload().getHash()), data.read(recipe.getPayload()));
    }
    return data.tree();
  }

  private ByteString newWindow(int length) {
    return UnsafeByteOperations.unsafeWrap(
        Pool.BYTES, Objects.checkIndex(windows++, WINDOWS), length);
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
