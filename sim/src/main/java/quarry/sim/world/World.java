package quarry.sim.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.members.Rosters;

/**
 * Machines, a network and a clock, all driven from one seed. Time passes only inside {@link
 * #runFor} and {@link #runUntil}; between them a test may call any program directly.
 */
public final class World {
  /** What every wall clock shows when the world begins: 2027-01-01. */
  public static final long START_WALL_MS = 1_798_761_600_000L;

  private static final long CONDITION_EVERY_MS = 10;

  /** The trace depends on the number of lanes, so that follows the machines and not the cores. */
  static final int MAX_SIDE_LANES = 256;

  private static final int MIN_SIDE_LANES = 24;
  private static final int MACHINES_PER_LANE = 16;

  /** Whether an odd number of windows has begun. */
  int parity;

  final ChunkHashes chunkHashes = new ChunkHashes();
  final SharedHeap heap = new SharedHeap();

  /** A check walks a peer's whole state. A prime falls on every event of a repeating pattern. */
  int eventsPerInvariantCheck = Integer.getInteger("quarry.sim.invariants", 13);

  /**
   * Whether all peers' periodic work falls together, as on real ones. It shows herds, such as that
   * of the census. It is off by default only because some tests of the protocols then fail, and is
   * to be the only way once they pass: see journal/ticks-in-the-simulator.md.
   */
  boolean keepsBeat = Boolean.getBoolean("quarry.sim.beat");

  private final long seed;
  private final SplittableRandom random;
  private final Cooperative cooperative;
  private final SimNetwork network;
  private final Log log = new Log(this);
  private final Rosters rosters = new Rosters();
  private final List<Machine> machines = new ArrayList<>();
  private final Map<PeerId, Machine> byPeer = new HashMap<>();
  private final List<Lane> lanes = new ArrayList<>();

  /** The test's own actions run here, while all other lanes stand still. */
  private final Lane main;

  private final WindowThreads threads;
  private final List<Runnable> measurements = new ArrayList<>();
  private long windowEndUs;
  private Engine engine = Engine.NONE;
  private Costs costs = Costs.LIGHT;
  private boolean sideLanesRunning;

  /** A world on one thread, where any code may touch anything. */
  public World(long seed) {
    this(seed, 0);
  }

