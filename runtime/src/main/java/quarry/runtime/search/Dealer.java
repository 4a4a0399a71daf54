package quarry.runtime.search;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Makes errands of the leaves that are likeliest to be needed, for hands that have worked nearby.
 */
final class Dealer {
  /** A hand's warmest leaf goes before one that is up to so many times more likely to be needed. */
  private static final double AFFINITY = 5;

  private static final int MAX_LEAVES_WEIGHED = 128;
  private static final int MAX_LEAVES_PER_ERRAND = 16;

  // An errand lasts one part in so many of the search's age, within these limits.
  private static final int AGE_PARTS = 200;
  private static final int SHORTEST_MS = 80;
  static final int LONGEST_MS = 400;

  /** While few leaves are likely to be needed, it is up to so many times shorter. */
  private static final int HURRY = 4;

  /** Each costs the captain's peer two notes. */
  private static final int MAX_PER_SECOND = 1500;

  /** What leaves at each ply have lately taken. */
  private final double[] microsAt = new double[Guessing.MAX_PLIES + 2];

  private int millis = SHORTEST_MS / HURRY;

  int millis() {
    return millis;
  }

  void pace(long ageNanos, long likelyLeaves, int seats, int busySeats) {
    long usual = Math.clamp(ageNanos / Timer.MS / AGE_PARTS, SHORTEST_MS, LONGEST_MS);
    long wanted = Math.clamp(usual * likelyLeaves / seats, usual / HURRY, usual);
    millis = Math.clamp(1000L * busySeats / MAX_PER_SECOND, (int) wanted, LONGEST_MS);
  }

  void took(int ply, long micros) {
    microsAt[ply] += (micros - microsAt[ply]) / (microsAt[ply] == 0 ? 1 : 10);
  }

  /**
   * Gives each hand one errand, while there are free {@code leaves}, which are in order of need.
   */
  void deal(List<Top.Node> leaves, Collection<Hand> hands, BiConsumer<Hand, List<Top.Node>> give) {
    List<Hand> waiting = new ArrayList<>(hands);
    while (!waiting.isEmpty()) {
      long marks = waiting.stream().mapToLong(hand -> hand.mark).reduce(0, (a, b) -> a | b);
      Hand local = waiting.stream().filter(hand -> !hand.isRemote()).findAny().orElse(null);
      Top.Node chosen = null;
      double best = 0;
      int weighed = 0;
      for (Top.Node leaf : leaves) {
        if (leaf.need * (1 + AFFINITY) <= best || weighed == MAX_LEAVES_WEIGHED) {
          break;
        } else if (leaf.isFreeLeaf() && (local != null || !leaf.isBaffling())) {
          weighed++;
          double merit = leaf.need * (1 + AFFINITY * leaf.warmth(marks));
          chosen = merit > best ? leaf : chosen;
          best = Math.max(best, merit);
        }
      }
      if (chosen == null) {
        return;
      }
      Top.Node leaf = chosen;
      Hand taker =
          local != null && leaf.isBaffling()
              ? local
              : Collections.max(waiting, Comparator.comparingDouble(it -> leaf.warmth(it.mark)));
      waiting.remove(taker);
      List<Top.Node> errand = withSiblings(chosen);
      errand.forEach(it -> it.isRunning = true);
      give.accept(taker, errand);
    }
  }

  /** The leaf, and those of its younger siblings that are likely to fit. */
  private List<Top.Node> withSiblings(Top.Node leaf) {
    List<Top.Node> errand = new ArrayList<>(List.of(leaf));
    Top.Node[] siblings = leaf.parent == null ? null : leaf.parent.children;
    if (siblings == null || microsAt[leaf.ply] == 0) {
      return errand;
    }
    long longest = 0;
    for (Top.Node sibling : siblings) {
      longest = Math.max(longest, sibling.micros);
    }
    double each = longest == 0 ? microsAt[leaf.ply] : Math.sqrt(microsAt[leaf.ply] * longest);
    double fit = Math.min(1000 * millis / each, MAX_LEAVES_PER_ERRAND);
    for (int move = leaf.move + 1; move < siblings.length && errand.size() + 1 <= fit; move++) {
      Top.Node next = siblings[move];
      if (next.isFreeLeaf() && !next.isBaffling() && !errand.contains(next)) {
        errand.add(next);
      }
    }
    return errand;
  }
}
