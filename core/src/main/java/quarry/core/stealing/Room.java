package quarry.core.stealing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.members.Abilities;
import quarry.core.members.Member;
import quarry.core.members.Members;

/**
 * Which tasks an idle core can start now.
 *
 * @param heapMib the most memory that such a task may declare
 * @param fullFor the jobs that fit no more all the same, by the first eight bytes of their IDs
 * @param onlyFor if there are any, the only jobs that fit, likewise
 * @param abilities the peer's, or null if they are not known
 */
public record Room(
    int heapMib, List<Long> fullFor, List<Long> onlyFor, @Nullable Abilities abilities) {
  private static final int MAX_JOBS = 32;

  public Room {
    heapMib = Math.max(0, heapMib);
    fullFor = List.copyOf(fullFor.subList(0, Math.min(fullFor.size(), MAX_JOBS)));
    onlyFor = List.copyOf(onlyFor.subList(0, Math.min(onlyFor.size(), MAX_JOBS)));
  }

  public Room(int heapMib, List<Long> fullFor) {
    this(heapMib, fullFor, List.of(), null);
  }

  Room onlyFor(List<Long> jobs) {
    return new Room(heapMib, fullFor, jobs, abilities);
  }

  /** That of a peer whose heap is empty. */
  static Room of(int heapMib) {
    return new Room(heapMib, List.of());
  }

  /** This room on that peer. One that gossip has not listed is given the benefit of the doubt. */
  Room on(PeerId peer, Members members) {
    Member member = members.isAlive(peer) ? members.find(peer) : null;
    return new Room(heapMib, fullFor, onlyFor, member == null ? null : member.abilities());
  }

  boolean fits(Demand demand) {
    return (abilities == null || abilities.has(demand.job().runtime()))
        && demand.memoryMib() <= heapMib
        && !fullFor.contains(demand.job().id().a())
        && (onlyFor.isEmpty() || onlyFor.contains(demand.job().id().a()));
  }

  /** What is left beside a task of the job, and beside the part that a collector needs. */
  Room after(Demand demand) {
    return new Room(
        heapMib - demand.memoryMib() - demand.memoryMib() / 8, fullFor, onlyFor, abilities);
  }

  /** Whether it fits anything that the other does not. */
  boolean exceeds(Room other) {
    return heapMib > other.heapMib || !fullFor.containsAll(other.fullFor);
  }
}
