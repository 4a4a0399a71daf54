package quarry.runtime.search;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the answers that a long walk forgets, from the walk alone. Of those that took about as
 * many visits it keeps the latest, so a costly one outlasts any number of easy ones.
 */
final class Eviction<K> {
  /** Each tier's answers took up to 64 times the visits of the one before. */
  private static final int BITS_PER_TIER = 6;

  private static final int TIERS = 5;

  private final int keptPerTier;
  private final List<ArrayDeque<K>> tiers =
      Stream.generate(() -> new ArrayDeque<K>(0)).limit(TIERS).toList();

  Eviction(int keptPerTier) {
    this.keptPerTier = keptPerTier;
  }

  /** Notes an answer, and gives the one to forget in its place, if any. */
  @Nullable K note(K key, long visits) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(visits);
    ArrayDeque<K> tier = tiers.get(Math.clamp((bits - 1) / BITS_PER_TIER, 0, TIERS - 1));
    tier.addLast(key);
    return tier.size() > keptPerTier ? tier.removeFirst() : null;
  }
}
