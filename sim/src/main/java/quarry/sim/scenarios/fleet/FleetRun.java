package quarry.sim.scenarios.fleet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import quarry.core.facts.Defences;
import quarry.core.identity.PeerId;
import quarry.core.transport.LinkRules;
import quarry.model.Hash;
import quarry.sim.faults.Faults;
import quarry.sim.grid.Daemon;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.history.Report;
import quarry.sim.liars.Cast;
import quarry.sim.scenarios.fleet.FleetOptions.Ingredient;
import quarry.sim.world.Costs;
import quarry.sim.world.Machine;
import quarry.sim.world.World;

/** Plays a {@link FleetScript} in the simulator: an idle grid, then the load, then the drain. */
public final class FleetRun {
  private static final long DRAIN_LIMIT_MS = 3_600_000;
  private static final long CANCEL_EVERY_MS = 15_000;

  private final FleetScript script;
  private final FleetOptions options;
  private final Grid grid;
  private final World world;
  private final Faults faults;
  private final List<Host> seated = new ArrayList<>();
  private final Map<Host, Role> roles = new HashMap<>();
  private final ThreadWatch threads;
  private final SmallJobTimes smallJobs = new SmallJobTimes();

  /** The time of the world at the first job. */
  private final long zeroMs;

  private FleetRun(FleetScript script) {
    this.script = script;
    options = script.options();
    Fleet fleet =
        new Fleet(script.seats().size(), Seat.CAMPUSES, 1, Seat.MAX_CORES, Seat.SPEED_SPREAD);
    grid = Grid.unpeopled(script.seed(), fleet);
    world = grid.world();
    world.setCosts(Costs.MEASURED.withStartUs(Costs.START_US));
    world.keepBeat();
    faults = new Faults(grid);
    zeroMs = Grid.SETTLE_MS + 2 * options.idleMs();
    script.seats().forEach(seat -> seated.add(addHost(seat)));
    drawFirstRelays();
    threads = new ThreadWatch(options, seated, this::roleOf);
    for (Betrayal betrayal : script.betrayals()) {
      Cast.alone(seated.get(betrayal.seat()), betrayal.lie(), zeroMs + betrayal.atMs());
    }
  }

  public static Report play(FleetScript script, Consumer<String> progress) {
    return play(new FleetRun(script), progress);
  }

  /** For {@link Demand#MAGNIFIED}: the keepers bear the load of a grid of so many peers. */
  public static Report playAsIf(int peers, FleetScript script, Consumer<String> progress) {
    FleetRun run = new FleetRun(script);
    run.grid.setDefences(Defences.DEFAULT.withClerks());
    List<Host> alwaysOn =
        run.seated.stream().filter(it -> run.roleOf(it) == Role.DEDICATED).toList();
    double times = (double) peers / run.seated.size();
    long quietMs = run.options.idleMs() / 2;
    run.at(-quietMs, () -> Magnifier.begin(run.world, alwaysOn, times, quietMs));
    return play(run, progress);
  }

  private static Report play(FleetRun run, Consumer<String> progress) {
    Progress told =
        new Progress(run.grid, run.zeroMs, run.script.collusion(), run.threads, progress);
    told.tellLater();
    return run.play(told).put("wall_s", told.wallS());
  }

  private Report play(Progress progress) {
    grid.start();
    script.absences().forEach(absence -> at(absence.atMs(), () -> begin(absence)));
    options.cutAtMs().ifPresent(atMs -> at(atMs, this::cutOffCampus));
    world.runFor(options.idleMs());
    TrafficMeter idle = meterTraffic(options.idleMs(), () -> {});

    grid.measureWaits();
    if (options.has(Ingredient.JOBS)) {
      scheduleJobs();
    }
    CoreMeter cores = new CoreMeter(grid, script.collusion());
    runSeconds(options.fullFromMs(), cores::tick);
    Map<Hash, Long> beforeFullUs = grid.engine().finishedUsByJob();
    runSeconds(options.paceFromMs() - options.fullFromMs(), cores::tick);
    TrafficMeter busy = meterTraffic(options.lengthMs() - options.paceFromMs(), cores::tick);
    FleetFigures figures = new FleetFigures(script, grid, cores, smallJobs);
    Map<Hash, Long> afterFullUs = grid.engine().finishedUsByJob();
    ToDoubleFunction<Hash> gotCoreMs =
        job -> (afterFullUs.getOrDefault(job, 0L) - beforeFullUs.getOrDefault(job, 0L)) / 1e3;
    Report interim = figures.ofLoad();
    new JobFates(options, grid.history(), zeroMs).addShares(interim, grid.offered(), gotCoreMs);
    threads.addTo(interim);
    busy.addTo(interim, "");
    progress.tellOfLoad(interim);

    if (options.has(Ingredient.DRAIN)) {
      drain();
    } else {
      cancelAll();
    }
    Report report = figures.report();
    new JobFates(options, grid.history(), zeroMs).addTo(report, grid.offered(), gotCoreMs);
    threads.addTo(report);
    busy.addTo(report, "");
    idle.addTo(report, "_idle");
    return report;
  }

