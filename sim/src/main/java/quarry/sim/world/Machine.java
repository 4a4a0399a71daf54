package quarry.sim.world;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signer;
import quarry.core.identity.SigningKey;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.members.Rosters;
import quarry.model.Hash;
import quarry.wire.MemberCertificate;

/** A simulated computer, with its key, disk and clocks, and the things that can happen to it. */
public final class Machine {
  private static final long MAX_CLOCK_ORIGIN_US = 1L << 40;

  /** What the monotonic clock does during a pause. Operating systems differ. */
  public enum SleepClock {
    STANDS_STILL,
    LEAPS
  }

  final Lane lane;
  final Clocks clocks;
  final Port port = new Port();
  Runnable afterEvent = () -> {};

  private final World world;
  private final int index;
  private final int campus;
  private final Cooperative.Owner owner;
  private final SplittableRandom random;
  private final SigningKey key;
  private final SimDisk disk;
  private final ThreadBook thread = new ThreadBook();
  private final SimHeap heap = new SimHeap();
  private final SimMonitor monitor = new SimMonitor(this);
  private Function<Env, ? extends Program> launcher = _ -> (_, _) -> {};
  private Function<Env, Env> wrappers = env -> env;
  private @Nullable Line line;
  private Signer signer;
  private SimProcess process;
  private Env env;
  private boolean powered = true;
  private boolean steady = true;
  private double speed = 1;
  private int cores = 1;
  private int moves;
  private String address;

  Machine(World world, Lane lane, int index, int campus, Cooperative.Owner owner) {
    this.world = world;
    this.lane = lane;
    clocks = new Clocks(lane);
    this.index = index;
    this.campus = campus;
    this.owner = owner;
    random = world.newRandom();
    address = "m" + index + ":1";
    key = charging(world.cooperative().newKey());
    signer = world.cooperative().signer(owner, key);
    disk = new SimDisk(this, random.split());
    process = new SimProcess(this, 0);
    process.alive = false;
    env = newEnv();
  }

  public World world() {
    return world;
  }

  /** The storage that its member list shares with others. */
  public Rosters rosters() {
    return lane.rosters();
  }

  /**
   * Runs an action of this machine that touches more than the machine: at once, or in a parallel
   * world within a millisecond, when no other machine is running.
   */
  public void alone(Runnable action) {
    world.alone(lane, action);
  }

  /**
   * As {@link #alone}, for an action that only feeds a meter which no event reads. Such actions run
   * one at a time, but beside the machines, and are done when {@link World#runFor} returns.
   */
  public void measure(Runnable action) {
    world.measure(lane, action);
  }

  /** Its place in {@link World#machines}. */
  public int index() {
    return index;
  }

  public int campus() {
    return campus;
  }

  public Cooperative.Owner owner() {
    return owner;
  }

  public Identity identity() {
    return signer.identity();
  }

  /** Its member's new certificate, from the next boot on. */
  public void renew(MemberCertificate certificate) {
    signer = world.cooperative().signer(new Cooperative.Owner(owner.key(), certificate), key);
  }

  public PeerId id() {
    return signer.identity().peer();
  }

  public String address() {
    return address;
  }

  /** This machine as a member at its present address, for a list of contacts. */
  public Member member() {
    return new Member(identity(), new Member.Presence(address, List.of(), steady));
  }

  /** What it says of itself when it is next announced. */
  public void setSteady(boolean steady) {
    this.steady = steady;
  }

  /** Whether the list has this machine at its present address. */
  public boolean isFoundIn(Members list) {
    Member known = list.find(id());
    return known != null && known.presence().address().equals(address);
  }

  /** Only {@link Socket}s and clients' requests go through it. */
  public void setLine(Line line) {
    this.line = line;
  }

  public boolean hasLine() {
    return line != null;
  }

  public Line line() {
    return Objects.requireNonNull(line, "the machine has no line");
  }

  /** Keeps the program's thread busy for that much longer. */
  public void spend(long cpuUs) {
    process.spend(cpuUs);
  }

  public ThreadBook thread() {
    return thread;
  }

  public SimDisk disk() {
    return disk;
  }

  public SimHeap heap() {
    return heap;
  }

  public SimMonitor monitor() {
    return monitor;
  }

