package quarry.peer.net;

import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Accepted sockets that have not yet said hello. One that is mute or old makes room, or else one of
 * the address that has the most.
 */
final class Strangers {
  static final long GRACE_MS = 3000;
  private static final int MAX_STRANGERS = 256;

  /** One machine may have all the IPv6 addresses that begin alike for so long. */
  private static final int PREFIX_BYTES = 8;

  private record Arrival(String source, long atMs) {}

  /** The oldest is first. */
  private final Map<Wire, Arrival> waiting = new LinkedHashMap<>();

  private final Map<String, Integer> counts = new HashMap<>();

  /** Gives the one to close, if they are too many now. */
  @Nullable Wire add(Wire wire, long nowMs) {
    byte[] address = wire.remote().getAddress().getAddress();
    String source = HexFormat.of().formatHex(address, 0, Math.min(address.length, PREFIX_BYTES));
    waiting.put(wire, new Arrival(source, nowMs));
    int own = counts.merge(source, 1, Integer::sum);
    if (waiting.size() <= MAX_STRANGERS) {
      return null;
    }
    // Neither a crowd of members nor a crowd of mute sockets may starve the rest.
    int most = Collections.max(counts.values());
    for (Map.Entry<Wire, Arrival> other : waiting.entrySet()) {
      Arrival arrival = other.getValue();
      if (nowMs - arrival.atMs() > GRACE_MS
          || !other.getKey().hasHeard()
          || (own < most && counts.getOrDefault(arrival.source(), 0) == most)) {
        return other.getKey();
      }
    }
    return wire;
  }

  void remove(Wire wire) {
    Arrival arrival = waiting.remove(wire);
    if (arrival != null) {
      counts.computeIfPresent(arrival.source(), (_, count) -> count == 1 ? null : count - 1);
    }
  }
}
