package quarry.core.transfer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.wire.Part;

/**
 * The peers that fetch one whole from here. Only a few at a time are served. The rest are sent on
 * to those few, and so a crowd forms a tree. Serving all at once would keep all equally far from
 * done.
 */
final class Crowd {
  static final int MAX_NAMED = 3;

  private static final int MAX_FETCHERS = 16;
  private static final int MIN_TURNS = 3;

  /** Small wholes have more turns, since being sent elsewhere takes longer than they do. */
  private static final long BYTES_AT_ONCE = 1 << 20;

  private static final long TURN_MS = 200;
  private static final long SLOW_BYTES_PER_MS = 1024;

  private final List<Identity> fetchers = new ArrayList<>(2);
  private final Map<PeerId, Long> turnEndsMs = new HashMap<>(2);
  long askedMs;

  boolean takeTurn(Identity asker, Part part, boolean insists, long nowMs) {
    askedMs = nowMs;
    turnEndsMs.values().removeIf(endsMs -> endsMs < nowMs);
    long turns = Math.max(MIN_TURNS, BYTES_AT_ONCE / Math.max(1, part.getWhole().getSize()));
    if (turnEndsMs.size() < turns || turnEndsMs.containsKey(asker.peer())) {
      turnEndsMs.merge(
          asker.peer(), nowMs + TURN_MS + part.getSize() / SLOW_BYTES_PER_MS, Math::max);
    } else if (!insists) {
      return false;
    }
    if (placeOf(asker) == fetchers.size()) {
      fetchers.add(asker);
      if (fetchers.size() > MAX_FETCHERS) {
        fetchers.removeFirst();
      }
    }
    return true;
  }

  /** Those who began before the asker, and so have what it wants: its own campus first. */
  List<PeerId> aheadOf(Identity asker, RandomGenerator random) {
    List<Identity> ahead = new ArrayList<>(fetchers.subList(0, placeOf(asker)));
    Collections.shuffle(ahead, random);
    ahead.sort(Comparator.comparing(other -> !other.campus().equals(asker.campus())));
    return ahead.stream().map(Identity::peer).toList();
  }

  private int placeOf(Identity asker) {
    int place = 0;
    while (place < fetchers.size() && !fetchers.get(place).peer().equals(asker.peer())) {
      place++;
    }
    return place;
  }
}
