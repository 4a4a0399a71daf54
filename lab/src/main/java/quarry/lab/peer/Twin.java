package quarry.lab.peer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import quarry.core.kernel.Env;
import quarry.lab.clients.WaitingJobs;
import quarry.lab.script.Conduct;
import quarry.lab.script.Fault;
import quarry.lab.script.Script;
import quarry.lab.script.Setup;
import quarry.sim.faults.Faults;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Researcher;
import quarry.sim.history.Report;
import quarry.sim.history.Spread;
import quarry.sim.liars.Cast;
import quarry.sim.world.Costs;
import quarry.sim.world.Engine;
import quarry.sim.world.SimDisk;

/** Plays a real run's script in the simulator, so that the two reports can be compared. */
public final class Twin {
  private static final long HEALED_MS = 3_600_000;
  private static final long AFTER_MS = 60_000;

  /** Times of the world. A real fleet is about this old at its warm-up and at its first job. */
  private static final long WARM_UP_MS = 15_000;

  private static final long START_MS = 30_000;

  /** From the start of a JVM until its peer listens. */
  private static final long BOOT_MS = 1_000;

  /** One peer's place in the fleet, which a newcomer may take over. */
  private static final class Seat {
    final FaultyNetwork network = new FaultyNetwork();
    Host host;
    int shallowestTask = Integer.MAX_VALUE;
    long requests;

    Seat(Host host) {
      this.host = host;
      take(host);
    }

    void take(Host newcomer) {
      host = newcomer;
      newcomer.machine().wrap(this::wrap);
    }

    private Env wrap(Env env) {
      shallowestTask = Integer.MAX_VALUE;
      Misconduct.Runner watched =
          (job, order, done) -> {
            if (!order.hasMaxFuel()) {
              shallowestTask = Math.min(shallowestTask, order.getTask().getDepth());
            }
            return env.workers().run(job, order, done);
          };
      return env.withNetwork(network.wrap(env))
          .withWorkers(Misconduct.workers(env.workers(), watched));
    }
  }

  private final Setup setup;
  private final Sites sites;
  private final Grid grid;
  private final Faults faults;
  private final List<Seat> seats = new ArrayList<>();
  private final Map<Integer, Researcher> researchers = new HashMap<>();
  private long mostRequests;

  public Twin(Setup setup, Sites sites) {
    this.setup = setup;
    this.sites = sites;
    grid =
        new Grid(
            setup.seed(),
            new Fleet(setup.peers(), setup.campuses(), setup.slots(), setup.slots(), 1));
    if (!setup.waiting()) {
      grid.world().setCosts(Costs.MEASURED.withStartUs(Costs.START_US));
    }
    grid.world().keepBeat();
    faults = new Faults(grid);
    grid.world().network().setGeography(sites);
    for (Host host : grid.hosts()) {
      sites.place(host.machine(), seats.size());
      seats.add(new Seat(host));
    }
  }

  public Report play(Script script) {
    script.conducts().forEach((peer, conduct) -> cast(seats.get(peer).host, conduct));
    warmUp();
    grid.measureWaits();
    countRequests();
    script.faults().forEach(fault -> faults.later(fault.atMs(), () -> inject(fault)));
    script.orders().forEach(order -> faults.later(order.atMs(), () -> place(order)));
    grid.world().runFor(1 + script.orders().stream().mapToLong(Script.Order::atMs).max().orElse(0));
    grid.finish(HEALED_MS);
    faults.heal();
    grid.world().runFor(AFTER_MS);
    int running = grid.hosts().stream().mapToInt(host -> host.machine().runningSteps()).sum();
    Report report = grid.report(setup.scenario()).put("collusion", setup.collusion());
    report.put("steps_running_a_minute_after_the_end", running);
    report.put("busiest_victim_requests_per_s", mostRequests);
    report.put("answer_s", answerTimes());
    script.notes().forEach(report::note);
    report.put("workers_started", grid.world().log().count(Engine.WORKERS_STARTED));
    return report.note("SIMULATED: a prediction of the same run.");
  }

