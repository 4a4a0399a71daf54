package quarry.sim.search;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Network;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.stealing.BoardPosition;
import quarry.core.stealing.Demand;
import quarry.sim.world.Machine;
import quarry.sim.world.World;
import quarry.wire.Message;

/** A grid of {@link Pool}s: the search for work alone, with nothing else that could help it. */
public final class Field {
  private static final int CAMPUSES = 12;
  private static final long BOOT_MS = 2_000;

  /** Long enough for peers to stop counting as newcomers. */
  private static final long WARM_UP_MS = 28_000;

  private static final long HOLDERS_MICROS = 3_600_000_000L;

  private final World world;
  private final Scheme scheme;
  private final RandomGenerator random;
  private final Tally tally;
  private final Directory directory;
  private final Demand holder;
  private final List<Pool> pools = new ArrayList<>();
  private final Set<Machine> liars = new HashSet<>();
  private final int campuses;
  private final ToIntFunction<RandomGenerator> slots;
  private long liesTold;
  private @Nullable PeerId liarsTarget;
  private @Nullable PeerId liarsGoBetween;

  /** Peers of 2 to 8 cores on 12 campuses. */
  public static Field campuses(int peers, long seed, Scheme scheme) {
    return campuses(peers, new World(seed), scheme);
  }

  public static Field campuses(int peers, World world, Scheme scheme) {
    return new Field(peers, world, scheme, CAMPUSES, random -> 2 << random.nextInt(3));
  }

  /** One-core peers on one network. */
  public static Field lab(int peers, long seed, Scheme scheme) {
    return lab(peers, new World(seed), scheme);
  }

  public static Field lab(int peers, World world, Scheme scheme) {
    return new Field(peers, world, scheme, 1, _ -> 1);
  }

  private Field(
      int peers, World world, Scheme scheme, int campuses, ToIntFunction<RandomGenerator> slots) {
    this.scheme = scheme;
    this.campuses = campuses;
    this.slots = slots;
    this.world = world;
    random = world.newRandom();
    tally = new Tally(world);
    holder = new Demand(Batch.job(newResearcher(), 0, 0), HOLDERS_MICROS);
    for (int i = 0; i < peers; i++) {
      world.addMachine(i % campuses);
    }
    directory = new Directory(world.machines());
    for (Machine machine : world.machines()) {
      world.after(random.nextLong(BOOT_MS), boot(machine)::start);
    }
    world.runFor(scheme == Scheme.BOARDS ? WARM_UP_MS : 2 * BOOT_MS);
    resetMeters();
  }

  public World world() {
    return world;
  }

  public RandomGenerator random() {
    return random;
  }

  public Tally tally() {
    return tally;
  }

  public List<Pool> pools() {
    return Collections.unmodifiableList(pools);
  }

  public Pool pool(PeerId peer) {
    return pools.get(Objects.requireNonNull(world.find(peer)).index());
  }

  public int cores() {
    return pools.stream().filter(pool -> pool.machine().isAwake()).mapToInt(Pool::slots).sum();
  }

  /** So many different peers that are awake and honest. */
  public List<Pool> draw(int count) {
    List<Pool> drawn = new ArrayList<>(pools);
    drawn.removeIf(pool -> !pool.machine().isAwake() || liars.contains(pool.machine()));
    Collections.shuffle(drawn, random);
    return List.copyOf(drawn.subList(0, count));
  }

  public OwnerId newResearcher() {
    return new OwnerId(world.cooperative().newOwner(0).key().publicKey());
  }

  /** Starts a peer that knows the others, but that none of them knows or can dial. */
  public Pool addNewcomer() {
    Pool pool = boot(world.addMachine(random.nextInt(campuses)));
    pool.start();
    return pool;
  }

  /** Crashes a peer and starts it again, knowing nothing. */
  public Pool restart(Machine machine) {
    machine.crash();
    Pool pool = boot(machine);
    pool.start();
    return pool;
  }

  /** The holders of the boards above a peer in one tree, from the lowest to the root. */
  public List<Machine> boardsAbove(Pool pool, int tree) {
    Members members = directory.seenFrom(pool.machine(), random);
    List<Machine> boards = new ArrayList<>();
    BoardPosition boardPosition =
        BoardPosition.of(pool.machine().id(), tree, BoardPosition.bitsFor(members.size()));
    for (; ; boardPosition = boardPosition.parent()) {
      boardPosition.holders(members, 1).forEach(peer -> boards.add(pool(peer).machine()));
      if (boardPosition.isRoot()) {
        return boards;
      }
    }
  }

  /** Makes the machine's boards lie, or stop lying. */
  public void setLying(Machine machine, boolean lying) {
    if (lying) {
      liars.add(machine);
    } else {
      liars.remove(machine);
    }
  }

  /** Makes lying boards name this peer alone, in place of random ones. */
  public void aimLiesAt(Machine target) {
    liarsTarget = target.id();
  }

  /** Makes lying boards name peers that do not exist, all to be reached through this one. */
  public void aimLiesThrough(Machine target) {
    liarsGoBetween = target.id();
  }

  public long liesTold() {
    return liesTold;
  }

  public void resetMeters() {
    tally.reset();
    world.network().resetMeters();
  }

  /** The most messages that a peer sent and received in one second. */
  public int peakMessagesPerS() {
    return world.machines().stream()
        .mapToInt(machine -> world.network().traffic(machine).peakMessagesPerS())
        .max()
        .orElseThrow();
  }

  Scheme scheme() {
    return scheme;
  }

  /** Whose steps keep held cores busy. */
  Demand holder() {
    return holder;
  }

  boolean isListed(PeerId peer) {
    return directory.lists(peer);
  }

  private Pool boot(Machine machine) {
    Members members = directory.seenFrom(machine, world.newRandom());
    int cores = slots.applyAsInt(random);
    Pool pool =
        machine.boot(env -> {
          Network network = (to, message) -> send(machine, env, members, to, message);
          return new Pool(this, machine, env.withNetwork(network), members, cores);
        });
    if (machine.index() < pools.size()) {
      pools.set(machine.index(), pool);
    } else {
      pools.add(pool);
    }
    return pool;
  }

  private void send(Machine from, Env env, Members members, PeerId to, Message message) {
    Supplier<List<PeerId>> strangers =
        () ->
            liarsTarget != null
                ? Collections.nCopies(BoardLies.FALSE_NAMES, liarsTarget)
                : members.sample(BoardLies.FALSE_NAMES, _ -> true).stream()
                    .map(Member::peer)
                    .toList();
    Message sent = liars.contains(from) ? BoardLies.distort(message, strangers) : message;
    if (liarsGoBetween != null && liars.contains(from)) {
      sent = BoardLies.through(sent, liarsGoBetween, env.random());
    }
    liesTold += sent.equals(message) ? 0 : 1;
    env.network().send(to, sent);
  }
}