  private Host addHost(Seat seat) {
    boolean dedicated = seat.role() == Role.DEDICATED;
    Machine machine =
        world.addMachine(seat.campus(), world.cooperative().newOwner(seat.campus(), dedicated));
    machine.setSpeed(seat.speed());
    machine.setSteady(seat.role().isSteady());
    Host host = grid.addHost(machine, seat.cores());
    host.connect(
        dedicated
            ? Daemon.Terms.dedicated(seat.mbitPerS())
            : Daemon.Terms.volunteer(seat.mbitPerS(), seat.behindNat()));
    roles.put(host, seat.role());
    return host;
  }

  private Role roleOf(Host host) {
    return Objects.requireNonNull(roles.get(host));
  }

  private void drawFirstRelays() {
    RandomGenerator random = world.newRandom();
    List<Host> steady = seated.stream().filter(host -> roleOf(host).isSteady()).toList();
    for (Host host : seated) {
      if (!host.daemon().terms().givenAddress()) {
        List<PeerId> relays =
            random
                .ints(0, steady.size())
                .distinct()
                .mapToObj(steady::get)
                .filter(relay -> !relay.equals(host))
                .limit(LinkRules.DRAWN_RELAYS)
                .map(relay -> relay.machine().id())
                .toList();
        host.daemon().setFirstRelays(relays);
      }
    }
  }

  private void begin(Absence absence) {
    Host host = seated.get(absence.seat());
    Machine machine = host.machine();
    if (absence.isForGood()) {
      faults.destroy(host, !absence.warned() || !machine.isAwake());
      Host newcomer = addHost(script.seats().get(absence.seat()));
      seated.set(absence.seat(), newcomer);
      newcomer.start();
    } else if (machine.isAwake()) {
      if (absence.warned()) {
        faults.suspend(host, absence.forMs());
      } else {
        faults.pause(host, absence.forMs());
      }
      world.after(absence.forMs() - 1, host::roam);
    }
  }

  private void cutOffCampus() {
    faults.split(machine -> machine.campus() == FleetScript.CUT_CAMPUS, FleetOptions.CUT_MS);
  }

  private void scheduleJobs() {
    Research research = script.research();
    for (int i = 0; i < research.researchers(); i++) {
      int index = i;
      Researcher researcher = grid.newResearcher(i % Seat.CAMPUSES);
      at(research.firstJobAtMs(i), () -> keepOneOpen(researcher, index, 0));
    }
    List<Researcher> others = new ArrayList<>();
    for (int i = 0; i < research.smallResearchers(); i++) {
      // Outside the campus that is cut off, where a job can only wait.
      others.add(grid.newResearcher(FleetScript.CUT_CAMPUS + 1 + i % (Seat.CAMPUSES - 1)));
    }
    for (Research.SmallJob small : research.smallJobs()) {
      Researcher researcher = others.get(small.researcher());
      at(small.atMs(), () -> smallJobs.add(small.atMs(), submit(researcher, small.job())));
    }
  }

  private void keepOneOpen(Researcher researcher, int index, int earlier) {
    long atMs = world.nowMs() - zeroMs;
    if (atMs < options.lengthMs()) {
      submit(researcher, script.research().job(index, earlier, atMs))
          .whenClosed(() -> keepOneOpen(researcher, index, earlier + 1));
    }
  }

  private Order submit(Researcher researcher, Research.Job job) {
    return researcher.shipping(job.files()).submit(job.spec(), script.collusion());
  }

  /** Peers that their caps have stopped come back at midnight, so no job is lost to those. */
  private void drain() {
    if (!grid.finish(DRAIN_LIMIT_MS)) {
      seated.forEach(host -> host.daemon().beginDay());
      grid.finish(DRAIN_LIMIT_MS);
    }
  }

  private void cancelAll() {
    grid.orders().forEach(order -> order.takingNoForAnAnswer().whenSaved(order::cancel));
    long untilMs = world.nowMs() + DRAIN_LIMIT_MS;
    do {
      grid.orders().stream().filter(it -> it.isSaved() && !it.isClosed()).forEach(Order::cancel);
    } while (!grid.finish(CANCEL_EVERY_MS) && world.nowMs() < untilMs);
  }

  private TrafficMeter meterTraffic(long forMs, Runnable eachSecond) {
    TrafficMeter meter = new TrafficMeter(seated, this::roleOf);
    runSeconds(
        forMs,
        () -> {
          meter.tick();
          eachSecond.run();
        });
    meter.stop();
    return meter;
  }

  private void runSeconds(long forMs, Runnable eachSecond) {
    long untilMs = world.nowMs() + forMs;
    while (world.nowMs() < untilMs) {
      long toSecondMs = 1000L - Math.floorMod(world.nowMs() - zeroMs, 1000);
      boolean endsSecond = world.nowMs() + toSecondMs <= untilMs;
      world.runFor(Math.min(toSecondMs, untilMs - world.nowMs()));
      if (endsSecond) {
        eachSecond.run();
      }
    }
  }

  private void at(long atMs, Runnable action) {
    world.after(zeroMs + atMs - world.nowMs(), action);
  }
}
