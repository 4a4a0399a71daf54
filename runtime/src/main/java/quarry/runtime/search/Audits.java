package quarry.runtime.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the answers that a captain searches again. The proof would find any lie that matters, so
 * these only save time. See journal/hearsay-in-games.md.
 */
final class Audits {
  private static final double LEAST_CHANCE = 0.03;

  /**
   * An answer is sure to be audited below a position that has had one part in so many of the time.
   */
  private static final int HEAVY_PARTS = 10;

  /** So many of a hand's first answers are. */
  private static final int FIRST_ANSWERS = 2;

  private static final int MAX_WAITING = 32;

  /** One position of an errand, with the keys of all that its report has claimed. */
  record Audit(Hand hand, Top.Node node, boolean isAbove, Set<Long> keys, double chance) {}

  private final List<Audit> waiting = new ArrayList<>();

  /** {@code answered} are the nodes that the report's claims have decided. */
  void consider(Hand hand, List<Top.Node> answered, List<Claim> claims, long allMicros) {
    if (answered.isEmpty()) {
      return;
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    double least = Math.max(LEAST_CHANCE, (double) FIRST_ANSWERS / ++hand.answers);
    double lot = random.nextDouble();
    Set<Long> keys = null;
    for (Top.Node node : answered) {
      long micros = (node.parent == null ? node : node.parent).micros;
      double chance = Math.max(least, (double) HEAVY_PARTS * micros / Math.max(1, allMicros));
      if (lot < chance && node.answer != null) {
        keys = keys != null ? keys : claims.stream().map(Claim::key).collect(Collectors.toSet());
        waiting.add(new Audit(hand, node, node.answer.isLower(), keys, chance));
      }
    }
    waiting.sort(Comparator.comparingDouble(Audit::chance));
    waiting.subList(0, Math.max(0, waiting.size() - MAX_WAITING)).clear();
  }

  /** The one that matters most. If {@code onlySure}, it must not have been left to chance. */
  @Nullable Audit take(boolean onlySure) {
    return waiting.isEmpty() || (onlySure && waiting.getLast().chance < 1)
        ? null
        : waiting.removeLast();
  }

  void clear() {
    waiting.clear();
  }
}
