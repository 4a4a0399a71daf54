package quarry.core.graph;

import quarry.wire.Graph;

/** Counts what one job's open graphs take of the heap: their vertices, results and lists. */
final class GraphMemory {
  /** What a vertex takes on the heap, beside its bytes. */
  private static final int VERTEX_BYTES = 300;

  /** Small joins are never refused, since they end their graphs and so free far more. */
  private static final long ASSURED_BYTES = 256 << 10;

  /** Room is asked for in such steps. */
  private static final long GRANT_BYTES = 2 << 20;

  private final ValueRoom room;
  private long totalBytes;
  private long totalOpenBytes;

  GraphMemory(ValueRoom room) {
    this.room = room;
  }

  static long bytesToOpen(Graph graph) {
    return 2L * graph.getSerializedSize() + (long) VERTEX_BYTES * graph.getVerticesCount();
  }

  long openBytes() {
    return totalOpenBytes;
  }

  long bytes() {
    return totalBytes;
  }

  /** One graph's part. */
  final class Share {
    private long bytes;
    private final long openBytes;
    private long grantedBytes;

    Share(Graph graph) {
      openBytes = bytesToOpen(graph);
      totalOpenBytes += openBytes;
      // Its second copy lasts only while it is hashed or sent.
      add(openBytes - graph.getSerializedSize());
      grantedBytes = Math.max(ASSURED_BYTES, bytes);
    }

    /** For what is about to be allocated. Says whether there was room. */
    boolean take(long more) {
      if (more > grantedBytes) {
        if (!room.fits(more + GRANT_BYTES)) {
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
      return bytes > GRANT_BYTES ? room.fits(0) : room.fitsSmallGraphs();
    }

    /** Whether those may begin that have their inputs, which only they can free. */
    boolean mayUseUp() {
      return room.fitsSmallGraphs();
    }

    /** For what has arrived. */
    void add(long more) {
      bytes += more;
      totalBytes += more;
    }

    void release() {
      add(-bytes);
      totalOpenBytes -= openBytes;
    }
  }
}
