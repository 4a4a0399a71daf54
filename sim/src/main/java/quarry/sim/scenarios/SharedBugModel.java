package quarry.sim.scenarios;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The chance that a shared bug spoils a job at f = 1, by Monte Carlo, for sizes that the simulator
 * cannot run. It follows only the votes of faulty machines on faulty tasks. Time is counted in task
 * lengths, so the chance does not depend on how long a task is.
 *
 * @param faultyPeers how many of the {@code peers} have the bug
 * @param crew how many peers ever vote in the job, and so have its data
 * @param rounds how many task lengths the job goes on for, from its first faulty task
 * @param faultyTasks how many tasks show the bug. They are spread evenly over the rounds
 * @param absent the share of the crew who never try a specimen: they are asleep, gone, too slow or
 *     rid of the data by then
 */
public record SharedBugModel(
    int peers, int faultyPeers, int crew, int rounds, long faultyTasks, double absent) {
  /** A check and a panel lie between a false vote and its conviction. */
  private static final int CONVICTION_ROUNDS = 2;

  /** A peer waits for a core and runs the specimen, and then its panel does. */
  private static final int SPECIMEN_ROUNDS = 3;

  /** What is done about a conviction, besides redoing what rests on convicts alone. */
  public enum Design {
    NO_SPECIMENS,
    /** The crew runs the item, and those who fail are convicted, if the job lasts that long. */
    SPECIMENS,
    /** The job's end waits for that. */
    SPECIMENS_AND_QUARANTINE,
    /** As built: one more machine that fails voids all that screened hosts have not signed. */
    SCREENING
  }

  public double chanceOfAWrongJob(Design design, int jobs) {
    SplittableRandom random = new SplittableRandom(1);
    int wrong = 0;
    for (int job = 0; job < jobs; job++) {
      wrong += isWrong(design, random) ? 1 : 0;
    }
    return (double) wrong / jobs;
  }

  /**
   * The chance that one dispute fails its job as unrepeatable. The honest side needs a {@code
   * panel}, and one more for each further dissenter, before the dissenters number {@code split}.
   */
  public static double chanceOfASplit(double share, int panel, int split) {
    return chanceOfASplit(share, panel - 1, split - 1, new HashMap<>());
  }

  private static double chanceOfASplit(
      double share, int honestNeeded, int faultyNeeded, Map<List<Integer>, Double> known) {
    if (honestNeeded == 0 || faultyNeeded == 0) {
      return faultyNeeded == 0 ? 1 : 0;
    }
    Double chance = known.get(List.of(honestNeeded, faultyNeeded));
    if (chance == null) {
      chance =
          share * chanceOfASplit(share, honestNeeded + 1, faultyNeeded - 1, known)
              + (1 - share) * chanceOfASplit(share, honestNeeded - 1, faultyNeeded, known);
      known.put(List.of(honestNeeded, faultyNeeded), chance);
    }
    return chance;
  }

  private boolean isWrong(Design design, SplittableRandom random) {
    int faulty = faultyInCrew(random);
    if (faulty < 2) {
      return false;
    }
    double bothFaulty = (double) faulty * (faulty - 1) / crew / (crew - 1);
    double anyFaulty = bothFaulty + 2.0 * faulty * (crew - faulty) / crew / (crew - 1);
    // The machines are alike, so the first so many may as well be the ones that answer.
    int present = successes(faulty, 1 - absent, random);
    double[] shunnedAt = new double[faulty];
    Arrays.fill(shunnedAt, Double.POSITIVE_INFINITY);
    double firstShunnedAt = Double.POSITIVE_INFINITY;
    int caught = 0;
    List<Integer> falseVoters = new ArrayList<>();
    for (long task = skip(anyFaulty, random);
        task < faultyTasks && caught < faulty;
        task += 1 + skip(anyFaulty, random)) {
      double now = (double) rounds * task / faultyTasks;
      int voter = random.nextInt(faulty);
      int other = (voter + 1 + random.nextInt(faulty - 1)) % faulty;
      if (shunnedAt[voter] <= now) {
        continue;
      }
      if (random.nextDouble(anyFaulty) < bothFaulty && shunnedAt[other] > now) {
        falseVoters.addAll(List.of(voter, other));
      } else if (design == Design.SCREENING && present > (voter < present ? 1 : 0)) {
        return false;
      } else if (Double.isInfinite(shunnedAt[voter])) {
        caught++;
        shunnedAt[voter] = now + CONVICTION_ROUNDS;
        firstShunnedAt = Math.min(firstShunnedAt, shunnedAt[voter]);
      }
    }
    boolean specimenCounts =
        switch (design) {
          case NO_SPECIMENS -> false;
          case SPECIMENS -> firstShunnedAt + SPECIMEN_ROUNDS <= rounds + CONVICTION_ROUNDS;
          case SPECIMENS_AND_QUARANTINE, SCREENING -> caught > 0;
        };
    return falseVoters.stream()
        .anyMatch(it -> Double.isInfinite(shunnedAt[it]) && !(specimenCounts && it < present));
  }

  /** Drawn without putting back, by placing each faulty peer in or out of the crew. */
  private int faultyInCrew(SplittableRandom random) {
    int few = Math.min(crew, faultyPeers);
    int many = Math.max(crew, faultyPeers);
    int both = many == peers ? few : 0;
    for (int i = 0; i < few && many < peers; i++) {
      both += random.nextInt(peers - i) < many - both ? 1 : 0;
    }
    return both;
  }

  private static int successes(int tries, double chance, SplittableRandom random) {
    int count = 0;
    for (int i = 0; i < tries; i++) {
      count += random.nextDouble() < chance ? 1 : 0;
    }
    return count;
  }

  /** How many tries fail before one succeeds. */
  private static long skip(double chance, SplittableRandom random) {
    return (long) (Math.log(1 - random.nextDouble()) / Math.log1p(-chance));
  }
}