  private World(long seed, int sideLanes) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    cooperative = new Cooperative(random.nextLong());
    network = new SimNetwork(this);
    for (int i = 0; i <= sideLanes; i++) {
      lanes.add(new Lane(this, i, random.split()));
    }
    main = lanes.getFirst();
    List<Runnable> parts = new ArrayList<>();
    parts.add(this::takeMeasurements);
    lanes.stream().skip(1).forEach(lane -> parts.add(() -> lane.runTo(windowEndUs)));
    threads = new WindowThreads(parts);
  }

  /**
   * A world whose machines run on all threads of the caller's fork-join pool. Their programs,
   * observers and the network's filters must change nothing but their own machine, except through
   * {@link Machine#alone}.
   */
  public static World parallel(long seed, int machines) {
    return new World(
        seed, Math.clamp(machines / MACHINES_PER_LANE, MIN_SIDE_LANES, MAX_SIDE_LANES));
  }

  public boolean isParallel() {
    return lanes.size() > 1;
  }

  public long seed() {
    return seed;
  }

  /** A fresh stream, so that one user's draws do not shift another's. */
  public SplittableRandom newRandom() {
    requireAlone();
    return random.split();
  }

  public Cooperative cooperative() {
    return cooperative;
  }

  public SimNetwork network() {
    return network;
  }

  public Log log() {
    return log;
  }

  /** Where peers are enrolled. A program takes {@link Machine#rosters}. */
  public Rosters rosters() {
    return rosters;
  }

  public Engine engine() {
    return engine;
  }

  /** Says what steps do. A world starts with none that can run. */
  public void setEngine(Engine engine) {
    this.engine = engine;
  }

  public Costs costs() {
    return costs;
  }

  /** For the machines that boot from now on. */
  public void setCosts(Costs costs) {
    this.costs = costs;
  }

  /** Peers tick on the same Unix seconds, as real ones do. */
  public void keepBeat() {
    keepsBeat = true;
  }

  /** Each process checks its protocols' invariants after every so many of its events. */
  public void checkInvariantsEvery(int events) {
    eventsPerInvariantCheck = events;
  }

  /** Adds a machine of a new owner. It is off until it is booted. */
  public Machine addMachine(int campus) {
    return addMachine(campus, cooperative.newOwner(campus));
  }

  public Machine addMachine(int campus, Cooperative.Owner owner) {
    Lane lane = isParallel() ? lanes.get(1 + machines.size() % (lanes.size() - 1)) : main;
    return add(lane, campus, owner);
  }

  /** Adds a machine whose program is part of the test, and so may touch anything. */
  public Machine addTestMachine(int campus) {
    return add(main, campus, cooperative.newOwner(campus));
  }

  private Machine add(Lane lane, int campus, Cooperative.Owner owner) {
    Machine machine = new Machine(this, lane, machines.size(), campus, owner);
    machines.add(machine);
    byPeer.put(machine.id(), machine);
    return machine;
  }

  public List<Machine> machines() {
    return Collections.unmodifiableList(machines);
  }

  public @Nullable Machine find(PeerId peer) {
    return byPeer.get(peer);
  }

  /** True time since the world began. Each machine's own clocks differ from it. */
  public long nowMs() {
    return main.nowUs / 1000;
  }

  public long nowUs() {
    return main.nowUs;
  }

  /** Schedules an action of the test itself, which no crash or pause affects. */
  public Clock.Timer after(long delayMs, Runnable action) {
    return afterUs(delayMs * 1000, action);
  }

  public Clock.Timer afterUs(long delayUs, Runnable action) {
    requireAlone();
    return main.afterUs(delayUs, action);
  }

  /** Throws {@link SimulationFailure} if any simulated code throws. */
  public void runFor(long durationMs) {
    long endUs = main.nowUs + durationMs * 1000;
    do {
      long untilUs = isParallel() ? Math.min(endUs, main.nowUs + Lane.WINDOW_US) : endUs;
      if (isParallel()) {
        runSideLanesTo(untilUs);
      }
      main.runTo(untilUs);
      main.throwAnyFailure();
    } while (main.nowUs < endUs);
    takeMeasurements();
  }

  private void takeMeasurements() {
    measurements.forEach(Runnable::run);
    measurements.clear();
  }

  private void runSideLanesTo(long untilUs) {
    parity = 1 - parity;
    sideLanesRunning = true;
    windowEndUs = untilUs;
    threads.runAll();
    sideLanesRunning = false;
    for (Lane lane : lanes) {
      lane.throwAnyFailure();
      if (!lane.measurements.isEmpty()) {
        measurements.addAll(lane.measurements);
        lane.measurements.clear();
      }
      if (!lane.deferred.isEmpty()) {
        lane.deferred.forEach(Runnable::run);
        lane.deferred.clear();
      }
    }
  }

  /** Runs until the condition holds, which is tested every 10 ms, and says whether it came to. */
  public boolean runUntil(BooleanSupplier condition, long limitMs) {
    long endMs = nowMs() + limitMs;
    while (!condition.getAsBoolean()) {
      if (nowMs() >= endMs) {
        return false;
      }
      runFor(Math.min(CONDITION_EVERY_MS, endMs - nowMs()));
    }
    return true;
  }

  public long events() {
    return lanes.stream().mapToLong(lane -> lane.events).sum();
  }

  /** A hash of when each machine handled each message, timer, write and step so far. */
  public long traceHash() {
    return lanes.stream().mapToLong(lane -> lane.trace).reduce(Mix::of).orElseThrow();
  }

  List<Lane> lanes() {
    return lanes;
  }

  void alone(Lane from, Runnable action) {
    if (sideLanesRunning) {
      from.deferred.add(action);
    } else {
      action.run();
    }
  }

  void measure(Lane from, Runnable action) {
    if (sideLanesRunning || !from.measurements.isEmpty()) {
      from.measurements.add(action);
    } else {
      takeMeasurements();
      action.run();
    }
  }

  private void requireAlone() {
    if (sideLanesRunning) {
      throw new IllegalStateException("a machine touched a parallel world: use Machine.alone");
    }
  }
}
