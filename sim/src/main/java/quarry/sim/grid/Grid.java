package quarry.sim.grid;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Conviction;
import quarry.core.facts.Defences;
import quarry.core.identity.OwnerId;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.storage.KeeperLimits;
import quarry.core.members.Member;
import quarry.sim.history.History;
import quarry.sim.history.Report;
import quarry.sim.history.Violation;
import quarry.sim.history.Violation.Kind;
import quarry.sim.history.Waits;
import quarry.sim.jobs.Books;
import quarry.sim.jobs.SyntheticEngine;
import quarry.sim.world.Cooperative;
import quarry.sim.world.Machine;
import quarry.sim.world.World;

/** A world of whole peers that run synthetic jobs for researchers, with the record of it all. */
public final class Grid {
  private static final int CONTACTS = 3;
  private static final int PARALLEL_PEERS = 1000;

  /** Peers with a {@link Daemon} have several times as many events. */
  private static final int PARALLEL_PEERS_WITH_LINES = 200;

  private static final int FAST_EVENTS_PER_INVARIANT_CHECK = 1009;

  /** The time of the world when {@link #start} returns. */
  public static final long SETTLE_MS = 5000;

  private final World world;
  private final Fleet fleet;
  private final SplittableRandom random;
  private final SyntheticEngine engine = new SyntheticEngine();
  private final History history = History.empty();
  private final Noise noise = new Noise();
  private final OfferedCores offered;
  private final List<Host> hosts = new ArrayList<>();
  private final Map<Machine, Host> byMachine = new HashMap<>();
  private final List<Order> orders = new ArrayList<>();
  private Consumer<Host> onNewHost = _ -> {};
  private Defences defences = Defences.DEFAULT;
  private KeeperLimits limits = KeeperLimits.DEFAULT;
  private @Nullable Waits waits;
  private @Nullable VoteJudge judge;

  /** The hosts are off until {@link #start}, so that their machines can still be wrapped. */
  public Grid(long seed, Fleet fleet) {
    this(new World(seed), fleet);
  }

  /** The world must be new. */
  public Grid(World world, Fleet fleet) {
    this(world, fleet, _ -> false);
  }

  private Grid(World world, Fleet fleet, IntPredicate alwaysOn) {
    this(fleet, world);
    for (int i = 0; i < fleet.peers(); i++) {
      int campus = i % fleet.campuses();
      addHost(campus, world.cooperative().newOwner(campus, alwaysOn.test(i)));
    }
  }

  /** With no hosts. */
  private Grid(Fleet fleet, World world) {
    this.fleet = fleet;
    this.world = world;
    world.setEngine(engine);
    random = world.newRandom();
    offered = new OfferedCores(world);
    FaultTolerance faultTolerance = FaultTolerance.forOwners(fleet.peers());
    world
        .cooperative()
        .amend(body ->
            body.setLyingKeepers(faultTolerance.lying())
                .setCrashedKeepers(faultTolerance.crashed()));
  }

  /** A grid that runs on many threads if it is large: see {@link World#parallel}. */
  public static Grid fast(long seed, Fleet fleet) {
    return fast(seed, fleet, _ -> false);
  }

  /** The operator vouches for the machines whose indexes pass the test. */
  public static Grid fast(long seed, Fleet fleet, IntPredicate alwaysOn) {
    return new Grid(worldFor(seed, fleet, PARALLEL_PEERS), fleet, alwaysOn);
  }

  /** As {@link #fast}, for a caller that adds the fleet's hosts itself. */
  public static Grid unpeopled(long seed, Fleet fleet) {
    return new Grid(fleet, worldFor(seed, fleet, PARALLEL_PEERS_WITH_LINES));
  }

  private static World worldFor(long seed, Fleet fleet, int parallelFrom) {
    World world =
        fleet.peers() < parallelFrom ? new World(seed) : World.parallel(seed, fleet.peers());
    world.checkInvariantsEvery(FAST_EVENTS_PER_INVARIANT_CHECK);
    return world;
  }

  /** Starts every host with the list of them all, and lets them open their links. */
  public Grid start() {
    for (Host host : hosts) {
      world.rosters().enrol(host.machine().env().signer(), host.presence());
    }
    hosts.forEach(Host::start);
    world.runFor(SETTLE_MS);
    world.network().resetMeters();
    return this;
  }

  /** For the peers that start from now on. */
  public void setDefences(Defences defences) {
    this.defences = defences;
  }

  Defences defences() {
    return defences;
  }

  /** For the peers that start from now on. */
  public void setLimits(KeeperLimits limits) {
    this.limits = limits;
  }

  KeeperLimits limits() {
    return limits;
  }

  public World world() {
    return world;
  }

  public Fleet fleet() {
    return fleet;
  }

  public SyntheticEngine engine() {
    return engine;
  }

  public History history() {
    return history;
  }

  public OfferedCores offered() {
    return offered;
  }

  /** Every host that there has been, those that are gone included. */
  public List<Host> hosts() {
    return Collections.unmodifiableList(hosts);
  }

  public Host hostOf(Machine machine) {
    return Objects.requireNonNull(byMachine.get(machine));
  }

  /** Adds a machine of a new owner, which is off until it is started. */
  public Host addHost(int campus) {
    return addHost(campus, world.cooperative().newOwner(campus));
  }

  public Host addHost(int campus, Cooperative.Owner owner) {
    Machine machine = world.addMachine(campus, owner);
    machine.setSpeed(StrictMath.pow(fleet.speedSpread(), random.nextDouble(-1, 1)));
    return addHost(machine, random.nextInt(fleet.minSlots(), fleet.maxSlots() + 1));
  }

