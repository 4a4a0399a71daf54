package quarry.lab.script;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import quarry.lab.script.Fault.Kind;
import quarry.sim.liars.Lie;

/** Writes a script, with every random choice drawn from the seed. */
final class Author {
  private static final double HOUR_MS = 3_600_000;

  final Setup setup;
  final Script script = Script.empty();

  /** This class's algorithm is specified, so a seed means the same on every JDK. */
  final Random random;

  private final List<Integer> unassigned;

  Author(Setup setup) {
    this.setup = setup;
    random = new Random(setup.seed());
    unassigned = new ArrayList<>(IntStream.range(0, setup.peers()).boxed().toList());
    Collections.shuffle(unassigned, random);
  }

  void order(long atMs, int researcher, Recipe recipe) {
    script.orders().add(new Script.Order(atMs, researcher, recipe));
  }

  void note(String text) {
    script.notes().add(text);
  }

  /** That share of the peers, and at least {@code least}, take the conducts in turn. */
  int cast(double share, int least, List<Conduct> conducts) {
    int count = Math.max(least, (int) Math.round(share * setup.peers()));
    int first = random.nextInt(conducts.size());
    for (int i = 0; i < count; i++) {
      Conduct conduct = conducts.get((first + i) % conducts.size());
      Lie chosen = conduct.lie() == null ? null : setup.lie();
      script
          .conducts()
          .put(unassigned.removeLast(), chosen == null ? conduct : Conduct.telling(chosen));
    }
    return count;
  }

  /** Spreads faults over the run, at that rate for each peer, raised until there are enough. */
  void recur(Kind kind, double perHour, int least, long forMs) {
    double due = perHour * setup.peers() * setup.durationMs() / HOUR_MS;
    int count = Math.max(least, (int) Math.round(due));
    for (int i = 0; i < count; i++) {
      double when = 0.1 + 0.7 * (i + 0.25 + 0.5 * random.nextDouble()) / count;
      strike(Math.round(when * setup.durationMs()), kind, forMs);
    }
    note(
        "%s faults: %d, which is %d times the usual %d%% of peers an hour."
            .formatted(kind, count, Math.round(count / due), Math.round(100 * perHour)));
  }

  /** Picks an honest peer that no other fault has at that time, so that no liar is let off. */
  void strike(long atMs, Kind kind, long forMs) {
    List<Integer> free = new ArrayList<>(IntStream.range(0, setup.peers()).boxed().toList());
    free.removeIf(peer -> !script.conductOf(peer).isHonest());
    script.faults().stream()
        .filter(other -> other.atMs() <= atMs + forMs && atMs <= other.atMs() + other.forMs())
        .forEach(other -> free.removeIf(peer -> peer == other.target()));
    if (!free.isEmpty()) {
      script.faults().add(new Fault(atMs, kind, free.get(random.nextInt(free.size())), forMs));
    }
  }

  /** A rank from 0, with a chance in inverse proportion to it. */
  int zipf(int count) {
    double left = random.nextDouble() * harmonic(count);
    for (int rank = 0; rank < count - 1; rank++) {
      left -= 1.0 / (rank + 1);
      if (left < 0) {
        return rank;
      }
    }
    return count - 1;
  }

  static double harmonic(int count) {
    double sum = 0;
    for (int rank = 1; rank <= count; rank++) {
      sum += 1.0 / rank;
    }
    return sum;
  }
}
