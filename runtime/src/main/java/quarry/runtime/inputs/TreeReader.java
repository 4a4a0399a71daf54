package quarry.runtime.inputs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.model.PayloadHash;
import quarry.model.inputs.BlockTree;
import quarry.model.inputs.InputIndex;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.wire.ChunkPage;
import quarry.wire.InputFile;
import quarry.wire.InputRange;
import quarry.wire.InputTree;
import quarry.wire.Payload;

/**
 * Finds files in a tree and reads ranges of its stream, for one thread. It throws {@link Malformed}
 * where the tree is unsound.
 */
final class TreeReader {
  /** How far ahead of the reading chunks are asked for: enough to fill a link, and no more. */
  private static final long WINDOW_BYTES = 16 << 20;

  /** A guess goes ahead by this part of what has been read in order, which bounds its waste. */
  private static final int GUESS_DIVISOR = 6;

  /** So the end of a line that follows a long range starts no scan. */
  private static final long MAX_GUESSED_READS = 256;

  /** A parsed page takes about so many times its bytes. */
  private static final int PARSED = 4;

  private record Chunks(InputTree tree, int segment) {}

  private record Names(InputTree tree, Payload page) {}

  /** A chunk and where it begins in the stream. */
  private record Placed(Payload chunk, ByteString blockRoot, long start) {
    long end() {
      return start + chunk.getSize();
    }
  }

  /** Bytes of the stream. */
  private record Stretch(long start, ByteString bytes) {
    boolean has(long position) {
      return start <= position && position < start + bytes.size();
    }
  }

  private final InputTree tree;
  private final ChunkSource source;
  private final InputCache cache;
  private @Nullable InputIndex index;
  private Stretch latest = new Stretch(0, ByteString.EMPTY);

  // The stretch of the stream that the latest reads have covered in order.
  private long runStart;
  private long runEnd;
  private long prefetchedTo;
  private long guessBytes;

  TreeReader(InputTree tree, ChunkSource source, InputCache cache) {
    this.tree = tree;
    this.source = source;
    this.cache = cache;
  }

  /** The names that begin so, in order. */
  List<String> names(String prefix) {
    List<String> names = new ArrayList<>();
    if (tree.hasRoot()) {
      List<Payload> pages = index().namePagesWith(prefix);
      if (pages.size() > 1) {
        source.prefetch(pages);
      }
      for (Payload page : pages) {
        filesIn(page).keySet().stream().filter(it -> it.startsWith(prefix)).forEach(names::add);
      }
    }
    return names;
  }

  @Nullable InputFile find(String name) {
    Payload page = tree.hasRoot() ? index().namePageFor(name) : null;
    return page == null ? null : filesIn(page).get(name);
  }

  /** Fills the rest of an array that stands for the stream from {@code start}. */
  void read(long start, byte[] into, AtomicInteger filled) {
    long end = start + into.length;
    long gapBytes =
        Math.min(PayloadHash.CHUNK_BYTES, BlockTree.BLOCK_BYTES + into.length / GUESS_DIVISOR);
    if (start < runStart || Math.abs(start - runEnd) > gapBytes) {
      runStart = start;
      prefetchedTo = start;
    }
    runEnd = end;
    guessBytes = Math.min((start - runStart) / GUESS_DIVISOR, MAX_GUESSED_READS * into.length);
    for (int done = filled.get(); done < into.length; ) {
      if (!latest.has(start + done)) {
        Placed placed = chunkAt(start + done);
        prefetchAfter(placed);
        if (placed.start() == start + done && placed.end() <= end && streams(placed)) {
          stream(placed, into, done);
          done = filled.accumulateAndGet((int) (placed.end() - start), Math::max);
          continue;
        }
        latest = stretchAt(placed, start + done);
      }
      int offset = (int) (start + done - latest.start());
      int length = Math.min(into.length - done, latest.bytes().size() - offset);
      latest.bytes().substring(offset, offset + length).copyTo(into, done);
      done = filled.accumulateAndGet(done + length, Math::max);
    }
  }

  /** A block root can be checked only against all of its chunk at once. */
  private boolean streams(Placed placed) {
    return source.streamsInPlace()
        && (placed.blockRoot().isEmpty() || placed.chunk().getSize() <= PayloadHash.CHUNK_BYTES);
  }

