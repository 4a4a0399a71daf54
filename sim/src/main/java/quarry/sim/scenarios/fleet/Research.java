package quarry.sim.scenarios.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.scenarios.fleet.FleetOptions.Ingredient;
import quarry.sim.world.Mix;

/**
 * The jobs of the fleet. Each researcher keeps one open, and others keep sending small ones.
 *
 * @param shareCores what one researcher's first runs get in a grid that is full and fair
 */
public record Research(
    long seed, Demand demand, FleetOptions options, int researchers, double shareCores) {
  /** At its fair share the largest job takes this long, and that of rank r takes 1/r of it. */
  private static final double LARGEST_MS = 3_600_000;

  private static final int RANKS = 100;

  /** A job that would outlast the load is shortened to end about so long after it. */
  private static final long OVERHANG_MS = 60_000;

  private static final long FIRST_JOBS_WITHIN_MS = 10_000;
  private static final int MIN_LEAF_MS = 50;
  private static final int MAX_SHORTEST_LEAF_MS = 5000;
  private static final int MAX_LEAF_MS = 30_000;
  private static final long MIN_CODE_BYTES = 50_000;
  private static final long MIN_INPUT_BYTES = 50_000_000;
  private static final long MAX_INPUT_BYTES = 1_000_000_000;
  private static final int ONE_IN = 5;
  private static final long ROUND_MS = 60_000;
  private static final int MAX_ROUNDS = 40;
  private static final int SMALL_RESEARCHERS = 20;
  private static final long SMALL_EVERY_MS = 3000;
  private static final int SMALL_LEAVES = 16;
  private static final int SMALL_LEAF_MS = 250;

  /** The CPU time of a small job. */
  static final long SMALL_MS = (long) SMALL_LEAVES * SMALL_LEAF_MS;

  /** No search is among them, since how much of one runs is luck. */
  private static final List<Shape> SHAPES = List.of(Shape.BINARY, Shape.SKEWED, Shape.WIDE);

  /** A job with the sizes of its files. */
  public record Job(JobSpec spec, JobFiles files) {}

  /** One of the small jobs, which have researchers of their own. */
  public record SmallJob(long atMs, int researcher, Job job) {}

  static Research of(
      List<Seat> seats, long seed, int collusion, Demand demand, FleetOptions options) {
    double cores = 0;
    for (Seat seat : seats) {
      double awake = seat.role() == Role.LAPTOP ? Absence.awakeShare(options) : 1;
      cores += seat.cores() * seat.speed() * awake;
    }
    int researchers = demand.researchers(seats.size());
    return new Research(seed, demand, options, researchers, cores / researchers / (collusion + 1));
  }

  public long firstJobAtMs(int researcher) {
    return FIRST_JOBS_WITHIN_MS * researcher / researchers;
  }

  /** The job that a researcher submits after so many others have ended, at that time. */
  public Job job(int researcher, int earlier, long atMs) {
    RandomGenerator random = new SplittableRandom(Mix.of(Mix.of(seed, researcher), earlier));
    double wholeMs = earlier == 0 ? restOfAnOpenJobMs(random) : LARGEST_MS / zipfRank(random);
    double lastsMs = Math.min(wholeMs, (double) (options.lengthMs() - atMs + OVERHANG_MS));
    int turn = researcher + earlier;
    Shape shape = SHAPES.get(random.nextInt(SHAPES.size()));
    boolean inRounds = (turn + turn / ONE_IN) % ONE_IN == 1 && options.has(Ingredient.ROUNDS);
    int leafMs = (int) between(MIN_LEAF_MS, MAX_SHORTEST_LEAF_MS, random);
    double meanLeafMs =
        JobSpec.of(shape, 1, leafMs).withTailUpToMs(MAX_LEAF_MS).meanLeafUs() / 1000;
    int leaves = (int) Math.max(1, shareCores * lastsMs / meanLeafMs);
    JobSpec spec =
        inRounds
            ? JobSpec.of(Shape.WIDE_ROUNDS, leaves, leafMs)
                .withDepth(Math.clamp(Math.round(lastsMs / ROUND_MS), 2, MAX_ROUNDS))
            : JobSpec.of(shape, leaves, leafMs);
    long codeBytes = codeBytes(earlier * researchers + researcher, random);
    long inputBytes = between(MIN_INPUT_BYTES, MAX_INPUT_BYTES, random);
    return new Job(
        spec.withTailUpToMs(MAX_LEAF_MS).withSalt(random.nextLong()),
        new JobFiles(
            options.has(Ingredient.CODE) ? codeBytes : MIN_CODE_BYTES,
            turn % ONE_IN == 0 && options.has(Ingredient.INPUTS) ? inputBytes : 0));
  }

  /** How many researchers send the small jobs. */
  public int smallResearchers() {
    return (int) Math.ceil(SMALL_RESEARCHERS * demand.smallJobScale(researchers));
  }

  /** They are all of one size, so that their times can be compared. */
  public List<SmallJob> smallJobs() {
    List<SmallJob> jobs = new ArrayList<>();
    long everyMs = Math.round(SMALL_EVERY_MS / demand.smallJobScale(researchers));
    for (long atMs = SMALL_EVERY_MS; atMs < options.lengthMs(); atMs += everyMs) {
      JobSpec spec = JobSpec.of(Shape.BINARY, SMALL_LEAVES, SMALL_LEAF_MS).withSalt(seed + atMs);
      Job job = new Job(spec, new JobFiles(MIN_CODE_BYTES, 0));
      jobs.add(new SmallJob(atMs, jobs.size() % smallResearchers(), job));
    }
    return jobs;
  }

  private long codeBytes(int job, RandomGenerator random) {
    long drawn =
        random.nextBoolean()
            ? between(MIN_CODE_BYTES, demand.medianCodeBytes, random)
            : between(demand.medianCodeBytes, demand.maxCodeBytes, random);
    return demand.hasLargestCode(job) ? Demand.LARGEST_CODE_BYTES : drawn;
  }

  /** A job that is found open is likely to be a long one, and some of it is done already. */
  private static double restOfAnOpenJobMs(RandomGenerator random) {
    int rank = zipfRank(random);
    while (random.nextInt(rank) > 0) {
      rank = zipfRank(random);
    }
    return LARGEST_MS / rank * (1 - random.nextDouble());
  }

  /** With a chance of about one over the rank. */
  private static int zipfRank(RandomGenerator random) {
    return (int) between(1, RANKS + 1, random);
  }

  /** Evenly on a log scale. */
  private static long between(long least, long most, RandomGenerator random) {
    return (long) ((double) least * StrictMath.pow((double) most / least, random.nextDouble()));
  }
}