  private Spread answerTimes() {
    return Spread.of(
        grid.history().attempts().stream()
            .map(attempt -> (attempt.answeredMs() - attempt.sentMs()) / 1000.0)
            .toList());
  }

  /** It leaves peers with links and lifelines, and by its end their addresses are not new. */
  private void warmUp() {
    grid.start().world().runFor(WARM_UP_MS - Grid.SETTLE_MS);
    for (int share = 0; share < sites.hosts(); share++) {
      newResearcher(share)
          .submit(WaitingJobs.standIn(setup.warmUp(sites.hosts())), setup.collusion());
    }
    grid.world().runFor(START_MS - WARM_UP_MS);
    grid.finish(HEALED_MS);
    grid.forgetOrders();
    grid.hosts().forEach(host -> host.peer().membership().saveList());
  }

  private void countRequests() {
    for (Seat seat : seats) {
      long requests = seat.host.machine().monitor().value("stealing_requests_received");
      if (grid.world().nowMs() > START_MS) {
        mostRequests = Math.max(mostRequests, requests - seat.requests);
      }
      seat.requests = requests;
    }
    faults.later(1000, this::countRequests);
  }

  private Researcher newResearcher(int index) {
    Researcher researcher = grid.newResearcher(setup.campusOf(index));
    sites.place(researcher.machine(), index);
    return researcher;
  }

  private static void cast(Host host, Conduct conduct) {
    if (conduct.isHonest()) {
      host.machine().setSpeed(conduct.speed());
    } else {
      Supplier<Conduct> now =
          () -> host.machine().world().nowMs() < START_MS ? Conduct.HONEST : conduct;
      Misconduct.wrapWorkers(host, env -> new Misbehaviour(now, env.workers(), env));
      if (conduct.lie() != null) {
        Cast.alone(host, conduct.lie(), START_MS);
      }
    }
  }

  private void place(Script.Order order) {
    researchers
        .computeIfAbsent(order.researcher(), this::newResearcher)
        .submit(WaitingJobs.standIn(order.recipe()), setup.collusion());
  }

  private void inject(Fault fault) {
    switch (fault.kind()) {
      case CUT -> faults.split(machine -> machine.campus() < fault.target(), fault.forMs());
      case BEHEAD -> behead(fault);
      default -> strike(fault, seats.get(fault.target()));
    }
  }

  private void behead(Fault fault) {
    for (int share = 0; share < sites.hosts(); share++) {
      List<Seat> here = new ArrayList<>();
      for (int peer = share; peer < seats.size(); peer += sites.hosts()) {
        here.add(seats.get(peer));
      }
      here.removeIf(seat -> !seat.host.machine().isAwake());
      here.sort(Comparator.comparingInt(seat -> seat.shallowestTask));
      here.stream().limit(fault.target()).forEach(seat -> strike(fault, seat));
    }
  }

  private void strike(Fault fault, Seat seat) {
    Host host = seat.host;
    if (!host.machine().isAwake()) {
      return;
    }
    switch (fault.kind()) {
      case CRASH, BEHEAD -> faults.crash(host, false, fault.forMs() + BOOT_MS);
      case PAUSE -> faults.pause(host, fault.forMs());
      case ROAM -> faults.roam(host);
      case EMPTY_DISK -> faults.swapDisk(host, SimDisk.Snapshot.EMPTY, fault.forMs() + BOOT_MS);
      case OLD_DISK -> {
        SimDisk.Snapshot old = host.machine().disk().snapshot();
        faults.later(fault.forMs(), () -> faults.swapDisk(host, old, BOOT_MS));
      }
      case REPLACE -> {
        faults.destroy(host, false);
        seat.take(grid.addHost(host.machine().campus()));
        sites.place(seat.host.machine(), fault.target());
        faults.later(fault.forMs() + BOOT_MS, seat.host::start);
      }
      case DELAY -> {
        seat.network.delay(Fault.DELAY_MS);
        faults.later(fault.forMs(), () -> seat.network.delay(0));
      }
      case CUT -> throw new IllegalArgumentException("a cut strikes a campus");
      case SLEEP, SUSPEND, BETRAY ->
          throw new IllegalArgumentException("the simulator has its own fleet");
    }
  }
}
