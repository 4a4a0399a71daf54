package quarry.core.stealing;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Clock;
import quarry.core.stealing.Workload.Surplus;
import quarry.model.Hash;
import quarry.wire.StealingMessage.Usage;

/**
 * How many cores each researcher with tasks here uses, here and in the whole grid, and in which
 * order they are served here. Cores in the grid, and the level, are counted for each share that the
 * charter gives.
 */
final class Shares {
  static final int MAX_RESEARCHERS = 256;

  /** The most that one machine's report counts for. */
  static final int MAX_CORES = 256;

  /** Use is averaged over about this long. */
  private static final double SMOOTHING_MS = 700;

  /** The most of a researcher's cores, in levels, that do not count against their first job. */
  private static final double OVERDRAFT = 0.25;

  /** A researcher is favoured up to this long before the loan arrives. */
  private static final long LOAN_MS = 500;

  /** A researcher is owed cores below this part of the level. */
  static final double OWED_BELOW = 0.9;

  /** Above this many times the level, a researcher's cores look for someone else to serve. */
  static final double RICH_ABOVE = 1.2;

  private static final long FRESH_PERIODS = 3;
  private static final long ACCOUNT_MS = 3_000;

  /** What one tree last told of the whole grid. */
  private record Told(Usage table, int firstRow, long untilMs) {}

  /** The cores that one researcher's jobs of one turn use here. */
  private static final class Use {
    int running;
    double coreMs;
    double cores;
  }

  private static final class Account {
    final @Nullable Told[] told = new Told[BoardPosition.TREES];
    final Map<Long, Use> byTurn = new HashMap<>(2);
    long rank;
    int running;
    long seenMs;
    long contentMs;
    long favouredMs = Long.MIN_VALUE;
    long firstSinceMs;
    @Nullable Demand first;
    @Nullable Demand firstBefore;

    void see(Demand demand) {
      first = first == null || demand.turn() < first.turn() ? demand : first;
    }

    /**
     * Whether the job for which they were favoured has left, and only later ones remain. It
     * compares the jobs that were seen since the last call with those before.
     */
    boolean hasLostFavouredJob(long nowMs) {
      Demand was = firstBefore;
      Demand now = first;
      first = null;
      firstBefore = now == null ? was : now;
      if (now == null || (was != null && was.job().id().equals(now.job().id()))) {
        return false;
      }
      boolean wasFavoured = favouredMs > firstSinceMs - LOAN_MS;
      firstSinceMs = nowMs;
      return wasFavoured && was != null && was.turn() < now.turn();
    }
  }

  private final Clock clock;
  private final LongToIntFunction sharesOf;
  private final Map<OwnerId, Account> accounts = new LinkedHashMap<>(4);
  private final @Nullable Told[] levels = new Told[BoardPosition.TREES];
  private long arrivals;
  private long countedMs;
  private long smoothedMs;

  Shares(Clock clock, LongToIntFunction sharesOf) {
    this.sharesOf = sharesOf;
    this.clock = clock;
    countedMs = clock.nowMs();
    smoothedMs = countedMs;
  }

  void changed(List<Demand> running, List<Surplus> surplus) {
    long elapsedMs = clock.nowMs() - countedMs;
    countedMs += elapsedMs;
    for (Account account : accounts.values()) {
      for (Use use : account.byTurn.values()) {
        use.coreMs += (double) use.running * (double) elapsedMs;
        use.running = 0;
      }
      account.running = 0;
    }
    for (Demand demand : running) {
      Account account = open(demand.researcher());
      account.running++;
      account.see(demand);
      account.byTurn.computeIfAbsent(demand.turn(), _ -> new Use()).running++;
    }
    surplus.forEach(spare -> open(spare.demand().researcher()).see(spare.demand()));
    for (Account account : accounts.values()) {
      if (account.hasLostFavouredJob(countedMs)) {
        // Their place was won for that job, and the next must not inherit it.
        account.rank = ++arrivals;
      }
    }
  }

  /** Whether a researcher has come here of whom that tree has told nothing yet. */
  boolean hasNewcomer(int tree) {
    for (Account account : accounts.values()) {
      if (account.told[tree] == null) {
        return true;
      }
    }
    return false;
  }

  boolean isBusy() {
    return !accounts.isEmpty();
  }

  /** What this peer gives each researcher that has had tasks here lately. */
  Usage usage(List<Demand> running, List<Surplus> surplus) {
    changed(running, surplus);
    smooth();
    double total =
        accounts.values().stream().mapToDouble(account -> coresHere(account, Long.MAX_VALUE)).sum();
    double scale = 100 * Math.min(1, MAX_CORES / total);
    NavigableMap<CoreUsage.Row, Long> rows = new TreeMap<>();
    accounts.forEach((who, account) -> {
      // A row of nothing still asks for the researcher's totals.
      if (account.byTurn.isEmpty()) {
        rows.putIfAbsent(new CoreUsage.Row(who.key().a(), 0), 0L);
      }
      account.byTurn.forEach((turn, use) ->
          rows.merge(
              new CoreUsage.Row(who.key().a(), turn), (long) (scale * use.cores), Long::sum));
    });
    CoreUsage.foldLateTurns(rows);
    return CoreUsage.table(rows).build();
  }

