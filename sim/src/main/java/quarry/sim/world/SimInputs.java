package quarry.sim.world;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.model.inputs.BlockTree;
import quarry.model.inputs.InputIndex;
import quarry.wire.ChunkPage;
import quarry.wire.InputRange;
import quarry.wire.InputTree;
import quarry.wire.Payload;

/**
 * Walks a job's inputs on a machine's disk as a worker does, to the first payload that is not
 * there.
 */
final class SimInputs {
  private final SimPayloads disk;
  private final Lru<InputTree, InputIndex> indexes = new Lru<>(8);

  SimInputs(SimPayloads disk) {
    this.disk = disk;
  }

  /** {@code given} are the ranges that the step has been given. */
  @Nullable InputRange firstMissing(InputTree tree, Engine.Read read, Set<InputRange> given) {
    if (!disk.has(tree.getRoot())) {
      return whole(tree.getRoot());
    }
    InputIndex index =
        indexes.computeIfAbsent(tree, _ -> new InputIndex(tree, disk.bytesOf(tree.getRoot())));
    if (!disk.has(index.namePages().getFirst())) {
      return whole(index.namePages().getFirst());
    }
    long length = Math.min(read.length(), index.streamBytes());
    long start = (long) (read.place() * (double) (index.streamBytes() - length));
    long end = start + length;
    for (int segment = index.segmentAt(start); index.startOf(segment) < end; segment++) {
      Payload page = index.pageOf(segment);
      if (!disk.has(page)) {
        return whole(page);
      }
      long at = index.startOf(segment);
      ChunkPage listed = index.chunkPage(segment, disk.bytesOf(page));
      for (int i = 0; i < listed.getChunksCount(); i++) {
        Payload chunk = listed.getChunks(i);
        if (at < end && at + chunk.getSize() > start && !disk.has(chunk)) {
          InputRange range =
              BlockTree.rangeFor(
                  chunk, listed.getBlockRoots(i), Math.max(0, start - at), end - at, length);
          if (range == null || !given.contains(range)) {
            return range == null ? whole(chunk) : range;
          }
        }
        at += chunk.getSize();
      }
    }
    return null;
  }

  private static InputRange whole(Payload payload) {
    return InputRange.newBuilder().setChunk(payload).build();
  }
}
