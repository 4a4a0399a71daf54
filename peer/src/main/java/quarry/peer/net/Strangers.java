package quarry.peer.net;

import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.core.transport.LinkRules;

/**
 * Accepted sockets that are no links yet. One that is mute or old makes room, or else one of the
 * address that has the most. Only the thread of the handshakes uses this.
 */
final class Strangers {
  static final long GRACE_MS = 3000;

  /** One machine may have all the IPv6 addresses that begin alike for so long. */
  private static final int PREFIX_BYTES = 8;

  private record Arrival(String source, long atMs) {}

  /** The oldest is first. */
  private final Map<Handshake, Arrival> waiting = new LinkedHashMap<>();

  /** Turns one away, if they are too many now. */
  void add(Handshake newest, long nowMs) {
    byte[] address = newest.remote().getAddress().getAddress();
    String source = HexFormat.of().formatHex(address, 0, Math.min(address.length, PREFIX_BYTES));
    waiting.keySet().removeIf(Handshake::isOver);
    waiting.put(newest, new Arrival(source, nowMs));
    if (waiting.size() > LinkRules.MAX_HANDSHAKES) {
      Handshake excess = Objects.requireNonNullElse(other(source, nowMs), newest);
      waiting.remove(excess);
      excess.turnAway();
    }
  }

  /** Neither a crowd of members nor a crowd of mute sockets may starve the rest. */
  private @Nullable Handshake other(String source, long nowMs) {
    Map<String, Integer> counts = new HashMap<>();
    waiting.values().forEach(arrival -> counts.merge(arrival.source(), 1, Integer::sum));
    int own = counts.getOrDefault(source, 0);
    int most = Collections.max(counts.values());
    for (Map.Entry<Handshake, Arrival> other : waiting.entrySet()) {
      Arrival arrival = other.getValue();
      if (nowMs - arrival.atMs() > GRACE_MS
          || !other.getKey().hasHeard()
          || (own < most && counts.getOrDefault(arrival.source(), 0) == most)) {
        return other.getKey();
      }
    }
    return null;
  }
}
