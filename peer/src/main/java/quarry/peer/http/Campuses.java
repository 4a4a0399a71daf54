package quarry.peer.http;

import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quarry.core.members.Members;

/** Remembers the campuses that this peer has seen, as the member list forgets one that is lost. */
final class Campuses {
  private static final Duration REMEMBERED_FOR = Duration.ofDays(7);

  private record Seen(int mostPeers, Instant last) {}

  private final Map<String, Seen> seen = new TreeMap<>();
  private Map<String, Integer> live = Map.of();

  /** Call it on the peer's thread. Returns the live peers by campus. */
  synchronized Map<String, Integer> look(Members members) {
    Instant now = Instant.now();
    live = new LinkedHashMap<>();
    for (String campus : members.campuses()) {
      int size = members.sizeOf(campus);
      live.put(campus, size);
      seen.merge(
          campus,
          new Seen(size, now),
          (before, _) -> new Seen(Math.max(before.mostPeers(), size), now));
    }
    seen.values().removeIf(it -> it.last().plus(REMEMBERED_FOR).isBefore(now));
    return live;
  }

  /** Those that had no live peer at the last look. */
  synchronized List<Map<String, Object>> lost() {
    return seen.entrySet().stream()
        .filter(it -> !live.containsKey(it.getKey()))
        .map(it ->
            Map.<String, Object>of(
                "name", it.getKey(),
                "most_peers", it.getValue().mostPeers(),
                "last_seen", it.getValue().last().toString()))
        .toList();
  }
}
