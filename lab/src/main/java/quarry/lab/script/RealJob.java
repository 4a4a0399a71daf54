package quarry.lab.script;

import java.util.Random;

/**
 * The kinds of job that researchers write. Each is a source among the lab's examples, with its
 * sequential program in a method {@code plain}. The costs here only size the jobs.
 */
enum RealJob {
  CUBATURE(20_000),
  /** Cells of 1 ms. */
  FINE_FUNNEL(90_000),
  /** Cells of up to 75 ms. */
  COARSE_FUNNEL(90_000),
  GAME(90_000),
  ROUNDS(90_000),
  HEAVY_TAIL(90_000),
  LARGE_CAPTURE(30_000),
  WAVEFRONT(15_000),
  BIG_NUMBERS(4_000),
  MERGE_SORT(50);

  /** Every job is run with no grid first, and some kinds are mostly sequential when large. */
  final long mostMs;

  RealJob(long mostMs) {
    this.mostMs = mostMs;
  }

  /** A fresh job of about that much sequential CPU time, or of the kind's most. */
  Recipe of(long wantedMs, Random random) {
    long ms = Math.clamp(wantedMs, 20, mostMs);
    long seed = random.nextInt(1_000_000_000);
    return switch (this) {
      case CUBATURE -> Recipe.of(ms, "Cubature", (float) (8.1e-3 / ms / ms), 16, seed);
      case FINE_FUNNEL -> funnel(ms, 1, seed);
      case COARSE_FUNNEL -> funnel(ms, Math.clamp(ms / 1000, 2, 75), seed);
      case GAME -> game(ms, seed);
      case ROUNDS -> rounds(ms, seed);
      case HEAVY_TAIL -> heavyTail(ms, seed);
      case LARGE_CAPTURE -> Recipe.of(ms, "Bootstrap", 250_000, Math.max(1, ms / 19), 20, seed);
      case WAVEFRONT -> wavefront(ms, seed);
      case BIG_NUMBERS -> {
        int terms = (int) (400_000 * StrictMath.pow(ms / 4600.0, 1 / 1.4));
        yield Recipe.of(ms, "Euler", terms + seed % 1000, 2 + seed / 1000 % 1000);
      }
      case MERGE_SORT -> Recipe.of(ms, "MergeSort", 60_000 * ms, seed);
    };
  }

  private static Recipe funnel(long ms, int cellMs, long seed) {
    return Recipe.of(ms, "Funnel", 30, ms / cellMs / 2, 55_000 * cellMs, seed);
  }

  /** A position of 20 moves takes 40 ms, and each further move doubles that. */
  private static Recipe game(long ms, long seed) {
    int moves = 20 + Math.getExponent(ms / 3.0 / 40);
    long openings = Math.round(ms / Math.scalb(40.0, moves - 20));
    return Recipe.of(ms, "Duel", openings, moves, 19, seed);
  }

  private static Recipe rounds(long ms, long seed) {
    int rounds = 8;
    long width = Math.clamp(ms / rounds / 10, 2, 512);
    return Recipe.of(ms, "Tune", rounds, width, 125_000 * ms / rounds / width, seed);
  }

  /** The mean of a Pareto length that is cut off at {@code most} times the least. */
  private static Recipe heavyTail(long ms, long seed) {
    long count = Math.clamp(ms / 9, 2, 10_000);
    long most = Math.clamp(count / 8, 2, 1000);
    double mean = 6 - 5 * StrictMath.pow((double) most, -0.2);
    long leastEvents = Math.round(175_000 * ms / mean / count);
    return Recipe.of(ms, "Outbreaks", count, leastEvents, most * leastEvents, seed);
  }

  private static Recipe wavefront(long ms, long seed) {
    long length = Math.round(Math.sqrt(690_000.0 * ms));
    long tiles = Math.clamp(length / 3000, 2, 40);
    return Recipe.of(ms, "Align", tiles, length / tiles, seed);
  }
}
