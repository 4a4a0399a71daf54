package quarry.core.transfer;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * A limit on bytes that are under way, and the downloads that wait for room, in turn. Spare copies
 * get every other turn between them, since a new peer makes hundreds at once.
 */
final class Window {
  private final SequencedSet<Download> waiting = new LinkedHashSet<>();
  private final SequencedSet<Download> spares = new LinkedHashSet<>();
  private boolean isSparesTurn;
  long limitBytes;
  long usedBytes;

  Window(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** The last part may overshoot, so that a part of any size fits an empty window. */
  boolean hasRoom() {
    return usedBytes < limitBytes;
  }

  void await(Download download) {
    (download.isSpare ? spares : waiting).add(download);
  }

  void wake() {
    while (hasRoom() && !(waiting.isEmpty() && spares.isEmpty())) {
      boolean isSpare = waiting.isEmpty() || (isSparesTurn && !spares.isEmpty());
      isSparesTurn = !isSpare;
      (isSpare ? spares : waiting).removeFirst().advance();
    }
  }
}
