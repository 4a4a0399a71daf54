package quarry.core.stealing;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.EarliestTimer;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.core.stealing.Workload.Backups;
import quarry.core.stealing.Workload.Surplus;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Ask;
import quarry.wire.StealingMessage.Idle;
import quarry.wire.StealingMessage.Offer;
import quarry.wire.StealingMessage.Shortfall;
import quarry.wire.StealingMessage.Watch;

/**
 * Lends to those who ask, and offers what is left to those who asked in vain and to the idle peers
 * that boards name. Strangers ask only when invited, so it sets the pace of the requests it gets.
 */
final class Victim {
  private static final int MAX_PARKED = Lifelines.SMALL_GRID;
  private static final int MAX_OPEN_OFFERS = 24;
  private static final int SPARE_OFFERS = 3;

  /** How long to leave alone a thief that may not have the tasks that are here. */
  private static final long REFUSED_MS = 500;

  /** An offer that is not answered this soon no longer holds back the next. */
  static final long OFFER_MS = 200;

  private static final long RETRY_MS = 50;

  /** Boards are asked for names so long before those may be used. */
  private static final long NAMES_AHEAD_MS = 300;

  private static final long NEVER = Long.MAX_VALUE;

  private record Parked(OwnerId owner, boolean near, Room room, long idleSinceMs, long fromMs) {}

  private final Env env;
  private final Members members;
  private final Workload workload;
  private final Shares shares;
  private final JobFetches fetches;
  private final Lifelines lifelines;
  private final WarmPeers warmPeers;
  private final ColdLoans coldLoans;
  private final EarliestTimer earliestTimer;

  /** The newest, and so the likeliest to be idle still, comes last. */
  private final LinkedHashMap<PeerId, Parked> parked = new LinkedHashMap<>(4);

  /** When each offer to a parked thief stops holding back the next. */
  private final Map<PeerId, Long> open = new LinkedHashMap<>(4);

  private final ReferredThieves referredThieves;
  private @Nullable OwnerId lastOffered;
  private List<Surplus> surplus = List.of();
  private int tasks;
  private int backups;
  private int seats;
  private long spareSinceMs = NEVER;

  /** An earlier offer to a stranger would only hold its core for a request that is refused. */
  private long strangersFromMs;

  private long fedIdleMs = Long.MIN_VALUE;

  Victim(
      Env env,
      Members members,
      Workload workload,
      Shares shares,
      JobFetches fetches,
      Lifelines lifelines,
      WarmPeers warmPeers,
      ColdLoans coldLoans) {
    this.warmPeers = warmPeers;
    this.coldLoans = coldLoans;
    this.lifelines = lifelines;
    this.fetches = fetches;
    this.env = env;
    this.members = members;
    this.workload = workload;
    this.shares = shares;
    earliestTimer = new EarliestTimer(env.clock(), this::offer);
    referredThieves = new ReferredThieves(env);
  }

  /** Since when it has had a use for the boards' names, or will have. */
  long spareSinceMs() {
    return strangersFromMs > spareSinceMs + NAMES_AHEAD_MS && spareSinceMs != NEVER
        ? strangersFromMs - NAMES_AHEAD_MS
        : spareSinceMs;
  }

  /** Whether boards may yet name idle peers, or are naming some that take its tasks. */
  boolean findsIdlePeers() {
    long nowMs = env.clock().nowMs();
    boolean believed =
        spareSinceMs > nowMs - ReferredThieves.NAME_LIFE_MS
            || fedIdleMs > nowMs - ReferredThieves.NAME_LIFE_MS;
    return spareSinceMs > nowMs - OFFER_MS
        || (believed && referredThieves.namedMs() > nowMs - ReferredThieves.NAME_LIFE_MS);
  }

  /** A few more names than it needs, since some will be stale. */
  int thievesWanted() {
    return Math.min(2 + (tasks > 0 ? tasks : backups), MAX_OPEN_OFFERS);
  }

  /** The least memory that one of those it wants thieves for needs. */
  int memoryMib() {
    int least = surplus.isEmpty() ? 0 : Integer.MAX_VALUE;
    for (Surplus spare : surplus) {
      least = Math.min(least, spare.demand().memoryMib());
    }
    return least;
  }

  /** The least {@link JobFetches#costOfJoining} of the jobs that it has tasks of. */
  int cost() {
    return surplus.stream()
        .filter(spare -> spare.tasks() > 0)
        .mapToInt(spare -> fetches.costOfJoining(spare.demand()))
        .min()
        .orElse(0);
  }

  int thievesWaiting() {
    return parked.size() + open.size();
  }

  int tasks() {
    return tasks;
  }

  boolean hasOnlyBackups() {
    return tasks == 0 && backups > 0;
  }