  /** Makes a host of a machine that has not been booted. */
  public Host addHost(Machine machine, int slots) {
    Host host = new Host(this, machine, slots);
    hosts.add(host);
    byMachine.put(machine, host);
    onNewHost.accept(host);
    return host;
  }

  /** Applies the action to every host, and to each later one before it starts. */
  public void forEveryHost(Consumer<Host> action) {
    hosts.forEach(action);
    onNewHost = onNewHost.andThen(action);
  }

  /** Up to {@code count} different hosts that pass the test, drawn at random. */
  public List<Host> pick(int count, Predicate<Host> wanted) {
    List<Host> picked = new ArrayList<>();
    int mostTries = Math.max(32, hosts.size() / 16);
    for (int tries = 0; count <= 8 && tries < mostTries && picked.size() < count; tries++) {
      Host host = hosts.get(random.nextInt(hosts.size()));
      if (wanted.test(host) && !picked.contains(host)) {
        picked.add(host);
      }
    }
    if (picked.size() == count) {
      return picked;
    }
    List<Host> all = new ArrayList<>(hosts.stream().filter(wanted).toList());
    Collections.shuffle(all, random);
    return List.copyOf(all.subList(0, Math.min(count, all.size())));
  }

  /** A member with a laptop on that campus, which is no peer. */
  public Researcher newResearcher(int campus) {
    return new Researcher(this, world.addTestMachine(campus));
  }

  /** Every job that a researcher has set out to run. */
  public List<Order> orders() {
    return Collections.unmodifiableList(orders);
  }

  /** Leaves the jobs so far, such as a warm-up, and the traffic so far out of the report. */
  public void forgetOrders() {
    orders.clear();
    history.plans().clear();
    history.attempts().clear();
    history.sightings().clear();
    world.network().resetMeters();
  }

  /** Runs until every order so far is closed, and says whether that came within the limit. */
  public boolean finish(long limitMs) {
    return world.runUntil(() -> orders.stream().allMatch(Order::isClosed), limitMs);
  }

  /** From now on, an honest peer's false vote is a violation in the report. It slows a run. */
  public void judgeVotes() {
    judge = new VoteJudge(this);
  }

  /** Measures {@code wait_for_work_s} from now on, which slows the simulation. */
  public Waits measureWaits() {
    waits = new Waits();
    Waits meter = waits;
    hosts.forEach(Host::observeWaits);
    return meter;
  }

  /** The longest wait for work that has been measured so far. */
  public double longestWaitS() {
    return waits == null ? 0 : waits.longestS();
  }

  /**
   * Ends a run: asks once more about every job, through other peers, then checks the history and
   * adds the figures that apply to every scenario.
   */
  public Report report(String scenario) {
    Report report = new Report(scenario, fleet.peers(), world.seed());
    int busiest =
        hosts.stream()
            .mapToInt(host -> world.network().traffic(host.machine()).peakMessagesPerS())
            .max()
            .orElse(0);
    List<LastReading> readings =
        orders.stream().flatMap(order -> order.askAgain().stream()).toList();
    world.runFor(Order.ANSWER_MS);
    world.runUntil(() -> readings.stream().allMatch(LastReading::isOver), LastReading.LIMIT_MS);
    orders.forEach(Order::closeRecord);
    Books.Totals books = engine.totals();
    report
        .check(history)
        .add("withheld", readings.stream().filter(LastReading::isWithheld).count())
        .add("lies_told", world.log().count("lies_told"))
        .add("faults_injected", world.log().count("faults_injected"))
        .measure(history, offered)
        .put("check_cost", books.checkCost())
        .put("runs_per_step", books.runsPerStep())
        .put("steps", books.steps())
        .put("busiest_peer_messages_per_s", busiest);
    readings.forEach(reading -> reading.violation().ifPresent(report::broken));
    judgeHonestPeers(report);
    if (judge != null) {
      judge.addTo(report);
    }
    if (waits != null) {
      report.put("wait_for_work_s", waits.spread(world.nowUs()));
    }
    return report.put("trace", Long.toHexString(world.traceHash()));
  }

  Noise noise() {
    return noise;
  }

  void add(Order order) {
    orders.add(order);
  }

  boolean measuresWaits() {
    return waits != null;
  }

  void observe(Machine machine, Waits.View view) {
    Waits meter = Objects.requireNonNull(waits);
    long nowUs = world.nowUs();
    boolean isSplit = world.network().isSplit();
    machine.measure(() -> {
      if (isSplit) {
        meter.split(nowUs);
      }
      meter.observe(machine, nowUs, view);
    });
  }

  List<Member> contactsFor(Host host) {
    return pick(
            CONTACTS,
            other ->
                !other.equals(host) && !other.isGone() && !other.presence().address().isEmpty())
        .stream()
        .map(other -> other.machine().member())
        .toList();
  }

  /** None may have swallowed an exception, or shun a member all of whose machines are honest. */
  private void judgeHonestPeers(Report report) {
    Set<OwnerId> liars = new HashSet<>();
    Map<OwnerId, Violation> shunned = new LinkedHashMap<>();
    for (Host host : hosts) {
      if (!host.isHonest()) {
        liars.add(host.machine().identity().owner());
        continue;
      }
      long bugs = host.machine().monitor().value("peer_bugs");
      if (bugs > 0) {
        report.broken(new Violation(Kind.PEER_BUGS, host.toString(), bugs + " exceptions"));
      }
      if (host.machine().isUp()) {
        for (Conviction proof : host.peer().work().lies().convictions()) {
          shunned.computeIfAbsent(
              proof.liar().owner(),
              _ -> new Violation(Kind.HONEST_PEERS_SHUNNED, proof.liar().toString(), "by " + host));
        }
      }
    }
    shunned.keySet().removeAll(liars);
    shunned.values().forEach(report::broken);
  }
}
