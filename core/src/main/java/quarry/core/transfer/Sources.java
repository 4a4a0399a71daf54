package quarry.core.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;

/** The at most 64 sources of one download. Hearsay never pushes out one that a caller named. */
final class Sources {
  /** How many are taken on hearsay, at each distance. */
  private static final int MAX_REFERRED = 12;

  private static final Comparator<Source> BEST_FIRST =
      Comparator.<Source>comparingInt(source -> source.failures + source.standing.slowness)
          .thenComparing(source -> source.distance);

  private final Transfers transfers;
  private final int tries;
  private final Consumer<Source> dropped;
  private final Map<PeerId, Source> byPeer = new LinkedHashMap<>();
  private long bits;

  Sources(Transfers transfers, int tries, Consumer<Source> dropped) {
    this.transfers = transfers;
    this.tries = tries;
    this.dropped = dropped;
  }

  @Nullable Source find(PeerId peer) {
    return byPeer.get(peer);
  }

  List<Source> all() {
    return new ArrayList<>(byPeer.values());
  }

  /** Those that may still be asked, the best first. */
  List<Source> usable() {
    List<Source> usable = all();
    usable.removeIf(source -> source.lied || source.failures >= tries);
    usable.sort(BEST_FIRST);
    return usable;
  }

  static long bitsOf(List<Source> sources, Predicate<Source> which) {
    long bits = 0;
    for (Source source : sources) {
      bits |= which.test(source) ? source.bit : 0;
    }
    return bits;
  }

  /** Adds one that a caller named. Null if it is this peer, or all places are in use just now. */
  @Nullable Source hint(PeerId peer) {
    long nowMs = transfers.env.clock().nowMs();
    Source source = byPeer.get(peer);
    if (source == null && (bits != -1 || dropOne(other -> other.usefulMs < nowMs))) {
      source = add(peer, transfers.distanceTo(peer, Distance.OTHER_CAMPUS));
    }
    if (source != null) {
      source.isHinted = true;
      source.usefulMs = nowMs;
    }
    return source;
  }

  /** Whether it is the one of the named sources that all who were told of the same would choose. */
  boolean isPrimary(Source source) {
    return source.isHinted
        && usable().stream()
            .noneMatch(it ->
                it.isHinted
                    && it.stock == Source.Stock.PRESUMED
                    && it.peer.key().a() < source.peer.key().a());
  }

  /** Adds one on hearsay. Null if it is known already, or there is no place. */
  @Nullable Source refer(PeerId peer, Distance distance, boolean isImporter) {
    if (byPeer.containsKey(peer)) {
      return null;
    }
    Predicate<Source> rival = other -> !other.isHinted && other.distance == distance;
    boolean hasPlace =
        byPeer.size() < Long.SIZE * 3 / 4
            && Long.bitCount(bitsOf(all(), rival))
                < MAX_REFERRED + (isImporter ? Swarm.MAX_NAMED : 0);
    return hasPlace || dropOne(rival.and(Source::seemsUseless)) ? add(peer, distance) : null;
  }

  private @Nullable Source add(PeerId peer, Distance distance) {
    if (peer.equals(transfers.env.self().peer())) {
      return null;
    }
    Source source =
        new Source(peer, transfers.standingOf(peer), distance, Long.lowestOneBit(~bits));
    bits |= source.bit;
    byPeer.put(peer, source);
    return source;
  }

  /** A liar keeps its place, or it could come back as new. */
  private boolean dropOne(Predicate<Source> may) {
    Source worst =
        byPeer.values().stream()
            .filter(may.and(source -> source.pending == 0 && !source.lied))
            .min(Comparator.comparingLong(source -> source.usefulMs))
            .orElse(null);
    if (worst != null) {
      byPeer.remove(worst.peer);
      bits &= ~worst.bit;
      dropped.accept(worst);
    }
    return worst != null;
  }
}
