package quarry.core.transfer;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** A limit on bytes that are under way, and the downloads that wait for room, in turn. */
final class Window {
  private final SequencedSet<Download> waiting = new LinkedHashSet<>();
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
    waiting.add(download);
  }

  void wake() {
    while (hasRoom() && !waiting.isEmpty()) {
      waiting.removeFirst().advance();
    }
  }
}
