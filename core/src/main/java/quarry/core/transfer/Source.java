package quarry.core.transfer;

import java.util.HashMap;
import java.util.Map;
import quarry.core.identity.PeerId;
import quarry.wire.Part;

/** A peer as one download sees it. */
final class Source {
  /** What it has, besides the parts that it announced and the payloads that it was named for. */
  enum Stock {
    /** It is worth asking for anything. */
    PRESUMED,
    /** It is fetching too, and will announce more. */
    GROWING,
    NO_MORE
  }

  final PeerId peer;
  final SourceReputation standing;

  /** Its place in the sets of sources, which are longs. */
  final long bit;

  /** When each part that it has not answered was asked for, be that request given up or not. */
  final Map<Part, Long> owedSinceMs = new HashMap<>();

  Distance distance;
  Stock stock = Stock.PRESUMED;
  boolean isHinted;
  boolean imports;
  boolean lied;

  /** Whether it has had any part that it was asked for. */
  boolean hasHadAny;

  int pending;

  /** How much of its news has been heard. */
  int seen;

  // Each of these counts since it last served a part.
  int failures;
  int busyAnswers;
  int wrongGuesses;

  long restsUntilMs = Long.MIN_VALUE;
  long nextGuessMs = Long.MIN_VALUE;
  long nextPollMs = Long.MIN_VALUE;
  long usefulMs;

  Source(PeerId peer, SourceReputation standing, Distance distance, long bit) {
    this.peer = peer;
    this.standing = standing;
    this.distance = distance;
    this.bit = bit;
  }

  boolean seemsUseless() {
    return failures > 0 || stock == Stock.NO_MORE || (!hasHadAny && !imports && wrongGuesses > 2);
  }

  void served(long nowMs) {
    failures = 0;
    busyAnswers = 0;
    usefulMs = nowMs;
    if (stock != Stock.GROWING) {
      wrongGuesses = 0;
    }
  }
}
