package quarry.core.placement;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.graph.Node;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Network;
import quarry.wire.Vertex;

/**
 * Runs tasks where their bytes are. Nobody knows which inputs a task will read, so it is taken to
 * read what the task in its position read in earlier rounds. All of it changes only which task a
 * thief gets, and never how many.
 */
final class Locality {
  /** A thief gets one of so many tasks, so that it still gets about the largest. */
  static final int MAX_CHOICES = 128;

  private static final int MAX_REMEMBERED = 1024;
  private static final long MOVED_BYTES_PER_MS = 50_000;
  private static final long MAX_KEPT_MS = 500;

  private record Reading(long position, PeerId reader) {}

  /** The number of the latest such loan. */
  private final Lru<Reading, Long> readings = new Lru<>(MAX_REMEMBERED);

  private long loans;

  /** A join waits for a core here for as long as it would take to move its inputs away. */
  static long keptMs(Place place) {
    if (place.node.kind() == Vertex.Kind.SPAWN) {
      return 0;
    }
    long bytes = bytesAt(place, place.jobContext.env().self().peer());
    return Math.min(MAX_KEPT_MS, bytes / MOVED_BYTES_PER_MS);
  }

  /** The place whose bytes the thief has most of, or null if it has none's. */
  @Nullable Place bestFor(PeerId thief, Collection<Place> places) {
    Place best = null;
    long bestBytes = 0;
    long bestLoan = 0;
    int choices = 0;
    int depth = Integer.MAX_VALUE;
    for (Place place : places) {
      Node node = place.node;
      depth = Math.min(depth, node.task().getDepth());
      if (choices++ == MAX_CHOICES || node.task().getDepth() > depth) {
        break;
      }
      long bytes = node.kind() == Vertex.Kind.SPAWN ? 0 : bytesAt(place, thief);
      long loan = loans == 0 ? 0 : readings.getOrDefault(new Reading(node.position(), thief), 0L);
      if ((bytes > bestBytes || (bytes == bestBytes && loan > bestLoan)) && place.mayLend(thief)) {
        best = place;
        bestBytes = bytes;
        bestLoan = loan;
      }
    }
    return best;
  }

  void lent(Place place, PeerId thief) {
    if (place.jobContext.job().hasLargeInputs()) {
      readings.put(new Reading(place.node.position(), thief), ++loans);
    }
  }

  /** Little counts as nothing. */
  private static long bytesAt(Place place, PeerId peer) {
    long bytes =
        place.jobContext.services().payloads().bytesAt(peer, place.node.task().getPayloadsList());
    return bytes > Network.BULK_BYTES ? bytes : 0;
  }
}
