package quarry.core.stealing;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Clock;
import quarry.core.stealing.Workload.Surplus;
import quarry.wire.StealingMessage.Usage;

/**
 * How many cores each researcher with tasks here uses, here and in the whole grid, and in which
 * order they are served here.
 */
final class Shares {
  static final int MAX_RESEARCHERS = 256;

  /** The most that one machine's report counts for. */
  static final int MAX_CORES = 256;

  /** Use is averaged over about this long. */
  private static final double SMOOTHING_MS = 700;

  private static final long FRESH_MS = 3_000;

  /** One number of the census, as each tree last told it. */
  private static final class Figure {
    private final double[] cores = new double[Post.TREES];
    private final long[] heardMs = new long[Post.TREES];

    Figure() {
      Arrays.fill(heardMs, Long.MIN_VALUE);
    }

    void set(int tree, int centicores, long nowMs) {
      cores[tree] = centicores / 100.0;
      heardMs[tree] = nowMs;
    }

    /** The median, which one lying tree cannot move; the larger of two; or -1 if none is fresh. */
    double get(long nowMs) {
      double highest = -1;
      double second = -1;
      int fresh = 0;
      for (int tree = 0; tree < Post.TREES; tree++) {
        if (heardMs[tree] > nowMs - FRESH_MS) {
          second = Math.max(second, Math.min(highest, cores[tree]));
          highest = Math.max(highest, cores[tree]);
          fresh++;
        }
      }
      return fresh == Post.TREES ? second : highest;
    }
  }

  private static final class Account {
    final Figure grid = new Figure();
    long rank;
    int running;
    double coreMs;
    double cores;
    long seenMs;
    long contentMs;
  }

  private final Clock clock;
  private final Map<OwnerId, Account> accounts = new LinkedHashMap<>(4);
  private final Figure level = new Figure();
  private long turns;
  private long countedMs;
  private long smoothedMs;

  Shares(Clock clock) {
    this.clock = clock;
    countedMs = clock.nowMs();
    smoothedMs = countedMs;
  }

  void changed(List<Demand> running, List<Surplus> surplus) {
    long elapsedMs = clock.nowMs() - countedMs;
    countedMs += elapsedMs;
    for (Account account : accounts.values()) {
      account.coreMs += (double) account.running * (double) elapsedMs;
      account.running = 0;
    }
    running.forEach(demand -> open(demand.researcher()).running++);
    surplus.forEach(spare -> open(spare.demand().researcher()));
  }

  boolean isBusy() {
    return !accounts.isEmpty();
  }

  /** What this peer gives each researcher that has had tasks here lately. */
  Usage usage(List<Demand> running, List<Surplus> surplus) {
    changed(running, surplus);
    smooth();
    NavigableMap<Long, Double> rows = new TreeMap<>();
    accounts.forEach((who, account) -> rows.merge(who.key().a(), account.cores, Double::sum));
    double total = rows.values().stream().mapToDouble(cores -> cores).sum();
    double scale = 100 * Math.min(1, MAX_CORES / total);
    Usage.Builder table = Usage.newBuilder();
    rows.forEach((who, cores) -> table.addResearchers(who).addCenticores((int) (scale * cores)));
    return table.build();
  }

  void heard(int tree, Usage totals) {
    level.set(tree, totals.getLevel(), clock.nowMs());
    accounts.forEach((researcher, account) -> {
      int row = Census.find(totals, researcher.key().a());
      if (row >= 0) {
        account.grid.set(tree, totals.getCenticores(row), clock.nowMs());
      }
    });
  }

  /** What the researcher on a typical core has in the whole grid; negative if it is not known. */
  double level() {
    return level.get(clock.nowMs());
  }

  boolean isCounted(OwnerId researcher) {
    Account account = accounts.get(researcher);
    return account != null && account.grid.get(clock.nowMs()) >= 0;
  }

  /** The researcher's cores in the whole grid, or those here if the census has not told. */
  double gridCores(OwnerId researcher) {
    Account account = accounts.get(researcher);
    return account == null ? 0 : Math.max(account.grid.get(clock.nowMs()), account.cores);
  }

  /**
   * Researchers are served in the order in which they came, until one is favoured. On a grid of a
   * few large machines that is too coarse, so whoever has more than the level here alone goes last.
   */
  long rank(OwnerId researcher) {
    Account account = accounts.get(researcher);
    if (account == null) {
      return Long.MAX_VALUE;
    }
    double gridLevel = level();
    return account.rank + (gridLevel > 0 && account.running > gridLevel ? Long.MAX_VALUE / 2 : 0);
  }

  /** Puts the researcher first. */
  void favour(OwnerId researcher) {
    open(researcher).rank = - ++turns;
  }

  /** Notes whether the researcher is owed cores now, and says for how long they have been. */
  long owedMs(OwnerId researcher, boolean owed) {
    Account account = open(researcher);
    account.contentMs = owed ? account.contentMs : clock.nowMs();
    return clock.nowMs() - account.contentMs;
  }

  private Account open(OwnerId researcher) {
    Account account = accounts.get(researcher);
    if (account == null) {
      account = new Account();
      account.rank = ++turns;
      account.contentMs = clock.nowMs();
      if (accounts.size() < MAX_RESEARCHERS) {
        accounts.put(researcher, account);
      }
    }
    account.seenMs = clock.nowMs();
    return account;
  }

  private void smooth() {
    double elapsedMs = (double) (countedMs - smoothedMs);
    if (elapsedMs == 0) {
      return;
    }
    double kept = StrictMath.exp(-elapsedMs / SMOOTHING_MS);
    for (Account account : accounts.values()) {
      account.cores = kept * account.cores + (1 - kept) * account.coreMs / elapsedMs;
      account.coreMs = 0;
    }
    accounts.values().removeIf(account -> account.seenMs < countedMs - FRESH_MS);
    smoothedMs = countedMs;
  }
}