  void heard(int tree, Usage totals) {
    long untilMs = clock.nowMs() + FRESH_PERIODS * CoreUsagePace.longestMs(totals);
    levels[tree] = new Told(totals, -1, untilMs);
    accounts.forEach((researcher, account) -> {
      int row = CoreUsage.firstRow(totals, researcher.key().a());
      if (row >= 0) {
        account.told[tree] = new Told(totals, row, untilMs);
      }
    });
  }

  /** What the researcher on a typical core has in the whole grid; negative if it is not known. */
  double level() {
    return believed(levels, told -> told.table().getLevel() / 100.0);
  }

  /** The cores in use in the whole grid; negative if that is not known. */
  double total() {
    return believed(levels, told -> told.table().getTotal() / 100.0);
  }

  int sharesOf(OwnerId researcher) {
    return sharesOf.applyAsInt(researcher.key().a());
  }

  boolean isRich(OwnerId researcher) {
    double level = level();
    return level > 0 && allCores(researcher) > RICH_ABOVE * level;
  }

  boolean isOwed(OwnerId researcher) {
    return allCores(researcher) < OWED_BELOW * level();
  }

  boolean isCounted(OwnerId researcher) {
    Account account = accounts.get(researcher);
    return account != null && believed(account.told, _ -> 0) >= 0;
  }

  /**
   * How well off a job is: the cores in the whole grid of its researcher's jobs that do not come
   * after it. So a researcher's first job is owed their whole share, and what their later jobs hold
   * is then too much.
   */
  double gridCores(Demand demand) {
    return gridCores(demand.researcher(), demand.turn());
  }

  /** For one sort. It reads each figure once, since the census may go stale meanwhile. */
  Comparator<Demand> poorestFirst() {
    Map<Hash, Double> cores = new HashMap<>();
    return Comparator.comparingDouble(
        demand -> cores.computeIfAbsent(demand.job().id(), _ -> gridCores(demand)));
  }

  double gridCores(OwnerId researcher, long turn) {
    return Math.max(
        coresUpTo(researcher, turn), allCores(researcher) - OVERDRAFT * Math.max(0, level()));
  }

  /** Whether its researcher's much later jobs have a part of their cores that is worth moving. */
  boolean isHeldUp(Demand demand) {
    double all = allCores(demand.researcher());
    return all - coresUpTo(demand.researcher(), demand.turn() + 1) > 0.5 + all / 10;
  }

  double allCores(OwnerId researcher) {
    return coresUpTo(researcher, Long.MAX_VALUE);
  }

  /** Those here count if the census has not told. */
  private double coresUpTo(OwnerId researcher, long turn) {
    Account account = accounts.get(researcher);
    if (account == null) {
      return 0;
    }
    double counted =
        believed(account.told, told -> CoreUsage.coresUpTo(told.table(), told.firstRow(), turn));
    return Math.max(counted, coresHere(account, turn)) / sharesOf(researcher);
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
    return account.rank
        + (gridLevel > 0 && account.running > gridLevel * sharesOf(researcher)
            ? Long.MAX_VALUE / 2
            : 0);
  }

  /** Puts the researcher first. */
  void favour(OwnerId researcher) {
    Account account = open(researcher);
    account.rank = - ++arrivals;
    account.favouredMs = clock.nowMs();
  }

  /** Notes whether the researcher is owed cores now, and says for how long they have been. */
  long owedMs(OwnerId researcher, boolean owed) {
    Account account = open(researcher);
    account.contentMs = owed ? account.contentMs : clock.nowMs();
    return clock.nowMs() - account.contentMs;
  }

  /** The median, which one lying tree cannot move; the larger of two; or -1 if none is fresh. */
  private double believed(@Nullable Told[] trees, ToDoubleFunction<Told> figure) {
    double highest = -1;
    double second = -1;
    int fresh = 0;
    for (Told told : trees) {
      if (told != null && told.untilMs() > clock.nowMs()) {
        double value = figure.applyAsDouble(told);
        second = Math.max(second, Math.min(highest, value));
        highest = Math.max(highest, value);
        fresh++;
      }
    }
    return fresh == BoardPosition.TREES ? second : highest;
  }

  private static double coresHere(Account account, long turn) {
    double cores = 0;
    for (Map.Entry<Long, Use> use : account.byTurn.entrySet()) {
      cores += use.getKey() <= turn ? use.getValue().cores : 0;
    }
    return cores;
  }

  private Account open(OwnerId researcher) {
    Account account = accounts.get(researcher);
    if (account == null) {
      account = new Account();
      account.rank = ++arrivals;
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
      for (Use use : account.byTurn.values()) {
        use.cores = kept * use.cores + (1 - kept) * use.coreMs / elapsedMs;
        use.coreMs = 0;
      }
      account.byTurn.values().removeIf(use -> use.running == 0 && use.cores < 0.01);
    }
    accounts.values().removeIf(account -> account.seenMs < countedMs - ACCOUNT_MS);
    smoothedMs = countedMs;
  }
}
