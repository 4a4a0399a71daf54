package quarry.lab.script;

import java.util.List;
import java.util.stream.Stream;
import quarry.sim.liars.Lie;

/** Searches of each kind. */
final class Searching {
  private static final int RESEARCHERS = 4;

  private static final List<Recipe> JOBS =
      List.of(
          Recipe.of(8_000, "Tsp", 34, 2),
          Recipe.of(5_000, "Score", 6, 6, 3),
          Recipe.of(5_000, "Lattice", 5, 10, 50_000_000, 1),
          Recipe.of(2_500, "Workshop", 14, 10, 2),
          Recipe.of(1_500, "Perft", 13),
          Recipe.of(2_000, "Reversi", 22, 2),
          Recipe.of(500, "Tsp", 28, 1),
          Recipe.of(500, "Score", 6, 5, "-"),
          Recipe.of(200, "Perft", 11));

  /** All of them also send false bounds and false advice. These falsify windows and tables. */
  private static final List<Conduct> LIARS =
      Conduct.telling(Stream.of(Lie.FALSE_SPAWNS, Lie.RARELY_WRONG, Lie.FALSE_TRUE));

  private Searching() {}

  /** Peers have tables of their own, and so need several times the work of one thread. */
  static void write(Author author) {
    orders(author, 1 / 3.0);
    author.cast(0, Math.clamp(author.setup.peers() / 6, 1, LIARS.size()), LIARS);
    Campus.hazards(author);
  }

  /** So much of the fleet's capacity as plain time, which arrives in the first third of the run. */
  static void orders(Author author, double load) {
    long durationMs = author.setup.durationMs();
    long workMs = Math.round(load * author.setup.capacityMs(durationMs));
    long orderedMs = 0;
    for (int i = 0; orderedMs < workMs; i++) {
      Recipe job = JOBS.get(i % JOBS.size());
      author.order(durationMs / 3 * orderedMs / workMs, i % RESEARCHERS, job);
      orderedMs += job.nominalMs();
    }
  }
}
