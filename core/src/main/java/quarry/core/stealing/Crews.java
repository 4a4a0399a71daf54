package quarry.core.stealing;

import java.util.List;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Members;

/** Sizes each job's {@link Crew} by its researcher's share of the grid. See journal/crews.md. */
final class Crews {
  /** A crew has this many times the members that its share would keep busy. */
  private static final double SLACK = 1.4;

  /**
   * With much code, a share counts for at most this many times the cores that are in use. Shares
   * are huge in a grid that is short of work, and a narrow job would be fetched by all of it.
   */
  private static final double ROOM_TO_GROW = 1.5;

  /** A crew has at least so many members on average, besides the f that one batch needs. */
  private static final int SPARE_MEMBERS = 5;

  /** Use that is within this ratio of the level is noise, and does not enlarge a crew. */
  private static final double NOISE = 2.5;

  private static final double NOISY_CORES = 32;

  /** Peers size a crew a little differently, and widen it while its members sleep. */
  private static final double MARGIN = 1.5;

  private static final int MAX_JOBS = 16;

  /** The files of a job are taken to be here for so long after its last step. */
  private static final long LOADED_MS = 600_000;

  /** With as much served to others, this is a third of the gigabyte that a day should cost. */
  private static final long FETCHED_BYTES_PER_MS = 2;

  private static final long FREE_FETCH_DEBT_MS = 600_000;

  /** Fetching so much code costs about as much as ten seconds of a working peer's messages. */
  private static final double CHEAP_BYTES = 128 << 10;

  /** Each e-fold of code beyond that weighs as much as this percentage of a share. */
  private static final double COST_PER_E_FOLD = 100;

  /**
   * A job that has its share may still need a stranger, for a task that its whole crew has tried.
   */
  private static final double LEAST_WANT = 0.05;

  private final Env env;
  private final Members members;
  private final Shares shares;

  /** When each job last ran here, by the first eight bytes of its ID. */
  private final Lru<Long, Long> usedMs = new Lru<>(MAX_JOBS);

  private long fetchesPaidMs = Long.MIN_VALUE;

  Crews(Env env, Members members, Shares shares) {
    this.env = env;
    this.members = members;
    this.shares = shares;
  }

  /** Whether so many researchers share a large grid that each has a crew of its own. */
  boolean divideTheGrid() {
    return !Lifelines.isSmallGrid(members)
        && SLACK * shares.level() < Crew.MAX_FRACTION * shares.total()
        && shares.level() > 0;
  }

  void used(Job job) {
    usedMs.put(job.id().a(), env.clock().nowMs());
  }

  /** This peer has left other work for a loan of the job. */
  void yieldedTo(Job job) {
    if (!usedMs.containsKey(job.id().a()) && !isInCrewOf(job.owner())) {
      fetchesPaidMs =
          Math.max(fetchesPaidMs, env.clock().nowMs()) + codeBytes(job) / FETCHED_BYTES_PER_MS;
    }
  }

  /** Whether this peer leaves other work for a job of the researcher's that it has yet to fetch. */
  boolean mayFetchFor(OwnerId researcher) {
    return mayFetchForAnyone() || isInCrewOf(researcher);
  }

  boolean mayFetchForAnyone() {
    return fetchesPaidMs < env.clock().nowMs() + FREE_FETCH_DEBT_MS;
  }

  private boolean isInCrewOf(OwnerId researcher) {
    return !divideTheGrid()
        || Crew.of(researcher, env.clock().wallMs(), fraction(researcher, 1, false))
            .times(MARGIN)
            .contains(env.self().owner());
  }

  /**
   * Says which job an idle peer had best fetch: the researcher's cores in percent of the level,
   * plus a term for the size of the code. It is 0 where there are no crews.
   */
  int costOfJoining(Demand demand) {
    return divideTheGrid()
        ? (int)
            (100 * shares.gridCores(demand) / shares.level()
                + COST_PER_E_FOLD * StrictMath.log1p(codeBytes(demand.job()) / CHEAP_BYTES))
        : 0;
  }

  /**
   * Whether to have a peer fetch a job for a fairer share, or for a second run. Outside the crew
   * that is a matter of chance, so that the bytes fetched follow the researcher's want and not the
   * size of the code.
   */
  boolean isWorthFetching(Demand demand, OwnerId thief) {
    Job job = demand.job();
    if (!divideTheGrid() || codeBytes(job) <= CHEAP_BYTES || of(job).contains(thief)) {
      return true;
    }
    double want = Math.max(0, 1 - shares.gridCores(demand) / shares.level());
    return env.random().nextDouble() * codeBytes(job) < CHEAP_BYTES * Math.max(want, LEAST_WANT);
  }

  private static long codeBytes(Job job) {
    return job.body().getCode().getSize();
  }

  /** The jobs that this peer can take without fetching; none if any job is as good. */
  List<Long> preferredJobs() {
    usedMs.values().removeIf(atMs -> atMs <= env.clock().nowMs() - LOADED_MS);
    return divideTheGrid() ? usedMs.keySet().stream().sorted().toList() : List.of();
  }

  /** A large share wavers less, and a crew that is too small for its job's use refuses checks. */
  private double noise() {
    return 1 + (NOISE - 1) * NOISY_CORES / Math.max(NOISY_CORES, shares.level());
  }

  private double fraction(OwnerId researcher, int collusion, boolean isLight) {
    double used = shares.allCores(researcher);
    double due =
        isLight || !shares.isCounted(researcher)
            ? shares.level()
            : Math.min(shares.level(), ROOM_TO_GROW * used);
    double cores = shares.sharesOf(researcher) * Math.max(due, used / noise());
    // Every peer has a core. A light job spreads over the idle ones before any census tells.
    double gridCores = Math.max(members.size(), shares.total());
    double idleCores = isLight ? gridCores - shares.total() : 0;
    return Math.max(
        SLACK * (cores + idleCores) / gridCores,
        (double) (collusion + SPARE_MEMBERS) / members.size());
  }

  Crew of(Job job) {
    return members.size() <= Lifelines.SMALL_GRID
        ? Crew.WHOLE_GRID
        : Crew.of(
            job.owner(),
            env.clock().wallMs(),
            fraction(job.owner(), job.collusion(), CoreRequests.isLight(job.submission())));
  }
}
