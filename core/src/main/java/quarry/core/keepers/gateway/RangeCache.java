package quarry.core.keepers.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.model.inputs.BlockTree;
import quarry.wire.InputRange;
import quarry.wire.Payload;

/** The ranges that this peer has lately fetched, for its own next reads and for its checkers. */
final class RangeCache {
  /** At the pace of ranges that a step may ask for, checks come long before this is full. */
  private static final long MAX_BYTES = 4 << 20;

  private static final long BYTES_EACH = 1000;

  /** Verified bytes, and as much of their chunk's tree as proves any part of them. */
  record Piece(InputRange range, ByteString data, BlockTree tree) {
    int end() {
      return range.getOffset() + range.getSize();
    }

    boolean covers(InputRange part) {
      return range.getOffset() <= part.getOffset() && part.getOffset() + part.getSize() <= end();
    }

    ByteString bytesOf(InputRange part) {
      int from = part.getOffset() - range.getOffset();
      return data.substring(from, from + part.getSize());
    }
  }

  /** The chunk that was used longest ago is first. */
  private final LinkedHashMap<Payload, List<Piece>> byChunk = new LinkedHashMap<>(4, 0.75f, true);

  private long bytes;

  void add(Piece piece) {
    byChunk.computeIfAbsent(piece.range().getChunk(), _ -> new ArrayList<>(1)).add(piece);
    bytes += weight(piece);
    while (bytes > MAX_BYTES) {
      bytes -= byChunk.pollFirstEntry().getValue().stream().mapToLong(RangeCache::weight).sum();
    }
  }

  /**
   * The newest that has all of the range. Another job may give the same chunk a false root, so a
   * piece counts only under the root that proved it.
   */
  @Nullable Piece covering(InputRange range) {
    return piecesOf(range.getChunk()).reversed().stream()
        .filter(it -> it.covers(range) && it.range().getBlockRoot().equals(range.getBlockRoot()))
        .findFirst()
        .orElse(null);
  }

  /** The size of the longest piece that the range goes on from, or 0. */
  int sizeBefore(InputRange range) {
    return piecesOf(range.getChunk()).stream()
        .filter(it -> it.range().getOffset() <= range.getOffset() && range.getOffset() <= it.end())
        .mapToInt(it -> it.range().getSize())
        .max()
        .orElse(0);
  }

  private List<Piece> piecesOf(Payload chunk) {
    return byChunk.getOrDefault(chunk, List.of());
  }

  private static long weight(Piece piece) {
    return BYTES_EACH + piece.data().size();
  }
}
