package quarry.core.stealing;

import java.util.List;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.RateLimit;
import quarry.core.members.Members;

/**
 * Keeps down how many jobs each peer fetches, where many researchers share a large grid. See
 * journal/hosts-check-each-other.md.
 */
final class JobFetches {
  /** The grid is divided if the typical researcher has less than this part of it. */
  private static final double LARGEST_SHARE = 0.35;

  /** Below this part of its share, a job is worth any stranger's fetch. */
  private static final double STARVED_BELOW = 0.7;

  private static final double STILL_CORES = 0.25;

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
   * A job that has its share may still need a stranger, for a task that all its hosts have tried.
   */
  private static final double LEAST_WANT = 0.05;

  private final Env env;
  private final Members members;
  private final Shares shares;
  private final WarmPeers warmPeers;

  /** When each job last ran here, by the first eight bytes of its ID. */
  private final Lru<Long, Long> usedMs = new Lru<>(MAX_JOBS);

  private final RateLimit fetchedBytes =
      new RateLimit(1.0 / FETCHED_BYTES_PER_MS, FREE_FETCH_DEBT_MS);

  JobFetches(Env env, Members members, Shares shares, WarmPeers warmPeers) {
    this.warmPeers = warmPeers;
    this.env = env;
    this.members = members;
    this.shares = shares;
  }

  /** Whether so many researchers share a large grid that a peer had best serve only a few. */
  boolean divideTheGrid() {
    return !Lifelines.isSmallGrid(members)
        && shares.level() < LARGEST_SHARE * shares.total()
        && shares.level() > 0;
  }

  void used(Job job) {
    usedMs.put(job.id().a(), env.clock().nowMs());
  }

  /** This peer has left other work for a loan of the job. */
  void yieldedTo(Job job) {
    if (!usedMs.containsKey(job.id().a()) && divideTheGrid()) {
      fetchedBytes.charge(env.clock().nowMs(), (double) codeBytes(job));
    }
  }

  /** Whether this peer leaves other work for a job of the researcher's that it has yet to fetch. */
  boolean mayFetchFor(OwnerId researcher) {
    return !divideTheGrid() || mayFetchForAnyone() || warmPeers.has(env.self().peer(), researcher);
  }

  boolean mayFetchForAnyone() {
    return fetchedBytes.hasRoom(env.clock().nowMs());
  }

  boolean standsStill(Demand demand) {
    return shares.gridCores(demand) < STILL_CORES;
  }

  /** Whether the job is far short of its share, and the hosts that are known cannot make it up. */
  boolean lacksHosts(Demand demand) {
    double coresEach = Math.max(1, shares.total() / members.size());
    double share = shares.sharesOf(demand.researcher()) * shares.level();
    return shares.gridCores(demand) < STARVED_BELOW * shares.level()
        && warmPeers.of(demand.researcher()).size() * coresEach < share;
  }

  /**
   * Says which job an idle peer had best fetch: the researcher's cores in percent of the level,
   * plus a term for the size of the code. It is 0 in a grid that is not divided.
   */
  int costOfJoining(Demand demand) {
    return divideTheGrid()
        ? (int)
            (100 * shares.gridCores(demand) / shares.level()
                + COST_PER_E_FOLD * StrictMath.log1p(codeBytes(demand.job()) / CHEAP_BYTES))
        : 0;
  }

  /**
   * Whether to have a peer fetch a job for a fairer share, or for a second run. Unless the job
   * lacks hosts, that is a matter of chance, so that the bytes fetched follow the researcher's want
   * and not the size of the code.
   */
  boolean isWorthFetching(Demand demand, PeerId thief, boolean isBackup) {
    Job job = demand.job();
    if (!divideTheGrid()
        || codeBytes(job) <= CHEAP_BYTES
        || warmPeers.has(thief, job.owner())

        // A keeper knows no hosts, and its second runs would each start a new set of them.
        || (isBackup ? standsStill(demand) : lacksHosts(demand))) {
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
}
