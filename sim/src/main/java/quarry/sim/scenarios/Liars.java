package quarry.sim.scenarios;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.history.Report;
import quarry.sim.history.Spread;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Liar;
import quarry.sim.liars.Lie;
import quarry.sim.world.World;

/**
 * Jobs of four shapes among liars, while two honest peers die so that homes are read. The seed
 * picks the lies, so that a run of seeds goes through every kind.
 */
public final class Liars {
  private static final int USUAL_PEERS = 100;
  private static final int MACHINES_OF_ONE_OWNER = 8;
  private static final List<Lie> LIES = List.of(Lie.values());
  private static final List<Shape> NUMERIC =
      List.of(
          Shape.BINARY,
          Shape.SKEWED,
          Shape.WIDE,
          Shape.DIAMOND,
          Shape.FAILING,
          Shape.BULKY,
          Shape.SHARED);
  private static final int LEAVES_PER_PEER = 5;
  private static final int LEAF_MS = 300;
  private static final long TURN_MS = 3_500;
  private static final long LIMIT_MS = 3_600_000;

  private final Settings settings;
  private final Grid grid;
  private final World world;
  private final List<Host> liars = new ArrayList<>();

  /** For each shunned liar, when each peer read the proof. */
  private final Map<String, List<Long>> shunnedAtMs = new LinkedHashMap<>();

  private boolean liesOfBytes;

  public Liars(Settings settings) {
    this.settings = settings;
    grid = new Grid(settings.seed(), Fleet.uniform(settings.peersOr(USUAL_PEERS)));
    world = grid.world();
    grid.judgeVotes();
    world
        .log()
        .listen(entry -> {
          if (entry.name().equals("lies_proven")) {
            String owner = entry.detail().substring(0, entry.detail().indexOf('/'));
            shunnedAtMs.computeIfAbsent(owner, _ -> new ArrayList<>()).add(entry.atMs());
          }
        });
  }

  /** 2% of the peers lie, each on its own. */
  public static Report scattered(Settings settings) {
    Liars run = new Liars(settings);
    int count = (int) Math.ceil(Hazards.LIAR_SHARE * run.grid.fleet().peers());
    for (int i = 0; i < count; i++) {
      long turn = settings.seed() + i * (1 + settings.seed() / LIES.size());
      run.cast(1, 1, Set.of(lie(turn)));
    }
    return run.play("liars");
  }

  /** Exactly f owners plot. They invent results, or tell one other lie, or do both. */
  public static Report bloc(Settings settings) {
    long seed = settings.seed();
    long round = Math.floorMod(seed / LIES.size(), 4);
    Set<Lie> lies =
        round % 2 == 1 && lie(seed) != Lie.INVENTED_RESULTS
            ? Set.of(lie(seed), Lie.INVENTED_RESULTS)
            : Set.of(lie(seed));
    int machines = round == 3 ? MACHINES_OF_ONE_OWNER : 1;
    return new Liars(settings).cast(settings.collusion(), machines, lies).play("bloc");
  }

  /** The control: f + 1 owners plot, which is past the promise, and they win. */
  public static Report largerBloc(Settings settings) {
    return new Liars(settings)
        .cast(settings.collusion() + 1, 1, Set.of(Lie.INVENTED_RESULTS))
        .play("bloc-too-large");
  }

  /** Makes a bloc of so many owners, the first of whom has so many machines. */
  public Liars cast(int owners, int machines, Set<Lie> lies) {
    List<Host> bloc = new ArrayList<>(grid.pick(owners, Host::isHonest));
    for (int i = 1; i < machines && owners > 0; i++) {
      bloc.add(grid.addHost(0, bloc.getFirst().machine().owner()));
    }
    if (owners > 0) {
      Set<Lie> told = EnumSet.copyOf(lies);
      liesOfBytes |= told.contains(Lie.WITHHELD_BYTES) || told.contains(Lie.FALSE_BYTES);
      Cast.bloc(bloc, told, 0);
      // Some lies need a role or a rare chance, and a run in which nobody lies shows nothing.
      world.after(
          Grid.SETTLE_MS + TURN_MS,
          () -> {
            if (world.log().count(Liar.LIES) == 0) {
              told.add(Lie.ALWAYS_WRONG);
            }
          });
    }
    liars.addAll(bloc);
    return this;
  }

  public Report play(String name) {
    grid.start();
    Shape numeric =
        liesOfBytes ? Shape.BULKY : NUMERIC.get(Math.floorMod(settings.seed(), NUMERIC.size()));
    int leaves = LEAVES_PER_PEER * grid.fleet().peers();
    for (Shape shape : List.of(numeric, Shape.GAME, Shape.SEARCH, Shape.CHECKED)) {
      JobSpec spec = JobSpec.of(shape, leaves, LEAF_MS).withSalt(settings.seed());
      List<Host> via = liars.isEmpty() ? List.of() : List.of(liars.getFirst());
      grid.newResearcher(0).submit(spec, settings.collusion(), via);
    }
    Faults faults = new Faults(grid);
    for (long atMs : List.of(3_000L, 6_000L)) {
      faults.later(atMs, () -> faults.destroy(honestAtWork(), false));
    }
    grid.finish(LIMIT_MS);
    long longestMs = grid.orders().stream().mapToLong(Order::tookMs).max().orElseThrow();
    Report report = grid.report(name).put("longest_job_s", longestMs / 1000.0);
    List<Double> spreadS =
        shunnedAtMs.values().stream().map(ms -> (ms.getLast() - ms.getFirst()) / 1000.0).toList();
    report.put("owners_shunned", shunnedAtMs.size());
    return spreadS.isEmpty() ? report : report.put("shunned_everywhere_s", Spread.of(spreadS));
  }

  private Host honestAtWork() {
    List<Host> busy = grid.pick(1, h -> h.isHonest() && h.machine().runningSteps() > 0);
    return (busy.isEmpty() ? grid.pick(1, h -> h.isHonest() && !h.isGone()) : busy).getFirst();
  }

  private static Lie lie(long turn) {
    return LIES.get(Math.floorMod(turn, LIES.size()));
  }
}