  void changed(List<Surplus> surplus) {
    this.surplus = surplus;
    // A thief that wants only other jobs gets no offer, and would have steps cut for it for ever.
    parked
        .values()
        .removeIf(it ->
            !it.room().onlyFor().isEmpty()
                && it.fromMs() <= env.clock().nowMs() - Lifelines.PARKED_MS);
    tasks = 0;
    backups = 0;
    seats = 0;
    strangersFromMs = Lifelines.isSmallGrid(members) ? Long.MIN_VALUE : NEVER;
    for (Surplus spare : surplus) {
      strangersFromMs = Math.min(strangersFromMs, coldLoans.strangersFromMs(spare.demand()));
      tasks += spare.tasks();
      backups += spare.backups();
      seats += spare.seats();
    }
    spareSinceMs = tasks + backups == 0 ? NEVER : Math.min(spareSinceMs, env.clock().nowMs());
    offer();
  }

  void asked(Identity thief, Ask ask, @Nullable OwnerId researcher) {
    requested(thief.peer());
    boolean idle = researcher == null && !ask.hasBelowCenticores();
    Predicate<Demand> wanted =
        demand ->
            idle
                || (researcher != null
                    ? researcher.equals(demand.researcher())
                    : shares.gridCores(demand) < ask.getBelowCenticores() / 100.0);
    Room room =
        new Room(ask.getHeapMib(), ask.getFullForList())
            .onlyFor(ask.getOnlyForList())
            .on(thief.peer(), members);
    long idleSinceMs = ask.hasIdleMs() ? sinceMs(ask.getIdleMs()) : Long.MIN_VALUE;
    Predicate<Demand> isWorthIt = it -> coldLoans.allow(thief.peer(), idleSinceMs, it);
    boolean mustTakeAny =
        idle && (!ask.getAwaitsBoards() || referredThieves.hasInvited(thief.peer()));
    Set<Long> loaded = new HashSet<>(ask.getLoadedList());
    Backups core = idle ? Backups.ON_IDLE_CORE : Backups.ON_BUSY_CORE;
    int lent = 0;
    for (Room left = room; lent < ask.getTasks(); lent++) {
      // A backup is for a thief that gets nothing else.
      Backups orBackup =
          !ask.getBackups() ? Backups.NONE : lent == 0 ? core : Backups.ON_FURTHER_CORE;
      Demand taken =
          lend(
              thief,
              wanted.and(left::fits).and(isWorthIt),
              loaded,
              orBackup,
              mustTakeAny && lent == 0);
      if (taken == null) {
        break;
      }
      loaded.add(taken.job().id().a());
      left = left.after(taken);
      if (fetches.divideTheGrid()) {
        lifelines.workedWith(thief.peer());
      }
    }

    if (lent > 0 && idle) {
      fedIdleMs = env.clock().nowMs();
    }
    if (lent < ask.getTasks()) {
      if (idle) {
        boolean isRefused = hasTasksFor(workload.surplus(), thief.peer(), room, idleSinceMs);
        park(thief, room, idleSinceMs, isRefused ? REFUSED_MS : 0);
      }
      Shortfall.Builder shortfall =
          Shortfall.newBuilder().setTasks(ask.getTasks() - lent).setParked(idle);
      StealingMessages.send(
          env, thief.peer(), StealingMessage.newBuilder().setShortfall(shortfall));
    }
  }

  void watched(Identity thief, Watch watch) {
    requested(thief.peer());
    Room room =
        new Room(watch.getHeapMib(), watch.getFullForList())
            .onlyFor(watch.getOnlyForList())
            .on(thief.peer(), members);
    long idleSinceMs = watch.hasIdleMs() ? sinceMs(watch.getIdleMs()) : Long.MIN_VALUE;
    park(thief, room, idleSinceMs, 0);
    if (watch.getBackups()
        && !hasTasksFor(surplus, thief.peer(), room, idleSinceMs)
        && surplus.stream().anyMatch(spare -> suits(spare, thief.peer(), room, idleSinceMs))) {
      offerTo(thief.peer());
    }
  }

  void passed(PeerId thief) {
    open.remove(thief);
    referredThieves.passed(thief);
  }

  void named(int tree, PeerId board, List<Idle> thieves) {
    referredThieves.named(tree, board, thieves);
  }

  private void requested(PeerId thief) {
    parked.remove(thief);
    open.remove(thief);
    referredThieves.requested(thief);
  }

  /** Serves the researcher with the fewest cores first, and says which job it lent a task of. */
  @Nullable Demand lend(Identity thief, Predicate<Demand> wanted) {
    return lendFirst(thief, inOrder(thief, wanted, _ -> 0), Backups.NONE, _ -> true);
  }

  /** With {@code anyJob}, the thief gets a task whatever it must fetch for that. */
  private @Nullable Demand lend(
      Identity thief,
      Predicate<Demand> wanted,
      Set<Long> loaded,
      Backups orBackup,
      boolean anyJob) {
    Predicate<Demand> isLoaded = it -> loaded.contains(it.job().id().a());
    Predicate<Demand> isWorthIt =
        isLoaded.or(it -> fetches.isWorthFetching(it, thief.peer(), false));
    Predicate<Demand> isWorthABackup =
        isLoaded.or(it -> fetches.isWorthFetching(it, thief.peer(), true));
    List<Demand> demands =
        inOrder(thief, wanted, it -> isLoaded.test(it) ? 0 : fetches.costOfJoining(it));
    Demand lent = lendFirst(thief, demands, Backups.NONE, anyJob ? _ -> true : isWorthIt);
    return lent == null && orBackup != Backups.NONE
        ? lendFirst(thief, demands, orBackup, isWorthABackup.or(it -> anyJob && hasUnheld(it)))
        : lent;
  }

