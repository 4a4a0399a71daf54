package quarry.lab.script;

import java.util.List;
import quarry.lab.script.Fault.Kind;

/** Large parts of the grid go away and come back, or far more work comes than it can do. */
final class Strain {
  private static final int RESEARCHERS = 20;
  private static final int JOBS_PER_S = 10;
  private static final int LEAF_MS = 100;

  private Strain() {}

  /** One campus is cut off, and later half of them. Each campus submits during each cut. */
  static void partition(Author author) {
    Setup setup = author.setup;
    long sixthMs = setup.durationMs() / 6;
    Campus.orders(author, 0.7);
    long atMs = sixthMs / 2;
    for (int cutOff : List.of(1, setup.campuses() / 2)) {
      author.script.faults().add(new Fault(atMs, Kind.CUT, cutOff, 2 * sixthMs));
      for (int researcher = 0; researcher < setup.campuses(); researcher++) {
        author.order(atMs + sixthMs / 20, researcher, setup.treeThatFills(sixthMs / 20));
        author.order(atMs + sixthMs, researcher, setup.treeThatFills(sixthMs / 20));
      }
      atMs += 3 * sixthMs;
    }
    author.strike(5 * sixthMs / 2, Kind.OLD_DISK, sixthMs / 2);
    author.strike(3 * sixthMs, Kind.EMPTY_DISK, 1000);
  }

  /** Jobs are under way when the sleep begins, and new ones keep the others two-thirds busy. */
  static void sleepers(Author author) {
    Setup setup = author.setup;
    long sleepAtMs = 10_000;
    for (int i = 0; i < 8; i++) {
      author.order(0, i, setup.treeThatFills(sleepAtMs / 2));
    }
    long gapMs = Math.max(sleepAtMs, setup.durationMs() / 20);
    for (long atMs = gapMs; atMs < sleepAtMs + setup.durationMs(); atMs += gapMs) {
      author.order(atMs, author.random.nextInt(8), setup.treeThatFills(gapMs * 2 / 5));
    }
    for (int i = 0; i < setup.peers() * 2 / 5; i++) {
      author.strike(sleepAtMs, Kind.PAUSE, setup.durationMs());
    }
  }

  /** Three jobs in four are one researcher's, who so runs into the keepers' limits. */
  static void overload(Author author) {
    Setup setup = author.setup;
    int leaves = Math.toIntExact(Math.ceilDiv(3 * setup.capacityMs(1000 / JOBS_PER_S), LEAF_MS));
    double atMs = 0;
    for (long i = 0; i < setup.durationMs() * JOBS_PER_S / 1000; i++) {
      int researcher = author.random.nextInt(4) > 0 ? 0 : author.random.nextInt(RESEARCHERS);
      author.order(Math.round(atMs), researcher, Recipe.tree("binary", leaves, LEAF_MS));
      atMs -= StrictMath.log(1 - author.random.nextDouble()) * 1000 / JOBS_PER_S;
    }
  }
}
