package quarry.core.stealing;

import java.util.List;

/**
 * Which tasks an idle core can start now.
 *
 * @param heapMib the most memory that such a task may declare
 * @param fullFor the jobs that fit no more all the same, by the first eight bytes of their IDs
 */
public record Room(int heapMib, List<Long> fullFor) {
  private static final int MAX_JOBS = 32;

  public Room {
    heapMib = Math.max(0, heapMib);
    fullFor = List.copyOf(fullFor.subList(0, Math.min(fullFor.size(), MAX_JOBS)));
  }

  /** That of a peer whose heap is empty. */
  static Room of(int heapMib) {
    return new Room(heapMib, List.of());
  }

  boolean fits(Demand demand) {
    return demand.memoryMib() <= heapMib && !fullFor.contains(demand.job().id().a());
  }

  /** What is left beside a task of the job, and beside the part that a collector needs. */
  Room after(Demand demand) {
    return new Room(heapMib - demand.memoryMib() - demand.memoryMib() / 8, fullFor);
  }

  /** Whether it fits anything that the other does not. */
  boolean exceeds(Room other) {
    return heapMib > other.heapMib || !fullFor.containsAll(other.fullFor);
  }
}
