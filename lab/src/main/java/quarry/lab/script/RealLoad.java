package quarry.lab.script;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Scenarios made of {@link RealJob}s. A larger fleet has more departments, each with its own
 * researchers and jobs, so no job and no machine's preparation grows with the fleet.
 */
final class RealLoad {
  private static final int DEPARTMENT_CORES = 16;
  private static final int RESEARCHERS = 8;
  private static final int ZIPF_JOBS = 30;

  /** Zipf's law from this rank on: without the first few, no one job decides a run. */
  private static final int FIRST_RANK = 3;

  private static final int SMALL_JOBS = 20;
  private static final long SMALL_MS = 600;
  private static final long LONGEST_ROUND_MS = 90_000;
  private static final double STEADY_LOAD = 0.7;

  private static final double SEARCH_SHARE = 0.2;

  /** These can use a whole fleet, and so are its largest jobs. */
  private static final List<RealJob> LARGE_KINDS =
      List.of(
          RealJob.FINE_FUNNEL,
          RealJob.COARSE_FUNNEL,
          RealJob.GAME,
          RealJob.ROUNDS,
          RealJob.HEAVY_TAIL);

  private RealLoad() {}

  static void real(Author author) {
    calm(author);
    Campus.hazards(author);
  }

  static void withSearches(Author author) {
    orders(author, 1 - SEARCH_SHARE, 1 / 3.0);
    Searching.orders(author, SEARCH_SHARE);
    Campus.hazards(author);
  }

  /** Each round's jobs arrive in its first third, so the fleet has more than it can do. */
  static void calm(Author author) {
    orders(author, 1, 1 / 3.0);
  }

  static void steady(Author author) {
    orders(author, STEADY_LOAD, 1);
  }

  static void deaths(Author author) {
    steady(author);
    long peakMs = peakMs(author);
    for (int i = 0; i < 2; i++) {
      author.strike(peakMs, Fault.Kind.CRASH, author.setup.durationMs());
    }
  }

  static void alone(Author author) {
    long eachMs = author.setup.capacityMs(author.setup.durationMs()) / RealJob.values().length;
    for (RealJob kind : RealJob.values()) {
      author.order(Script.Order.IN_TURN, 0, kind.of(eachMs, author.random));
    }
  }

  private static void orders(Author author, double load, double arrivalShare) {
    Setup setup = author.setup;
    int departments = Math.max(1, setup.peers() * setup.slots() / DEPARTMENT_CORES);
    int rounds = (int) Math.ceilDiv(setup.durationMs(), LONGEST_ROUND_MS);
    long roundMs = setup.durationMs() / rounds;
    long workMs = Math.round(load * setup.capacityMs(roundMs) / departments);
    for (int round = 0; round < rounds; round++) {
      for (int department = 0; department < departments; department++) {
        List<Recipe> jobs = jobs(author, workMs);
        // A full fleet starts with a large job, and so has work from the first moment.
        Collections.shuffle(jobs.subList(load == 1 ? 1 : 0, jobs.size()), author.random);
        IntToLongFunction afterMs =
            i ->
                Math.round((i + author.random.nextDouble()) * arrivalShare * roundMs / jobs.size());
        for (int i = 0; i < jobs.size(); i++) {
          int researcher = department + departments * author.zipf(RESEARCHERS);
          author.order(round * roundMs + afterMs.applyAsLong(i), researcher, jobs.get(i));
        }
      }
    }
  }

  /** The largest first. It is drawn last, to make up for the kinds that come only small. */
  private static List<Recipe> jobs(Author author, long workMs) {
    List<RealJob> kinds = shuffled(author, List.of(RealJob.values()));
    List<RealJob> largeKinds = shuffled(author, LARGE_KINDS);
    List<Recipe> jobs = new ArrayList<>();
    long leftMs = workMs;
    for (int rank = ZIPF_JOBS + SMALL_JOBS - 1; rank >= 0; rank--) {
      double weights = Author.harmonic(FIRST_RANK + rank) - Author.harmonic(FIRST_RANK - 1);
      long sizeMs = Math.round(leftMs / weights / (FIRST_RANK + rank));
      RealJob kind =
          rank < largeKinds.size() ? largeKinds.get(rank) : kinds.get(rank % kinds.size());
      Recipe job = kind.of(rank < ZIPF_JOBS ? sizeMs : Math.min(sizeMs, SMALL_MS), author.random);
      leftMs -= job.nominalMs();
      jobs.addFirst(job);
    }
    return jobs;
  }

  private static List<RealJob> shuffled(Author author, List<RealJob> kinds) {
    List<RealJob> shuffled = new ArrayList<>(kinds);
    Collections.shuffle(shuffled, author.random);
    return shuffled;
  }

  /** A second after the arrival that leaves the most work outstanding. */
  private static long peakMs(Author author) {
    long backlogMs = 0;
    long mostMs = 0;
    long lastMs = 0;
    long peakMs = 0;
    for (Script.Order order :
        author.script.orders().stream()
            .sorted(Comparator.comparingLong(Script.Order::atMs))
            .toList()) {
      backlogMs = Math.max(0, backlogMs - author.setup.capacityMs(order.atMs() - lastMs));
      backlogMs += order.recipe().nominalMs();
      lastMs = order.atMs();
      if (backlogMs > mostMs) {
        mostMs = backlogMs;
        peakMs = lastMs;
      }
    }
    return peakMs + 1000;
  }
}