  /** What the latest boot gave the program. */
  public Env env() {
    return env;
  }

  public double speed() {
    return speed;
  }

  /** Its workers' starts share so many with its steps. */
  public void setCores(int cores) {
    this.cores = Math.max(1, cores);
  }

  int cores() {
    return cores;
  }

  /** How fast steps that start from now on burn fuel. */
  public void setSpeed(double speed) {
    this.speed = speed;
  }

  public int runningSteps() {
    return process.workers.running();
  }

  /** The running steps that are not paused. */
  public int busySteps() {
    return process.workers.busy();
  }

  /** The busy steps that still wait for their job's code to load. */
  public int loadingSteps() {
    return process.workers.loading();
  }

  /** How many steps the latest process has started. */
  public long startedSteps() {
    return process.workers.started;
  }

  /** Lets a fault stand between later boots' programs and their workers, network or disk. */
  public void wrap(UnaryOperator<Env> wrapper) {
    wrappers = wrappers.andThen(wrapper);
  }

  /**
   * Runs the observer after each event that it handles, and when it starts or stops being awake.
   */
  public void afterEachEvent(Runnable observer) {
    afterEvent = observer;
  }

  /** Starts a process. The launcher builds and starts the program, now and at each restart. */
  public <P extends Program> P boot(Function<Env, P> launcher) {
    if (isUp()) {
      throw new IllegalStateException(this + " is running already");
    }
    this.launcher = launcher;
    powered = true;
    process = new SimProcess(this, random.nextLong(MAX_CLOCK_ORIGIN_US));
    env = wrappers.apply(newEnv());
    P program = launcher.apply(env);
    process.program = program;
    afterEvent.run();
    return program;
  }

  public void restart() {
    boot(launcher);
  }

  /** Whether a process exists, even a paused one. */
  public boolean isUp() {
    return process.alive;
  }

  public boolean isPaused() {
    return clocks.isPaused();
  }

  public boolean isAwake() {
    return process.alive && !isPaused();
  }

  /** Kills the process. Its links are reset and dials are refused, so others soon hear of it. */
  public void crash() {
    stop();
    world.network().connections.drop(this, true);
  }

  /** The machine goes without a word. Others learn of it only from their own timeouts. */
  public void powerOff() {
    stop();
    powered = false;
    world.network().connections.drop(this, false);
  }

  /** Freezes the process and its workers. Messages wait for it while their links last. */
  public void pause(SleepClock clock) {
    if (isAwake()) {
      clocks.pause(clock);
      afterEvent.run();
    }
  }

  public void resume() {
    if (isPaused()) {
      clocks.resume();
      process.awake();
      afterEvent.run();
    }
  }

  /** Sets the wall clock forward or back. */
  public void shiftWallClock(long byMs) {
    clocks.shiftWall(byMs);
  }

  /** Makes the monotonic clock leap. Timers that are set already keep their true times. */
  public void leapClock(long byMs) {
    clocks.leap(byMs);
  }

  /** Moves to another network: its links die silently, and its old address leads nowhere. */
  public void changeAddress() {
    address = "m" + index + "-" + ++moves + ":1";
    world.network().connections.drop(this, false);
  }

  public boolean isPowered() {
    return powered;
  }

  SimProcess process() {
    return process;
  }

  private void stop() {
    process.stop();
    resume();
    disk.loseUnsynced();
    afterEvent.run();
  }

  private Env newEnv() {
    SimProcess sender = process;
    return new Env(
        signer,
        world.cooperative().newTrust(process, world.costs().verifyUs()),
        process,
        (to, message) -> world.network().send(sender, to, message),
        disk,
        disk.payloads(),
        process.workers,
        world.heap,
        random.split(),
        monitor);
  }

  private SigningKey charging(SigningKey free) {
    return new SigningKey() {
      @Override
      public Hash publicKey() {
        return free.publicKey();
      }

      @Override
      public ByteString sign(Hash digest) {
        process.spend(world.costs().signUs());
        return free.sign(digest);
      }
    };
  }

  /** Maps keyed by machines must iterate in the same order in every run. */
  @Override
  public int hashCode() {
    return index;
  }

  @Override
  public boolean equals(Object other) {
    return this == other;
  }

  @Override
  public String toString() {
    return "m" + index + "/" + id();
  }
}
