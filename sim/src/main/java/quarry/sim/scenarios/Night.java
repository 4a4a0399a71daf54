package quarry.sim.scenarios;

import static quarry.sim.scenarios.Hazards.ALWAYS_ON_PERCENT;
import static quarry.sim.scenarios.Hazards.EVENING_SHARE;
import static quarry.sim.scenarios.Hazards.LECTURE_CAMPUSES;
import static quarry.sim.scenarios.Hazards.LECTURE_SHARE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.history.Report;
import quarry.sim.jobs.Books;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.World;

/**
 * A full grid of laptops through a day, a break between lectures, an evening and a night. A few
 * machines stay on, and a few laptops only say that they do.
 */
public final class Night {
  private static final int USUAL_PEERS = 160;

  /** From these sizes on, the hours are shortened to keep the run within one. */
  private static final int MEDIUM_PEERS = 1000;

  private static final int LARGE_PEERS = 5000;

  /** Of every hundred machines. */
  private static final int PRETENDERS = 2;

  /** Only Linux warns a peer of a suspend. */
  private static final double WARNED_SHARE = 0.1;

  private static final long SAMPLE_MS = 5000;
  private static final long LONG_WAIT_MS = 60_000;
  private static final long DRAIN_LIMIT_MS = 3_600_000;
  private static final int MAX_JOBS = 200;

  /**
   * Filling more would take days to simulate. A larger grid shows what keepers do, and no goodput.
   */
  private static final double MAX_CORES = 2000;

  private static final List<Shape> SHAPES = List.of(Shape.BINARY, Shape.SKEWED, Shape.WIDE);

  /**
   * How long the grid takes to fill, and how long a calm stretch, a break and the evening last.
   *
   * @param largestJobS how long the largest job needs an equal share of the cores
   */
  record Hours(long fillMs, long calmMs, long lectureMs, long eveningMs, int largestJobS) {
    static final Hours FULL = new Hours(120_000, 300_000, 60_000, 3_600_000, 600);
    static final Hours MEDIUM = new Hours(120_000, 90_000, 60_000, 600_000, 600);
    static final Hours SHORT = new Hours(40_000, 20_000, 60_000, 120_000, 120);
  }

  private final Hours hours;
  private final Grid grid;
  private final World world;
  private final Faults faults;
  private final RandomGenerator random;
  private final int collusion;
  private final int openJobs;
  private final Set<PeerId> pretenders = new HashSet<>();
  private final Map<Order, Long> waitedMs = new HashMap<>();
  private final Set<Hash> captured = new HashSet<>();
  private final Map<String, Double> figures = new LinkedHashMap<>();
  private boolean loading = true;

  private Night(Settings settings, boolean attested, Hours hours) {
    this.hours = hours;
    int peers = settings.peersOr(USUAL_PEERS);
    // A laptop gives a quarter of its cores.
    Fleet usual = Fleet.volunteers(peers);
    Fleet fleet = new Fleet(peers, usual.campuses(), 1, 2, usual.speedSpread());
    // Machines are dealt to the campuses in turn, so the first ones are spread evenly.
    IntPredicate staysOn = index -> index < peers * ALWAYS_ON_PERCENT / 100;
    grid = Grid.fast(settings.seed(), fleet, attested ? staysOn : _ -> false);
    world = grid.world();
    faults = new Faults(grid);
    random = world.newRandom();
    collusion = settings.collusion();
    openJobs = Math.clamp(peers / 5, 8, MAX_JOBS);
    grid.hosts().forEach(host -> host.machine().setSteady(staysOn.test(host.machine().index())));
    for (Host host : grid.pick(peers * PRETENDERS / 100, Night::isLaptop)) {
      host.machine().setSteady(true);
      pretenders.add(host.machine().id());
    }
  }

  public static Report attested(Settings settings) {
    return run("night", settings, true, hoursFor(settings));
  }

  /** The control: the operator has vouched for nobody, so every claim counts. */
  public static Report unattested(Settings settings) {
    return run("night-unattested", settings, false, hoursFor(settings));
  }

  private static Hours hoursFor(Settings settings) {
    if (settings.peers() < MEDIUM_PEERS) {
      return Hours.FULL;
    }
    return settings.peers() < LARGE_PEERS ? Hours.MEDIUM : Hours.SHORT;
  }

  static Report run(String name, Settings settings, boolean attested, Hours hours) {
    Night night = new Night(settings, attested, hours);
    night.play();
    Report report = night.grid.report(name);
    night.figures.forEach(report::put);
    report.put("redone", redone(Books.Totals.ZERO, night.grid.engine().totals()));
    return report
        .put(
            "jobs_that_waited_for_keepers",
            night.waitedMs.values().stream().filter(ms -> ms > LONG_WAIT_MS).count())
        .put("jobs_kept_by_two_pretenders", night.captured.size())
        .put(
            "keeper_handovers",
            night.grid.orders().stream()
                .filter(Order::isSaved)
                .mapToInt(order -> order.chain().epoch())
                .sum())
        .note(
            "The evening lasts %d s, and the laptops sleep until every job has ended. Tasks take 2 to 30 s, and jobs fill at most %.0f cores."
                .formatted(hours.eveningMs() / 1000, MAX_CORES));
  }

