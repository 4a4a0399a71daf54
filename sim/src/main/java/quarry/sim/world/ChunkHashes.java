package quarry.sim.world;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import quarry.model.Hash;
import quarry.model.PayloadHash;

/** Hashes each large chunk once for the whole world, however many machines receive it. */
final class ChunkHashes {
  private static final int LARGE_BYTES = 16 << 10;

  private final Map<ByteString, Hash> known = Collections.synchronizedMap(new WeakHashMap<>());

  /** For any thread. */
  Hash of(ByteString chunk) {
    return chunk.size() < LARGE_BYTES
        ? PayloadHash.ofChunk(chunk)
        : known.computeIfAbsent(chunk, PayloadHash::ofChunk);
  }
}
