package quarry.core.stealing;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import quarry.model.Malformed;
import quarry.wire.StealingMessage.Usage;

/** Arithmetic on tables of how many cores each researcher's jobs of each turn use. */
final class CoreUsage {
  static final int MAX_ROWS = 2048;

  /** Any later ones count as the last of these, so that many priorities take no more room. */
  static final int MAX_TURNS = 6;

  /** A researcher, by the first eight bytes of their key, and a {@link Demand#turn}. */
  record Row(long researcher, long turn) implements Comparable<Row> {
    @Override
    public int compareTo(Row other) {
      int order = Long.compare(researcher, other.researcher);
      return order != 0 ? order : Long.compare(turn, other.turn);
    }
  }

  private CoreUsage() {}

  /** Throws {@link Malformed} unless it is a table, of at most so many rows and cores. */
  static void check(Usage usage, int maxRows, long maxCenticores) {
    int rows = usage.getResearchersCount();
    Malformed.unless(
        rows == usage.getCenticoresCount() && rows == usage.getTurnsCount(),
        "a usage table is ragged");
    Malformed.unless(
        rows <= maxRows && usage.getLevel() >= 0 && usage.getTotal() >= 0,
        "a usage table is too large");
    long total = 0;
    for (int i = 0; i < rows; i++) {
      Malformed.unless(
          i == 0 || row(usage, i - 1).compareTo(row(usage, i)) < 0,
          "a usage table is out of order");
      total += Integer.toUnsignedLong(usage.getCenticores(i));
    }
    Malformed.unless(total <= maxCenticores, "a usage table has too many cores");
  }

  /** Adds tables up. If there are too many rows, it leaves out those that use least. */
  static Usage sum(List<Usage> parts, LongToIntFunction sharesOf) {
    NavigableMap<Row, Long> sums = new TreeMap<>();
    for (Usage part : parts) {
      for (int i = 0; i < part.getResearchersCount(); i++) {
        if (part.getCenticores(i) > 0) {
          sums.merge(row(part, i), (long) part.getCenticores(i), Long::sum);
        }
      }
    }
    foldLateTurns(sums);
    if (sums.size() > MAX_ROWS) {
      sums.entrySet().stream()
          .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
          .skip(MAX_ROWS)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(sums::remove);
    }
    long total = sums.values().stream().mapToLong(Long::longValue).sum();
    return table(sums)
        .setLevel(level(sums, sharesOf))
        .setTotal(Math.clamp(total, 0, Integer.MAX_VALUE))
        .build();
  }

  static Usage.Builder table(NavigableMap<Row, Long> centicores) {
    Usage.Builder table = Usage.newBuilder();
    centicores.forEach((row, used) -> add(table, row, Math.clamp(used, 0, Integer.MAX_VALUE)));
    return table;
  }

  static void foldLateTurns(NavigableMap<Row, Long> centicores) {
    Map.Entry<Row, Long> last = null;
    int turns = 0;
    for (var rows = centicores.entrySet().iterator(); rows.hasNext(); ) {
      Map.Entry<Row, Long> row = rows.next();
      turns =
          last != null && last.getKey().researcher() == row.getKey().researcher() ? turns + 1 : 1;
      if (last != null && turns > MAX_TURNS) {
        last.setValue(last.getValue() + row.getValue());
        rows.remove();
      } else {
        last = row;
      }
    }
  }

  /** The rows of {@code totals} for the researchers that {@code named} has, and one at least. */
  static Usage select(Usage totals, Usage named) {
    Usage.Builder table =
        Usage.newBuilder().setLevel(totals.getLevel()).setTotal(totals.getTotal());
    for (long researcher : named.getResearchersList().stream().distinct().toList()) {
      int first = firstRow(totals, researcher);
      if (first < 0) {
        add(table, new Row(researcher, 0), 0);
      }
      for (int i = first; isOf(totals, i, researcher) && i < first + MAX_TURNS; i++) {
        add(table, row(totals, i), totals.getCenticores(i));
      }
    }
    return table.build();
  }

  /** The table {@code part}, with the rows of {@code old} for the researchers that it lacks. */
  static Usage patch(Usage old, Usage part) {
    Usage.Builder table = part.toBuilder().clearResearchers().clearTurns().clearCenticores();
    int next = 0;
    for (int i = 0; i <= old.getResearchersCount(); i++) {
      boolean isPastOld = i == old.getResearchersCount();
      for (;
          next < part.getResearchersCount()
              && (isPastOld || part.getResearchers(next) <= old.getResearchers(i));
          next++) {
        add(table, row(part, next), part.getCenticores(next));
      }
      if (!isPastOld && !isOf(part, next - 1, old.getResearchers(i))) {
        add(table, row(old, i), old.getCenticores(i));
      }
    }
    return table.getResearchersCount() > MAX_ROWS ? part : table.build();
  }

  /** The researcher's first row, or a negative number. */
  static int firstRow(Usage table, long researcher) {
    int row = Collections.binarySearch(table.getResearchersList(), researcher);
    while (isOf(table, row - 1, researcher)) {
      row--;
    }
    return Math.max(-1, row);
  }

  /** The cores of the researcher whose rows begin at {@code first}, in jobs up to that turn. */
  static double coresUpTo(Usage table, int first, long turn) {
    double cores = 0;
    for (int i = first;
        isOf(table, i, table.getResearchers(first)) && table.getTurns(i) <= turn;
        i++) {
      cores += table.getCenticores(i) / 100.0;
    }
    return cores;
  }

  private static int level(NavigableMap<Row, Long> centicores, LongToIntFunction sharesOf) {
    Map<Long, Long> byResearcher = new HashMap<>();
    centicores.forEach((row, used) -> byResearcher.merge(row.researcher(), used, Long::sum));
    double total = 0;
    double logs = 0;
    for (Map.Entry<Long, Long> researcher : byResearcher.entrySet()) {
      long used = researcher.getValue();
      total += (double) used;
      logs +=
          (double) used * StrictMath.log((double) used / sharesOf.applyAsInt(researcher.getKey()));
    }
    return total == 0 ? 0 : (int) StrictMath.exp(logs / total);
  }

  private static boolean isOf(Usage table, int row, long researcher) {
    return row >= 0 && row < table.getResearchersCount() && table.getResearchers(row) == researcher;
  }

  private static Row row(Usage table, int index) {
    return new Row(table.getResearchers(index), table.getTurns(index));
  }

  private static void add(Usage.Builder table, Row row, int centicores) {
    table.addResearchers(row.researcher()).addTurns(row.turn()).addCenticores(centicores);
  }
}
