package quarry.sim.scenarios;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import quarry.core.identity.OwnerId;
import quarry.core.identity.Trust;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;

/**
 * More than f members share their keys. One of them is the first keeper of every job, and so holds
 * its root: every job is theirs to spoil. That is past the promise, so a spoilt job is a figure
 * here and no violation.
 */
public final class Plotters {
  /** How a plot goes about it. */
  public enum Tactic {
    /** It signs what it likes, as whichever accomplices suit, and moves that as the job's end. */
    FORGING,
    /** It lodges its lies, again and again, and lets only an accomplice check them. */
    ABANDONING;

    private Set<Lie> lies() {
      return this == FORGING
          ? Set.of(Lie.FORGED_DRAWS, Lie.FALSE_KEEPER)
          : Set.of(Lie.ABANDONED_DRAWS);
    }
  }

  /**
   * What one plot came to.
   *
   * @param shunned how many plotters ended up shunned in all jobs
   */
  public record Result(int jobs, int spoilt, int unended, long shunned, long honestShunned) {}

  private static final int USUAL_PEERS = 1000;
  private static final List<Double> SHARES = List.of(0.005, 0.01, Hazards.LIAR_SHARE);
  private static final int JOBS_OF_SMALLEST_PLOT = 500;
  private static final int JOBS = 50;
  private static final int RESEARCHERS = 10;
  private static final JobSpec JOB = JobSpec.of(Shape.BINARY, 32, 100);
  private static final long JOB_EVERY_MS = 500;
  private static final long LIMIT_MS = 600_000;

  /** Long enough for notaries to run what was abandoned, and for the proofs to spread. */
  private static final long AFTERMATH_MS = 50_000;

  private Plotters() {}

  public static Report run(Settings settings) {
    int peers = settings.peersOr(USUAL_PEERS);
    int least = settings.collusion() + 1;
    Set<Integer> sizes = new TreeSet<>(Set.of(least));
    SHARES.forEach(share -> sizes.add(Math.max(least, (int) (share * peers))));
    Report report = new Report("plotters", peers, settings.seed());
    for (Tactic tactic : Tactic.values()) {
      Map<String, Object> bySize = new LinkedHashMap<>();
      for (int size : sizes) {
        Result result = play(settings, tactic, size, size == least ? JOBS_OF_SMALLEST_PLOT : JOBS);
        bySize.put(
            size + " plotters",
            "%d of %d jobs spoilt, %d unended; %d plotters shunned"
                .formatted(result.spoilt(), result.jobs(), result.unended(), result.shunned()));
        report.add("spoilt", result.spoilt()).add("honest_peers_shunned", result.honestShunned());
      }
      report.put(tactic.name().toLowerCase(Locale.ROOT), bySize);
    }
    return report.note("The aim is that f + 1 plotters spoil at most 1 job in 500.");
  }

  public static Result play(Settings settings, Tactic tactic, int size, int jobs) {
    Grid grid =
        Grid.fast(settings.seed(), Fleet.uniform(settings.peersOr(USUAL_PEERS)), i -> i == 0);
    List<Host> plot = grid.hosts().subList(0, size);
    Cast.bloc(plot, tactic.lies(), 0);
    grid.start();
    List<Researcher> researchers =
        Stream.generate(() -> grid.newResearcher(0)).limit(RESEARCHERS).toList();
    for (int job = 0; job < jobs; job++) {
      researchers.get(job % RESEARCHERS).submit(JOB.withSalt(job), settings.collusion());
      grid.world().runFor(JOB_EVERY_MS);
    }
    grid.finish(LIMIT_MS);
    grid.world().runFor(AFTERMATH_MS);

    List<Order> ended = grid.orders().stream().filter(Order::isClosed).toList();
    Trust judge = grid.hosts().getLast().machine().env().trust();
    return new Result(
        jobs,
        (int)
            ended.stream()
                .filter(it -> !it.answer().outcome().equals(it.chain().outcome()))
                .count(),
        jobs - ended.size(),
        owners(plot.stream()).filter(judge::isShunned).count(),
        owners(grid.hosts().stream().filter(Host::isHonest)).filter(judge::isCaught).count());
  }

  private static Stream<OwnerId> owners(Stream<Host> hosts) {
    return hosts.map(host -> host.machine().identity().owner());
  }
}
