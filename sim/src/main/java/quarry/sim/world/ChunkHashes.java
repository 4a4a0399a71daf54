package quarry.sim.world;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import quarry.model.Hash;
import quarry.model.PayloadHash;

/** Hashes each large chunk once for the whole world, however many machines receive it. */
final class ChunkHashes {
  private static final int LARGE_BYTES = 16 << 10;

  /** Each has a lock of its own, or all threads would wait for the one that hashes. */
  private final List<Map<ByteString, Hash>> stripes =
      Stream.generate(() -> Collections.synchronizedMap(new WeakHashMap<ByteString, Hash>()))
          .limit(256)
          .toList();

  /** For any thread. */
  Hash of(ByteString chunk) {
    return chunk.size() < LARGE_BYTES
        ? PayloadHash.ofChunk(chunk)
        : stripes
            .get(Math.floorMod(chunk.hashCode() >> 16, stripes.size()))
            .computeIfAbsent(chunk, PayloadHash::ofChunk);
  }
}
