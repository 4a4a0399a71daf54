package quarry.core.kernel;

/**
 * The peer's own heap. Each holder of jobs' data has a bound of its own, and those add up to more
 * than the heap. So whatever is large also asks here, where all that is alive counts.
 */
public interface Heap {
  Heap ENDLESS = (_, _) -> true;

  /**
   * What memory is wanted for. Each use may fill the heap further than those that only it can free.
   * The rest is for what one event makes and drops.
   */
  enum Use {
    LARGE_GRAPH(60),
    SMALL_GRAPH(64),
    /** A check, a loan or a ledger of over a mebibyte. */
    LARGE_MESSAGE(75),
    /** The lists and graphs that a check makes. */
    CHECK(80),
    /** A smaller message, or the graphs of a researcher who holds next to nothing. */
    LITTLE(84);

    private final int percent;

    Use(int percent) {
      this.percent = percent;
    }

    public long limitIn(long heapBytes) {
      return heapBytes / 100 * percent;
    }
  }

  /** Whether so much more may be allocated and kept. */
  boolean hasRoom(Use use, long bytes);

  /**
   * A value equal to this immutable one, which many peers keep for long. Simulated peers have one
   * heap, and get the same copy.
   */
  default <T> T shared(T value) {
    return value;
  }
}
