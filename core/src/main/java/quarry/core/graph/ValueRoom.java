package quarry.core.graph;

/** Says whether a job's open graphs may take more of the heap for their lists and results. */
public interface ValueRoom {
  boolean fits(long bytes);

  /** Small graphs go on when large ones wait, since they free those. But thousands add up. */
  default boolean fitsSmallGraphs() {
    return true;
  }
}