  private void stream(Placed placed, byte[] into, int at) {
    source.stream(
        placed.chunk(),
        (offset, bytes) -> {
          check(placed, () -> ByteString.copyFrom(bytes.duplicate()));
          bytes.get(into, at + offset, bytes.remaining());
        });
  }

  private Stretch stretchAt(Placed placed, long position) {
    ByteString bytes = cache.bytes(placed);
    if (bytes != null) {
      return new Stretch(placed.start(), bytes);
    }
    InputRange range = rangeOf(placed, position);
    if (range == null) {
      return whole(placed, source.read(placed.chunk()));
    }
    bytes = Objects.requireNonNullElseGet(cache.bytes(range), () -> source.readRange(range));
    return bytes.size() == range.getSize()
        ? new Stretch(placed.start() + range.getOffset(), cache.keep(range, bytes))
        : whole(placed, bytes);
  }

  /** What is wanted of a chunk from that position on, or null for all of it. */
  private @Nullable InputRange rangeOf(Placed placed, long position) {
    return BlockTree.rangeFor(
        placed.chunk(),
        placed.blockRoot(),
        position - placed.start(),
        wantedTo() - placed.start(),
        runEnd - runStart);
  }

  /**
   * A submitter could give a chunk a block root of other bytes. Peers that read a range would then
   * disagree with those that read the chunk, so the latter come to no outcome at all.
   */
  private void check(Placed placed, Supplier<ByteString> bytes) {
    cache.checkOnce(
        placed,
        () -> {
          if (!placed.blockRoot().isEmpty()
              && !placed.blockRoot().equals(new BlockTree(bytes.get()).root())) {
            throw JobInputs.uncatchable(
                new StepStopped(StepStopped.Reason.CANCELLED, "an input differs from its hash"));
          }
        });
  }

  private Stretch whole(Placed placed, ByteString bytes) {
    check(placed, () -> bytes);
    return new Stretch(placed.start(), cache.keep(placed, bytes));
  }

  private long wantedTo() {
    return Math.min(index().streamBytes(), runEnd + guessBytes);
  }

  private void prefetchAfter(Placed reading) {
    long wantedTo = wantedTo();
    long limit = Math.min(wantedTo, reading.end() + WINDOW_BYTES);
    prefetchedTo = Math.max(prefetchedTo, reading.end());
    if (prefetchedTo - reading.end() > (limit - reading.end()) / 2) {
      return;
    }
    List<Payload> ahead = new ArrayList<>();
    while (prefetchedTo < limit && ahead.size() < InputIndex.MAX_SEGMENT_CHUNKS) {
      Placed next = chunkAt(prefetchedTo);
      if ((next.start() >= runEnd && next.end() > wantedTo)
          || rangeOf(next, next.start()) != null) {
        break;
      }
      ahead.add(next.chunk());
      prefetchedTo = next.end();
    }
    if (!ahead.isEmpty()) {
      source.prefetch(ahead);
    }
  }

  private Placed chunkAt(long position) {
    int segment = index().segmentAt(position);
    Payload page = index().pageOf(segment);
    ChunkPage listed =
        cache.part(
            new Chunks(tree, segment),
            PARSED * page.getSize(),
            () -> index().chunkPage(segment, source.read(page)));
    List<Payload> chunks = listed.getChunksList();
    long start = index().startOf(segment);
    int next = 0;
    while (start + chunks.get(next).getSize() <= position) {
      start += chunks.get(next++).getSize();
    }
    return new Placed(chunks.get(next), listed.getBlockRoots(next), start);
  }

  private Map<String, InputFile> filesIn(Payload page) {
    return cache.part(
        new Names(tree, page),
        2L * PARSED * page.getSize(),
        () -> {
          Map<String, InputFile> files = new LinkedHashMap<>();
          index().filesIn(source.read(page)).forEach(file -> files.put(file.getName(), file));
          return files;
        });
  }

  private InputIndex index() {
    if (index == null) {
      Payload root = tree.getRoot();
      index =
          cache.part(tree, PARSED * root.getSize(), () -> new InputIndex(tree, source.read(root)));
    }
    return index;
  }
}
