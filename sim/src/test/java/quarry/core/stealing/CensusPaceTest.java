package quarry.core.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import quarry.wire.StealingMessage.Usage;

class CensusPaceTest {
  /** Each row is a researcher, a turn and its cores. The level is 100 cores. */
  private static Usage table(int gridCores, long... rows) {
    NavigableMap<CoreUsage.Row, Long> centicores = new TreeMap<>();
    for (int i = 0; i < rows.length; i += 3) {
      centicores.put(new CoreUsage.Row(rows[i], rows[i + 1]), 100 * rows[i + 2]);
    }
    return CoreUsage.table(centicores).setLevel(100 * 100).setTotal(100 * gridCores).build();
  }

  @Test
  void onlySettledSharesOfALargeGridAreReportedSeldom() {
    assertThat(
            CoreUsagePace.periodMs(table(5000, 1, 0, 50, 1, 1, 40, 2, 0, 130), _ -> 1, _ -> true))
        .isGreaterThan(CoreUsagePace.USUAL_MS);
    assertThat(CoreUsagePace.periodMs(table(500, 1, 0, 100), _ -> 1, _ -> true))
        .isEqualTo(CoreUsagePace.USUAL_MS);
    assertThat(CoreUsagePace.periodMs(table(5000, 1, 0, 100, 2, 0, 10), _ -> 1, _ -> true))
        .isEqualTo(CoreUsagePace.USUAL_MS);
    assertThat(CoreUsagePace.periodMs(table(5000, 1, 0, 100), _ -> 3, _ -> true))
        .isEqualTo(CoreUsagePace.USUAL_MS);
  }

  @Test
  void aPeerWithNoSpareTasksOfAPoorResearcherReportsSeldom() {
    Usage totals = table(5000, 1, 0, 100, 2, 0, 10);
    assertThat(CoreUsagePace.periodMs(totals, _ -> 1, researcher -> researcher == 1))
        .isGreaterThan(CoreUsagePace.USUAL_MS);
    assertThat(CoreUsagePace.periodMs(totals, _ -> 1, researcher -> researcher == 2))
        .isEqualTo(CoreUsagePace.USUAL_MS);
  }

  @Test
  void aPartReplacesAllTheRowsOfItsResearchersAndNoOthers() {
    Usage old = table(5000, -3, 0, 7, 2, 0, 8, 2, 1, 9, 5, 0, 10, 5, 2, 1);
    Usage part = table(5100, -4, 0, 1, 2, 3, 2, 4, 0, 3, 4, 1, 4, 6, 0, 5);
    assertThat(CoreUsage.patch(old, part))
        .isEqualTo(
            table(5100, -4, 0, 1, -3, 0, 7, 2, 3, 2, 4, 0, 3, 4, 1, 4, 5, 0, 10, 5, 2, 1, 6, 0, 5));
  }
}
