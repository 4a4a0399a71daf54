package quarry.lab.script;

import java.util.List;
import java.util.stream.Stream;
import quarry.sim.liars.Lie;
import quarry.sim.scenarios.Hazards;

/** Campus's jobs, among liars who act alone, agree by accident, or plot. */
final class Liars {
  private static final double LOAD = 0.6;

  private Liars() {}

  static void scattered(Author author) {
    Campus.orders(author, LOAD);
    int peers = author.setup.peers();
    // A small fleet must keep enough honest owners for its committees.
    int liars =
        author.cast(
            Hazards.LIAR_SHARE,
            Math.clamp(peers - 11, 1, 5),
            Conduct.telling(Stream.of(Lie.values())));
    author.cast(0.025, 1, List.of(Conduct.HOARDER));
    author.cast(0.025, 1, List.of(Conduct.STRAGGLER));
    author.note("liars: %d of %d peers, beside hoarders and stragglers.".formatted(liars, peers));
  }

  static void bloc(Author author) {
    plot(author, author.setup.collusion());
  }

  static void largerBloc(Author author) {
    plot(author, author.setup.collusion() + 1);
  }

  /** The seed picks the tactic. */
  static void plotters(Author author) {
    Campus.orders(author, LOAD);
    Lie lie = author.setup.seed() % 2 == 0 ? Lie.FORGED_DRAWS : Lie.ABANDONED_DRAWS;
    author.cast(0, author.setup.collusion() + 1, List.of(Conduct.telling(lie)));
    author.note("plotters: past the promise, so a wrong job is a matter of odds.");
  }

  static void agreeing(Author author) {
    Campus.orders(author, LOAD);
    author.cast(Hazards.LIAR_SHARE, 2, List.of(Conduct.telling(Lie.ALWAYS_WRONG)));
  }

  private static void plot(Author author, int owners) {
    Campus.orders(author, LOAD);
    author.cast(0, owners, List.of(Conduct.telling(Lie.INVENTED_RESULTS)));
  }
}
