package quarry.core.members;

import java.util.List;
import java.util.stream.Stream;

/** This peer's copy of the unlisted peers between two registrars. */
final class Segment {
  static final int MAX_HELD = 512;

  enum State {
    /** Asked for, for the first time. */
    AWAITED,
    /** Neither registrar has ever answered. */
    UNANSWERED,
    KNOWN
  }

  final Arc arc;
  State state = State.AWAITED;

  /** The machines of each owner. */
  List<List<Listing>> owners = List.of();

  long askedMs;

  /** How many unlisted peers the grid seemed to have then. */
  int askedAmong;

  Segment(Arc arc) {
    this.arc = arc;
  }

  Stream<Listing> listings() {
    return owners.stream().flatMap(List::stream);
  }
}
