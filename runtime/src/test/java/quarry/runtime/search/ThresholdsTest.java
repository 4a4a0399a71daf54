package quarry.runtime.search;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.api.Minimax.MAX_SCORE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThresholdsTest {
  @Test
  void aWinDrawOrLossTakesHardlyMoreThanTheTwoProbesThatProveIt() {
    assertThat(probes(-MAX_SCORE, MAX_SCORE, 1)).containsExactly(0, 1);
    assertThat(probes(-MAX_SCORE, MAX_SCORE, 0)).containsExactly(0, -1);
    assertThat(probes(-MAX_SCORE, MAX_SCORE, -1)).containsExactly(0, -1, -2);
  }

  @Test
  void aQuickWinOrLossNeedsNoProbeNearZero() {
    assertThat(probes(-20, 20, 18)).allMatch(above -> Math.abs(above) >= 10);
    assertThat(probes(-20, 20, -18)).allMatch(above -> Math.abs(above) >= 10);
  }

  @Test
  void everyScoreIsFound() {
    int[] bounds = {-MAX_SCORE, -1000, -65, -32, -5, -2, -1, 0, 1, 2, 7, 32, 64, 999, MAX_SCORE};
    for (int low = 0; low < bounds.length; low++) {
      for (int high = low; high < bounds.length; high++) {
        for (int score = low; score <= high; score++) {
          probes(bounds[low], bounds[high], bounds[score]);
        }
      }
    }
  }

  private static List<Integer> probes(int least, int most, int score) {
    Thresholds thresholds = new Thresholds(least, most);
    List<Integer> asked = new ArrayList<>();
    while (least < most) {
      int above = thresholds.within(least, most);
      asked.add(above);
      assertThat(above).isBetween(least, most - 1);
      assertThat(asked).hasSizeLessThan(2 * Integer.SIZE);
      least = score > above ? above + 1 : least;
      most = score > above ? most : above;
    }
    return asked;
  }
}
