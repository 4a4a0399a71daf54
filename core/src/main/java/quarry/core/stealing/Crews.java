package quarry.core.stealing;

import java.util.List;
import quarry.core.cache.Lru;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.model.Hash;

/** Sizes each job's {@link Crew} by its researcher's share of the grid. See journal/crews.md. */
final class Crews {
  /** A crew has this many times the members that its share would keep busy. */
  private static final double SLACK = 2;

  /** A crew has so many members besides the f that one batch needs. */
  private static final int SPARE_MEMBERS = 5;

  /** Use that is within this ratio of the level is noise, and does not enlarge a crew. */
  private static final double NOISE = 1.5;

  private static final double WIDENING = 1.25;
  private static final int MAX_WIDENINGS = 8;
  private static final int MAX_JOBS = 16;
  private static final long KEPT_MS = 1_000;

  /** The files of a job are taken to be here for so long after its last step. */
  private static final long LOADED_MS = 600_000;

  private record Sized(Crew crew, long atMs) {}

  private final Env env;
  private final Members members;
  private final Shares shares;
  private final Lru<Hash, Sized> byJob = new Lru<>(MAX_JOBS);

  /** When each job last ran here, by the first eight bytes of its ID. */
  private final Lru<Long, Long> usedMs = new Lru<>(MAX_JOBS);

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

  /** The jobs that this peer can take without fetching; none if any job is as good. */
  List<Long> preferredJobs() {
    usedMs.values().removeIf(atMs -> atMs <= env.clock().nowMs() - LOADED_MS);
    return divideTheGrid() ? usedMs.keySet().stream().sorted().toList() : List.of();
  }

  Crew of(Job job) {
    Sized sized = byJob.get(job.id());
    if (sized == null || sized.atMs() <= env.clock().nowMs() - KEPT_MS) {
      sized = new Sized(size(job), env.clock().nowMs());
      byJob.put(job.id(), sized);
    }
    return sized.crew();
  }

  private Crew size(Job job) {
    int peers = members.size();
    if (peers <= Lifelines.SMALL_GRID) {
      return Crew.WHOLE_GRID;
    }
    double cores = Math.max(shares.level(), shares.allCores(job.owner()) / NOISE);
    // Every peer has a core. A light job spreads over the idle ones before any census tells.
    double gridCores = Math.max(peers, shares.total());
    double idleCores = Calls.isLight(job.submission()) ? gridCores - shares.total() : 0;
    int least = job.collusion() + SPARE_MEMBERS;
    double fraction = Math.max(SLACK * (cores + idleCores) / gridCores, (double) least / peers);
    Crew crew = Crew.of(job.owner(), env.clock().wallMs(), fraction);
    for (int i = 0; i < MAX_WIDENINGS && !crew.isWholeGrid() && !has(crew, job, least); i++) {
      crew = crew.times(WIDENING);
    }
    return crew;
  }

  private boolean has(Crew crew, Job job, int count) {
    int others = count - (crew.contains(env.self().owner()) ? 1 : 0);
    return crew.sample(members, env.random(), job.runtime(), others, _ -> true).size() == others;
  }
}