  private static boolean isLaptop(Host host) {
    return !host.machine().member().presence().steady();
  }

  private void play() {
    grid.start();
    for (int i = 0; i < openJobs; i++) {
      Researcher researcher = grid.newResearcher(i % grid.fleet().campuses());
      world.after(random.nextLong(5000), () -> submit(researcher));
    }
    pass(hours.fillMs());
    measure("day", hours.calmMs());

    List<Host> closing = laptops(host -> host.machine().campus() < LECTURE_CAMPUSES, LECTURE_SHARE);
    closing.forEach(host -> sleepWithin(hours.lectureMs(), host, hours.calmMs()));
    measure("lectures", 2 * hours.lectureMs() + hours.calmMs());

    laptops(_ -> true, EVENING_SHARE)
        .forEach(host -> sleepWithin(hours.eveningMs(), host, 10 * DRAIN_LIMIT_MS));
    measure("evening", hours.eveningMs());
    measure("night", hours.calmMs());

    loading = false;
    long untilMs = world.nowMs() + DRAIN_LIMIT_MS;
    while (world.nowMs() < untilMs && !grid.orders().stream().allMatch(Order::isClosed)) {
      pass(SAMPLE_MS);
    }
  }

  /**
   * So many laptops that they are that share of all machines in the place. Pretenders sleep too.
   */
  private List<Host> laptops(Predicate<Host> place, double share) {
    return grid.pick(
        (int) (share * (double) grid.hosts().stream().filter(place).count()),
        place.and(host -> isLaptop(host) || pretenders.contains(host.machine().id())));
  }

  private void sleepWithin(long withinMs, Host host, long forMs) {
    boolean warned = random.nextDouble() < WARNED_SHARE;
    world.after(
        random.nextLong(withinMs),
        () -> {
          if (warned) {
            faults.suspend(host, forMs);
          } else {
            faults.pause(host, forMs);
          }
        });
  }

  private void submit(Researcher researcher) {
    if (!loading) {
      return;
    }
    double shareS = hours.largestJobS() * StrictMath.pow(0.05, random.nextDouble());
    double cpuUs =
        Math.min(MAX_CORES, grid.offered().now()) / openJobs * shareS * 1e6 / (collusion + 1);
    Shape shape = SHAPES.get(random.nextInt(SHAPES.size()));
    int leafMs = random.nextInt(2000, 10_000);
    JobSpec one = JobSpec.of(shape, 1, leafMs).withTailUpToMs(30_000);
    JobSpec spec =
        JobSpec.of(shape, (int) Math.max(1, cpuUs / one.meanLeafUs()), leafMs)
            .withTailUpToMs(30_000)
            .withSalt(random.nextLong());
    researcher.submit(spec, collusion).whenClosed(() -> submit(researcher));
  }

  /** First runs over the cores that were awake, and the runs that were surplus or cut short. */
  private void measure(String phase, long forMs) {
    long fromMs = world.nowMs();
    Books.Totals before = grid.engine().totals();
    pass(forMs);
    Books.Totals after = grid.engine().totals();
    long firstUs = after.firstUs() - before.firstUs();

    figures.put(
        "goodput_" + phase, firstUs / 1000.0 / grid.offered().coreMs(fromMs, world.nowMs()));
    figures.put("redone_" + phase, redone(before, after));
  }

  private static double redone(Books.Totals before, Books.Totals after) {
    long neededUs = after.firstUs() - before.firstUs() + after.checkUs() - before.checkUs();
    return (double) (after.allUs() - before.allUs() - neededUs) / neededUs;
  }

  private void pass(long forMs) {
    for (long leftMs = forMs; leftMs > 0; leftMs -= SAMPLE_MS) {
      world.runFor(SAMPLE_MS);
      countKeepers();
    }
  }

  /** A job waits for keepers while no committee of it has a quorum in awake seats. */
  private void countKeepers() {
    record Term(Hash job, int epoch) {}
    Map<Term, List<Chain>> seats = new HashMap<>();
    for (Host host : grid.hosts()) {
      if (host.machine().isAwake()) {
        for (Chain chain : host.peer().seats()) {
          seats
              .computeIfAbsent(new Term(chain.id(), chain.epoch()), _ -> new ArrayList<>())
              .add(chain);
        }
      }
    }
    Set<Hash> kept = new HashSet<>();
    for (List<Chain> taken : seats.values()) {
      Chain chain = taken.getFirst();
      if (taken.size() >= chain.committee().shape().quorum()) {
        kept.add(chain.id());
      }
      if (chain.committee().peers().stream().filter(pretenders::contains).count() > 1) {
        captured.add(chain.id());
      }
    }
    for (Order order : grid.orders()) {
      if (order.isSaved() && !order.isClosed() && !kept.contains(order.id())) {
        waitedMs.merge(order, SAMPLE_MS, Long::sum);
      }
    }
  }
}
