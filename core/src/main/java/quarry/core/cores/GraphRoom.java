package quarry.core.cores;

import java.util.Collection;
import java.util.function.Function;
import java.util.function.LongSupplier;
import quarry.core.graph.ValueRoom;
import quarry.core.kernel.Heap;

/** One job's part of the room that open graphs have in the peer's own heap. */
final class GraphRoom implements ValueRoom {
  private static final long TOTAL_BYTES = 400 << 20;
  private static final long WITH_VALUES_BYTES = 640 << 20;

  /** A researcher has this much whatever the others hold, which is plenty for a usual job. */
  private static final long ASSURED_BYTES = 4 << 20;

  /** About the most that a step leaves when it is cut. */
  private static final long SMALL_BYTES = 1 << 20;

  /** Only small graphs may take this, or the tasks that would free the large ones could not run. */
  private static final long SPARE_BYTES = 48 << 20;

  /** A researcher leaves one byte free for the others, for so many that they hold. */
  private static final int HELD_PER_LEFT = 4;

  private final Collection<JobQueue> jobQueues;
  private final Heap heap;
  private final Standoffs standoffs;
  private final JobQueue asker;

  /** {@code jobQueues} is a live view. */
  GraphRoom(Collection<JobQueue> jobQueues, Heap heap, Standoffs standoffs, JobQueue asker) {
    this.standoffs = standoffs;
    this.jobQueues = jobQueues;
    this.heap = heap;
    this.asker = asker;
  }

  /** A researcher may take two thirds of what the others leave. */
  boolean fitsGraph(long bytes) {
    long own = bytes + sum(true, it -> it.graphBytes);
    long others = sum(false, it -> it.graphBytes);
    boolean fitsSpare =
        bytes <= SMALL_BYTES
            && own <= shareBeside(0) + SPARE_BYTES / 2
            && own + others <= TOTAL_BYTES + SPARE_BYTES;
    return grant(
        fitsSpare || own <= Math.max(ASSURED_BYTES, shareBeside(others)),
        bytes <= SMALL_BYTES ? Heap.Use.SMALL_GRAPH : Heap.Use.LARGE_GRAPH,
        bytes);
  }

  /**
   * Lists and results have a bound far above a researcher's share. The deepest graph must go on
   * when those above it have filled that, since nothing else frees them.
   */
  @Override
  public boolean fits(long bytes) {
    long own = bytes + sum(true, it -> it.heapBytes);
    long others = sum(false, it -> it.heapBytes);
    return grant(
        own <= ASSURED_BYTES || own + own / HELD_PER_LEFT + others <= WITH_VALUES_BYTES,
        Heap.Use.LARGE_GRAPH,
        bytes);
  }

  @Override
  public boolean fitsSmallGraphs() {
    return grant(true, Heap.Use.SMALL_GRAPH, 0);
  }

  private boolean grant(boolean isInShare, Heap.Use use, long bytes) {
    boolean fits = isInShare && !standoffs.bars(asker, bytes) && fitsHeap(use, bytes);
    if (!fits) {
      standoffs.refused(asker);
    }
    return fits;
  }

  private boolean fitsHeap(Heap.Use use, long bytes) {
    long own = bytes + sum(true, it -> it.heapBytes);
    return own <= ASSURED_BYTES
        ? heap.hasRoom(Heap.Use.LITTLE, bytes)
        : heap.hasRoom(use, bytes + own / HELD_PER_LEFT);
  }

  private long sum(boolean isOwn, Function<JobQueue, LongSupplier> measure) {
    long bytes = 0;
    for (JobQueue jobQueue : jobQueues) {
      if (jobQueue.job.owner().equals(asker.job.owner()) == isOwn) {
        bytes += measure.apply(jobQueue).getAsLong();
      }
    }
    return bytes;
  }

  private static long shareBeside(long othersBytes) {
    return (TOTAL_BYTES - othersBytes) * 2 / 3;
  }
}
