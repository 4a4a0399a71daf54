package quarry.core.graph;

import java.util.function.LongPredicate;
import quarry.wire.Graph;

/** Counts what one job's open graphs take of the heap: their vertices, results and lists. */
final class GraphMemory {
  /** What a vertex takes on the heap, beside its bytes. */
  private static final int VERTEX_BYTES = 300;

  /** Small joins are never refused, since they end their graphs and so free far more. */
  private static final long ASSURED_BYTES = 64 << 10;

  /** Room is asked for in such steps. */
  private static final long GRANT_BYTES = 2 << 20;

  /**
   * A job's graphs with their results. It is far above a researcher's share, since the deepest
   * graph must go on when those above it have filled that: nothing else frees them.
   */
  private static final long MAX_BYTES_WITH_RESULTS = 640 << 20;

  private final LongPredicate hasRoomFor;
  private long totalBytes;
  private long totalResultBytes;

  GraphMemory(LongPredicate hasRoomFor) {
    this.hasRoomFor = hasRoomFor;
  }

  static long bytesToOpen(Graph graph) {
    return 2L * graph.getSerializedSize() + (long) VERTEX_BYTES * graph.getVerticesCount();
  }

  /** Without results. */
  long bytes() {
    return totalBytes;
  }

  /** One graph's part. */
  final class Share {
    private long bytes;
    private long resultBytes;
    private long grantedBytes;

    Share(Graph graph) {
      add(bytesToOpen(graph));
      grantedBytes = Math.max(ASSURED_BYTES, bytes);
    }

    /** For what is about to be allocated. Says whether there was room. */
    boolean take(long more) {
      if (more > grantedBytes) {
        if (!hasRoomFor.test(more + GRANT_BYTES)) {
          return false;
        }
        grantedBytes = more + GRANT_BYTES;
      }
      grantedBytes -= more;
      add(more);
      return true;
    }

    /** Whether more tasks may begin. */
    boolean mayGrow() {
      return bytes + resultBytes <= GRANT_BYTES
          || totalBytes + totalResultBytes <= MAX_BYTES_WITH_RESULTS;
    }

    void addResult(long more) {
      resultBytes += more;
      totalResultBytes += more;
    }

    private void add(long more) {
      bytes += more;
      totalBytes += more;
    }

    void release() {
      add(-bytes);
      addResult(-resultBytes);
    }
  }
}
