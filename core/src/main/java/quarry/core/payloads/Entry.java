package quarry.core.payloads;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.transfer.Fetch;
import quarry.wire.Payload;

/** All that this peer knows of one payload. */
final class Entry {
  private static final int MAX_HOLDERS = 8;

  /** What a hold is for. */
  enum Purpose {
    WORK,
    FILE,
    RESULT
  }

  /** A fetch of it that is under way. */
  static final class Arrival {
    /** By a part's number plus one, since the index is -1. */
    final BitSet parts = new BitSet();

    final List<Runnable> waiters = new ArrayList<>(1);

    @Nullable Fetch fetch;
  }

  final Payload payload;

  /** The likeliest first. */
  final List<PeerId> holders = new ArrayList<>(2);

  /** Who last named it without claiming to hold it. It knows who does. */
  @Nullable PeerId teller;

  /** Of the last job that named it; null once that has gone quiet, and after a restart. */
  @Nullable Interest interest;

  @Nullable Arrival arrival;

  /** It is of some job's code or inputs, or has been. */
  boolean wasFile;

  boolean here;
  int holds;

  /** Those of the holds that are for a job's code or inputs, which cannot be made again. */
  int fileHolds;

  /** Those that are for a job's result. */
  int resultHolds;

  /** How many peers say that a task waits for it, this one included. */
  int needs;

  /** Why its last fetch failed. */
  boolean lackedRoom;

  /** What it takes on the disk so far. */
  long diskBytes;

  long usedMs;

  Entry(Payload payload) {
    this.payload = payload;
  }

  boolean isFile() {
    return fileHolds > 0;
  }

  void hold(Purpose purpose, int times) {
    holds += times;
    fileHolds += purpose == Purpose.FILE ? times : 0;
    resultHolds += purpose == Purpose.RESULT ? times : 0;
    wasFile |= isFile();
  }

  /** Whom to ask for it. */
  List<PeerId> sources() {
    List<PeerId> sources = new ArrayList<>(holders);
    if (teller != null && !sources.contains(teller)) {
      // Not last, for it may be the only honest one.
      sources.add(Math.min(2, sources.size()), teller);
    }
    return sources;
  }

  /** For a peer that says so itself, or was seen to run on it. */
  void heldBy(PeerId holder) {
    holders.remove(holder);
    holders.addFirst(holder);
    if (holders.size() > MAX_HOLDERS) {
      holders.removeLast();
    }
  }

  /** Hearsay takes only a free place, so that a liar cannot push out true holders. */
  void saidToBeHeldBy(PeerId holder) {
    if (holders.size() < MAX_HOLDERS && !holders.contains(holder)) {
      holders.add(holder);
    }
  }
}
