package quarry.lab.script;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import quarry.lab.script.Fault.Kind;
import quarry.sim.liars.Lie;
import quarry.sim.scenarios.Hazards;

/**
 * The headline scenario. A test pins {@link #baseline}, by which versions are compared: give any
 * new job or fault to {@link #campus} alone.
 */
final class Campus {
  private static final long LONGEST_ROUND_MS = 300_000;
  private static final int SHORTEST_TASK_MS = 50;
  private static final int LONGEST_TASK_MS = 30_000;
  private static final double PARETO_ALPHA = 1.2;
  private static final List<String> SHAPES = List.of("binary", "skewed", "wide");

  /** The examples other than Tree, each in the sizes that it comes in. */
  private static final List<List<Recipe>> EXAMPLES =
      List.of(
          List.of(Recipe.of(1100, "Queens", "15"), Recipe.of(7300, "Queens", "16")),
          List.of(Recipe.of(300, "Uts", "T1"), Recipe.of(7800, "Uts", "T1L")),
          List.of(Recipe.of(500, "Integrate", "400", "1e-6")),
          List.of(Recipe.of(2100, "ConnectFour", "5", "6")),
          List.of(Recipe.of(600, "Factor", "64", "48")),
          List.of(Recipe.of(150, "SubsetSum", "30")));

  private static final List<Conduct> LIARS =
      Conduct.telling(
          Stream.of(
              Lie.ALWAYS_WRONG,
              Lie.RARELY_WRONG,
              Lie.TURNCOAT,
              Lie.FALSE_SPAWNS,
              Lie.FALSE_FAILURES));

  /** Floods would be all that a run measured, and a false gateway is no hazard to work. */
  private static final Set<Lie> LEFT_TO_OTHER_SCENARIOS =
      Set.of(Lie.ENDLESS_CHECKS, Lie.LONG_BATCHES, Lie.NEEDLESS_LOANS, Lie.FALSE_GATEWAY);

  private Campus() {}

  static void baseline(Author author) {
    orders(author, 1);
    day(author, LIARS);
  }

  /** Load peaks when the last job has come. The two that die host the shallowest tasks. */
  static void deaths(Author author) {
    baseline(author);
    long durationMs = author.setup.durationMs();
    author.script.faults().add(new Fault(durationMs / 3, Kind.BEHEAD, 2, durationMs));
  }

  private static void day(Author author, List<Conduct> lies) {
    Setup setup = author.setup;
    int liars = author.cast(Hazards.LIAR_SHARE, 1, lies);
    author.note("liars: %d of %d peers; the usual share is 2%%.".formatted(liars, setup.peers()));
    author.cast(0.25, 1, List.of(Conduct.OLD_MACHINE));
    author.recur(Kind.REPLACE, Hazards.CHURN_PER_HOUR, 2, 1000);
    author.recur(Kind.PAUSE, 0.25, 2, Math.min(600_000, setup.durationMs() / 12));
    author.recur(Kind.ROAM, 0.25, 2, 0);
  }

  static void campus(Author author) {
    orders(author, 1);
    hazards(author);
  }

  static void hazards(Author author) {
    day(
        author,
        Conduct.telling(
            Stream.of(Lie.values()).filter(lie -> !LEFT_TO_OTHER_SCENARIOS.contains(lie))));
    long briefMs = Math.min(60_000, author.setup.durationMs() / 12);
    author.recur(Kind.CRASH, 0.05, 1, briefMs);
    author.recur(Kind.DELAY, 0.25, 1, briefMs);
    author.recur(Kind.OLD_DISK, 0.01, 1, briefMs);
  }

  /** Each round's jobs arrive in its first third, so the fleet has more than it can do. */
  static void orders(Author author, double load) {
    Setup setup = author.setup;
    int rounds = (int) Math.ceilDiv(setup.durationMs(), LONGEST_ROUND_MS);
    long roundMs = setup.durationMs() / rounds;
    int jobs = Math.clamp(2L * setup.peers(), 16, 200);
    int researchers = Math.clamp(setup.peers() / 2, 4, 200);
    int longestMs = Math.clamp(setup.durationMs() / 30, SHORTEST_TASK_MS, LONGEST_TASK_MS);
    int turn = 0;
    for (int round = 0; round < rounds; round++) {
      double leftMs = load * setup.capacityMs(roundMs);
      // The smallest first, so that the largest makes up for what the fixed sizes fall short by.
      for (int rank = jobs; rank >= 1; rank--) {
        long sizeMs = Math.round(leftMs / rank / Author.harmonic(rank));
        // Only trees come in every size, so the largest jobs are trees.
        Recipe recipe =
            rank <= jobs / 4 || rank % 4 == 0
                ? tree(author, sizeMs, longestMs)
                : example(turn++, sizeMs);
        leftMs = Math.max(0, leftMs - recipe.nominalMs());
        long afterMs = rank == 1 ? 0 : Math.round(author.random.nextDouble() * roundMs / 3);
        author.order(round * roundMs + afterMs, author.zipf(researchers), recipe);
      }
    }
    author.note(
        "Tasks last from %d ms to %d ms; in full, to 30 s.".formatted(SHORTEST_TASK_MS, longestMs));
  }

  private static Recipe example(int turn, long sizeMs) {
    return EXAMPLES.get(turn % EXAMPLES.size()).stream()
        .min(Comparator.comparingLong(recipe -> Math.abs(recipe.nominalMs() - sizeMs)))
        .orElseThrow();
  }

  private static Recipe tree(Author author, long sizeMs, int longestMs) {
    double tail = StrictMath.pow(1 - author.random.nextDouble(), -1 / PARETO_ALPHA);
    // One tree in eight has the longest tasks, which so few draws would seldom reach.
    int leafMs =
        author.random.nextInt(8) == 0
            ? longestMs
            : (int) Math.min(longestMs, SHORTEST_TASK_MS * tail);
    String shape = SHAPES.get(author.random.nextInt(SHAPES.size()));
    return Recipe.tree(shape, Math.clamp(sizeMs / leafMs, 1, 1_000_000), leafMs);
  }
}