  /** Speculative tasks count as backups, but are no second runs. */
  private boolean hasUnheld(Demand demand) {
    return workload.surplus().stream()
        .anyMatch(it -> it.unheld() > 0 && it.demand().job().id().equals(demand.job().id()));
  }

  private List<Demand> inOrder(
      Identity thief, Predicate<Demand> wanted, ToIntFunction<Demand> cost) {
    return workload.surplus().stream()
        .map(Surplus::demand)
        .filter(wanted)
        .sorted(
            Comparator.<Demand, Boolean>comparing(
                    it -> !warmPeers.has(thief.peer(), it.researcher()))
                .thenComparingInt(cost)
                .thenComparing(shares.poorestFirst())
                .thenComparing(Demand.IN_TURN))
        .toList();
  }

  private @Nullable Demand lendFirst(
      Identity thief, List<Demand> demands, Backups backups, Predicate<Demand> allowed) {
    for (Demand demand : demands) {
      if (allowed.test(demand) && workload.lend(thief, demand.job(), backups)) {
        warmPeers.sendsTo(thief.peer(), demand.job(), true);
        return demand;
      }
    }
    return null;
  }

  private boolean hasTasksFor(List<Surplus> surplus, PeerId thief, Room room, long idleSinceMs) {
    for (Surplus spare : surplus) {
      if (spare.tasks() > 0 && suits(spare, thief, room, idleSinceMs)) {
        return true;
      }
    }
    return false;
  }

  private boolean suits(Surplus spare, PeerId thief, Room room, long idleSinceMs) {
    return room.fits(spare.demand()) && coldLoans.allow(thief, idleSinceMs, spare.demand());
  }

  private long sinceMs(int idleMs) {
    return env.clock().nowMs() - Integer.toUnsignedLong(idleMs);
  }

  private void park(Identity thief, Room room, long idleSinceMs, long restMs) {
    parked.putLast(
        thief.peer(),
        new Parked(
            thief.owner(),
            thief.campus().equals(env.self().campus()),
            room,
            idleSinceMs,
            env.clock().nowMs() + restMs));
    Quota.trim(parked, MAX_PARKED, Parked::owner);
  }

  private void offer() {
    if (tasks + backups == 0 || (parked.isEmpty() && !referredThieves.hasNames())) {
      return;
    }
    long nowMs = env.clock().nowMs();
    open.values().removeIf(deadlineMs -> deadlineMs <= nowMs);
    // Names from boards go stale, so tasks that lifelines have left over get more offers.
    boolean late = tasks > 0 && nowMs >= spareSinceMs + OFFER_MS;
    int wanted = Math.min(Math.max(tasks + seats, 1) + (late ? SPARE_OFFERS : 0), MAX_OPEN_OFFERS);
    while (tasks > 0 && open.size() < wanted && offerToParked(nowMs)) {}
    // Parked thieves may all have found work since, so late tasks do not wait for their answers.
    if (nowMs >= strangersFromMs) {
      referredThieves.invite(onOffer(), late ? wanted : wanted - open.size(), late);
    }
    if (referredThieves.hasNames() || parked.values().stream().anyMatch(this::mayFit)) {
      earliestTimer.ringBy(nowMs + RETRY_MS);
    }
  }

  private boolean mayFit(Parked thief) {
    return surplus.stream().anyMatch(it -> it.tasks() > 0 && thief.room().fits(it.demand()));
  }

  /**
   * Owners take turns, or one with many machines could draw every offer. Then this campus is first.
   */
  private boolean offerToParked(long nowMs) {
    Map.Entry<PeerId, Parked> best = null;
    int bestMerit = -1;
    for (Map.Entry<PeerId, Parked> entry : parked.reversed().entrySet()) {
      Parked thief = entry.getValue();
      int merit = (thief.owner().equals(lastOffered) ? 0 : 2) + (thief.near() ? 1 : 0);
      if (thief.fromMs() <= nowMs
          && merit > bestMerit
          && hasTasksFor(surplus, entry.getKey(), thief.room(), thief.idleSinceMs())) {
        best = entry;
        bestMerit = merit;
      }
    }
    if (best != null) {
      lastOffered = best.getValue().owner();
      parked.remove(best.getKey());
      open.put(best.getKey(), nowMs + OFFER_MS);
      offerTo(best.getKey());
    }
    return best != null;
  }

  private void offerTo(PeerId thief) {
    StealingMessages.send(env, thief, StealingMessage.newBuilder().setOffer(onOffer()));
  }

  private Offer onOffer() {
    return Offer.newBuilder().setOnlyBackups(tasks == 0).setTasks(tasks).build();
  }
}
