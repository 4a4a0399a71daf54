package quarry.core.transfer;

import quarry.core.kernel.Clock;
import quarry.wire.Part;

/** A part that a fetch lacks. */
final class Wanted {
  /** Where it stands. */
  sealed interface State {}

  /** The states that need no more words. */
  enum Plain implements State {
    UNASKED,
    WRITING,
    OVER
  }

  /** Its bytes count in the windows of that class until it leaves this state. */
  record Asked(Source source, boolean isSmall, long sentMs, int failuresThen, Clock.Timer overdue)
      implements State {}

  final Fetch fetch;
  final Part part;
  final int shortName;
  final PartPicker.Holders holders;
  State state = Plain.UNASKED;

  /** The bits of the sources that have said that they lack it. */
  long lacking;

  /** A copy was paid for with the downlink's credit, and is not answered yet. */
  boolean isPaidCopy;

  Wanted(Fetch fetch, Part part, PartPicker.Holders holders) {
    this.fetch = fetch;
    this.part = part;
    shortName = shortName(part);
    this.holders = holders;
  }

  /** What news calls a part. Two parts may share a name, which costs a round trip. */
  static int shortName(Part part) {
    return part.getWhole().getHash().asReadOnlyByteBuffer().getInt() + part.getNumber();
  }
}
