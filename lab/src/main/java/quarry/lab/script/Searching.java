package quarry.lab.script;

import java.util.List;

/** Searches of each kind, with the faults and liars of campus. */
final class Searching {
  private static final int RESEARCHERS = 4;

  private static final List<Recipe> JOBS =
      List.of(
          Recipe.of(8_000, "Tsp", 34, 2),
          Recipe.of(7_000, "Score", 6, 6, 3),
          Recipe.of(2_000, "Perft", 13),
          Recipe.of(500, "Tsp", 28, 1),
          Recipe.of(1_000, "Score", 6, 5, "-"),
          Recipe.of(500, "Perft", 11));

  private Searching() {}

  /** Peers have tables of their own, and so need about twice the work of one thread. */
  static void write(Author author) {
    long capacityMs = author.setup.capacityMs(author.setup.durationMs()) / 2;
    long orderedMs = 0;
    for (int i = 0; orderedMs < capacityMs; i++) {
      Recipe job = JOBS.get(i % JOBS.size());
      author.order(author.setup.durationMs() * orderedMs / capacityMs / 2, i % RESEARCHERS, job);
      orderedMs += job.nominalMs();
    }
    author.note("Searches are timed as `quarry run` runs them, and not as plain Java.");
    Campus.hazards(author);
  }
}
