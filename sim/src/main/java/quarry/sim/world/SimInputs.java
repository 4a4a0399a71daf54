package quarry.sim.world;

import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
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
public final class SimInputs {
  private final Predicate<Payload> stored;
  private final Function<Payload, ByteString> reader;
  private final Lru<InputTree, InputIndex> indexes = new Lru<>(8);

  public SimInputs(Predicate<Payload> stored, Function<Payload, ByteString> reader) {
    this.stored = stored;
    this.reader = reader;
  }

  /** {@code given} are the ranges that the step has been given. */
  public @Nullable InputRange firstMissing(
      InputTree tree, Engine.Read read, Set<InputRange> given) {
    if (!stored.test(tree.getRoot())) {
      return whole(tree.getRoot());
    }
    InputIndex index =
        indexes.computeIfAbsent(tree, _ -> new InputIndex(tree, reader.apply(tree.getRoot())));
    if (!stored.test(index.namePages().getFirst())) {
      return whole(index.namePages().getFirst());
    }
    long length = Math.min(read.length(), index.streamBytes());
    long start = (long) (read.place() * (double) (index.streamBytes() - length));
    long end = start + length;
    for (int segment = index.segmentAt(start); index.startOf(segment) < end; segment++) {
      Payload page = index.pageOf(segment);
      if (!stored.test(page)) {
        return whole(page);
      }
      long at = index.startOf(segment);
      ChunkPage listed = index.chunkPage(segment, reader.apply(page));
      for (int i = 0; i < listed.getChunksCount(); i++) {
        Payload chunk = listed.getChunks(i);
        if (at < end && at + chunk.getSize() > start && !stored.test(chunk)) {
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
