package quarry.runtime.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EvictionTest {
  @Test
  void aWalkOfAnyLengthKeepsFewAnswersAndTheCostliestAmongThem() {
    Eviction<Integer> oblivion = new Eviction<>(10);
    Set<Integer> kept = new HashSet<>();
    // The subtrees of a binary tree, in the order in which they end.
    for (int leaf = 1; leaf < 1 << 20; leaf++) {
      kept.add(leaf);
      kept.remove(oblivion.note(leaf, Integer.lowestOneBit(leaf)));
    }
    assertThat(kept).hasSizeLessThanOrEqualTo(40).contains(1 << 18, 1 << 19, (1 << 20) - 1);
  }
}
