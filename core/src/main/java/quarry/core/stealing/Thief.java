package quarry.core.stealing;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.kernel.EarliestTimer;
import quarry.core.kernel.Env;
import quarry.core.kernel.RateLimit;
import quarry.core.members.Members;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Ask;
import quarry.wire.StealingMessage.Offer;
import quarry.wire.StealingMessage.Pass;
import quarry.wire.StealingMessage.Watch;

/**
 * Asks for work for idle cores.
 *
 * <p>It tries those of its {@link Lifelines} that may have work in turn, and then falls silent.
 *
 * <p>A request holds its cores until the answer comes, and offers must be passed up meanwhile. So
 * it asks on a guess only at first, and after that sends watches, which hold nothing. Once offers
 * have come to nothing for a while, it takes up several at a time, and gives back what is too much.
 */
final class Thief {
  static final int MAX_TASKS_ASKED = 16;
  private static final long ANSWER_MS = 400;

  /** How long into an idle spell it asks lifelines that have made no offer. */
  private static final long GUESS_MS = 80;

  /** So many of the first guesses go to this campus, where a miss costs little time. */
  private static final int NEAR_GUESSES = 6;

  /** Watches are this far apart, or a part of the spell's age: by then the boards are at work. */
  private static final long WATCH_GAP_MS = 30;

  private static final int WATCH_SLOWING = 5;
  private static final long LONGEST_WATCH_GAP_MS = 250;

  /** Anyone can name a victim, and the dials to it must leave room for this peer's own. */
  private static final long INTRODUCTION_MS = 50;

  private static final int INTRODUCTION_BURST = 8;

  /** For so long it asks only for the jobs that it has. The rest of two seconds is for any. */
  private static final long LOADED_ONLY_MS = 500;

  /** Boards know who is poorest, so for this long they alone find it a job that it lacks. */
  private static final long BOARDS_FIRST_MS = 300;

  /** For so long into an idle spell, it fetches a large job only on the word of a board. */
  private static final long BOARDS_CHOOSE_MS = 1_200;

  private static final long BACKUPS_AFTER_MS = 300;

  /** Speculative tasks count as backups, and must still reach an idle core within two seconds. */
  private static final long BACKUPS_BY_MS = 1_000;

  /** A loan is still welcome this long after it was asked for. */
  private static final long WELCOME_MS = 5_000;

  /** Offers go stale, and one request after another would use up the two seconds. */
  private static final long RACE_AFTER_MS = 400;

  private static final int MAX_RACING = 3;

  /** An offer that comes so long after the last says nothing of those before. */
  private static final long OFFER_GAP_MS = 1_000;

  private static final long NEVER = Long.MAX_VALUE;

  private record Pending(int tasks, long deadlineMs) {}

  private record Passed(PeerId victim, int tasks) {}

  private final Env env;
  private final Members members;
  private final Workload workload;
  private final Lifelines lifelines;
  private final EarliestTimer earliestTimer;
  private final JobFetches fetches;

  private final Map<PeerId, Pending> pending = new LinkedHashMap<>(4);
  private final Lru<PeerId, Pending> welcome = new Lru<>(Lifelines.SMALL_GRID);

  /** The lenders that were asked for cores for which others were asked too. */
  private final Lru<PeerId, Boolean> racing = new Lru<>(Lifelines.SMALL_GRID);

  private long racesFromMs = NEVER;
  private long offeredMs = Long.MIN_VALUE;
  private int guesses;
  private @Nullable PeerId patron;
  private boolean pledged;
  private boolean isFedByPatron;
  private Room room;
  private long idleSinceMs = NEVER;

  /** The only jobs that it asks for in the first part of this spell; none if any will do. */
  private List<Long> onlyFor = List.of();

  private long anyJobFromMs = NEVER;
  private long watchAtMs = Long.MIN_VALUE;
  private final RateLimit introductions =
      new RateLimit(INTRODUCTION_MS, INTRODUCTION_BURST * INTRODUCTION_MS);

  /** The largest offer that it passed up while idle, as another answer was due. It goes next. */
  private @Nullable Passed passedUp;

  Thief(Env env, Members members, Workload workload, Lifelines lifelines, JobFetches fetches) {
    this.fetches = fetches;
    this.lifelines = lifelines;
    this.env = env;
    this.members = members;
    this.workload = workload;
    earliestTimer = new EarliestTimer(env.clock(), this::seek);
    room = Room.of(Integer.MAX_VALUE);
    env.monitor().watchInvariants(this::checkInvariants);
  }

  private void checkInvariants() {
    if (idleSinceMs == NEVER ? !onlyFor.isEmpty() : anyJobFromMs - idleSinceMs > LOADED_ONLY_MS) {
      throw new IllegalStateException("a thief turns jobs down beyond the start of an idle spell");
    }
  }

  /** {@link Long#MAX_VALUE} if no core is idle. */
  long takesAnyJobFromMs() {
    return anyJobFromMs;
  }

  /** As of the last {@link #seek}. */
  Room room() {
    return room;
  }

  boolean hasUnclaimedSlot() {
    return unclaimedSlots() > 0;
  }

  /** The patron hears of idle cores anyway, and has enough requests from those it called. */
  void setPatron(@Nullable PeerId patron) {
    this.patron = patron;
  }

  /** While cores are pledged it asks nobody on a guess, or the tasks on their way would go back. */
  void setPledged(boolean pledged) {
    this.pledged = pledged;
  }

  void seek() {
    long nowMs = env.clock().nowMs();
    forgetSilent(nowMs);
    Room before = room;
    room = workload.room();
    if (room.exceeds(before)) {
      // Lifelines offer only what fitted when it asked.
      lifelines.unpark();
      endSpell();
    }
    if (idleSlots() == 0) {
      endSpell();
    } else if (idleSinceMs == NEVER) {
      idleSinceMs = nowMs;
      onlyFor = fetches.preferredJobs();
      anyJobFromMs = nowMs + (onlyFor.isEmpty() ? 0 : LOADED_ONLY_MS);
    }
    if (!onlyFor.isEmpty() && nowMs < anyJobFromMs) {
      earliestTimer.ringBy(anyJobFromMs);
    } else {
      onlyFor = List.of();
    }
    if (!hasUnclaimedSlot() && !(passedUp != null && mayRace())) {
      return;
    }
    if (asksOnlyColleagues()) {
      earliestTimer.ringBy(anyJobFromMs + BOARDS_FIRST_MS);
    }
    Passed offer = passedUp;
    passedUp = null;
    if (offer != null && !pending.containsKey(offer.victim())) {
      ask(offer.victim());
      return;
    } else if (!hasUnclaimedSlot()) {
      return;
    }
    PeerId guess =
        !pledged && nowMs < idleSinceMs + GUESS_MS
            ? lifelines.draw(idleSinceMs, true, guesses < NEAR_GUESSES, this::isCovered)
            : null;
    if (guess != null) {
      guesses++;
      ask(guess);
    } else if (nowMs < watchAtMs) {
      earliestTimer.ringBy(watchAtMs);
    } else {
      Optional.ofNullable(lifelines.draw(idleSinceMs, false, true, this::isCovered))
          .ifPresent(this::watch);
    }
  }

  /** An offer by way of a board. The answer may need a dial, too slow to hold a core for. */
  void introduced(PeerId board, PeerId victim, Offer offer) {
    long nowMs = env.clock().nowMs();
    if (idleSlots() > 0
        && (!offer.getOnlyBackups() || takesBackups())
        && introductions.hasRoom(nowMs)) {
      introductions.charge(nowMs, 1);
      env.network().suggestRelay(victim, board);
      watch(victim);
    }
  }

  void offered(PeerId victim, Offer offer) {
    // Were busy peers to take it up too, a victim that offers widely would be everyone's lifeline.
    if (!offer.getOnlyBackups() && (idleSlots() > 0 || lifelines.has(victim))) {
      lifelines.keep(victim);
    }
    boolean crossesPledge = pledged && victim.equals(patron) && !offer.getOnlyBackups();
    if (idleSlots() > 0 && !offer.getOnlyBackups()) {
      long nowMs = env.clock().nowMs();
      racesFromMs = offeredMs > nowMs - OFFER_GAP_MS ? racesFromMs : nowMs + RACE_AFTER_MS;
      offeredMs = nowMs;
    }
    if ((hasUnclaimedSlot() || (!offer.getOnlyBackups() && mayRace()))
        && !crossesPledge
        && !pending.containsKey(victim)
        && (!offer.getOnlyBackups() || takesBackups())) {
      ask(victim);
    } else {
      if (idleSlots() > 0
          && !crossesPledge
          && !offer.getOnlyBackups()
          && (passedUp == null || offer.getTasks() >= passedUp.tasks())) {
        passedUp = new Passed(victim, offer.getTasks());
      }
      pass(victim);
    }
  }

  private boolean mayRace() {
    if (racesFromMs == NEVER || idleSlots() == 0 || pending.size() >= MAX_RACING) {
      return false;
    } else if (racesFromMs > env.clock().nowMs()) {
      earliestTimer.ringBy(racesFromMs);
      return false;
    }
    return true;
  }

  private void pass(PeerId victim) {
    StealingMessages.send(
        env, victim, StealingMessage.newBuilder().setPass(Pass.getDefaultInstance()));
  }

  /** Asks for one task, even with no idle core. Says whether it did. */
  boolean askWhileBusy(PeerId victim, Ask.Builder ask) {
    if (!workload.accepting() || pending.containsKey(victim)) {
      return false;
    }
    // Memory is made free once the task is here, unless its own job has that.
    workload.running().stream()
        .map(step -> step.job().id().a())
        .filter(room.fullFor()::contains)
        .distinct()
        .forEach(ask::addFullFor);
    ask(victim, ask.setTasks(1).setHeapMib(workload.heapMib()));
    return true;
  }

  boolean claimAsked(PeerId lender) {
    Pending asked = welcome.remove(lender);
    if (asked != null && asked.tasks() > 1) {
      welcome.put(lender, new Pending(asked.tasks() - 1, asked.deadlineMs()));
    }
    if (racing.containsKey(lender) && idleSlots() == 0) {
      settle(lender, 1);
      return false;
    }
    return asked != null && asked.deadlineMs() > env.clock().nowMs();
  }

  void borrowed(PeerId lender) {
    settle(lender, 1);
    lifelines.workedWith(lender);
    isFedByPatron = lender.equals(patron);
    endSpell();
  }

  void fellShort(PeerId victim, int tasks, boolean parked) {
    settle(victim, tasks);
    welcome.remove(victim);
    if (parked) {
      lifelines.parkedAt(victim, true);
    }
  }

  void unreachable(PeerId peer) {
    lifelines.drop(peer);
    pending.remove(peer);
  }

  private boolean isCovered(PeerId peer) {
    return pending.containsKey(peer)
        || peer.equals(patron)
        || (asksOnlyColleagues() && !lifelines.isColleague(peer));
  }

  private boolean asksOnlyColleagues() {
    return anyJobFromMs > idleSinceMs && env.clock().nowMs() < anyJobFromMs + BOARDS_FIRST_MS;
  }

  private void endSpell() {
    passedUp = null;
    racesFromMs = NEVER;
    offeredMs = Long.MIN_VALUE;
    guesses = 0;
    anyJobFromMs = NEVER;
    onlyFor = List.of();
    idleSinceMs = NEVER;
    watchAtMs = Long.MIN_VALUE;
  }

  private int idleSlots() {
    return workload.accepting() ? workload.idleSlots() : 0;
  }

  int unclaimedSlots() {
    int slots = idleSlots();
    for (Pending asked : pending.values()) {
      slots -= asked.tasks();
    }
    return slots;
  }

  /** A backup may take as long as its last step did, which is not worth a short gap in its work. */
  private boolean takesBackups() {
    // A patron that feeds this peer pauses for its ledger, and a hand-over would pause it for
    // longer.
    long gapMs = isFedByPatron ? BACKUPS_BY_MS : workload.lastStepMs();
    return members.settled()
        && !asksOnlyColleagues()
        && idleSinceMs <= env.clock().nowMs() - Math.clamp(gapMs, BACKUPS_AFTER_MS, BACKUPS_BY_MS);
  }

  private void watch(PeerId victim) {
    long nowMs = env.clock().nowMs();
    lifelines.parkedAt(victim, false);
    long ageMs = nowMs - Math.min(idleSinceMs, nowMs);
    watchAtMs = nowMs + Math.clamp(ageMs / WATCH_SLOWING, WATCH_GAP_MS, LONGEST_WATCH_GAP_MS);
    earliestTimer.ringBy(watchAtMs);
    env.monitor().count("stealing_requests_sent", 1);
    Watch.Builder watch =
        Watch.newBuilder()
            .setBackups(takesBackups())
            .setHeapMib(room.heapMib())
            .addAllFullFor(room.fullFor())
            .addAllOnlyFor(onlyFor);
    idleMs().ifPresent(watch::setIdleMs);
    StealingMessages.send(env, victim, StealingMessage.newBuilder().setWatch(watch));
  }

  private void ask(PeerId victim) {
    boolean isRace = !hasUnclaimedSlot();
    int tasks = Math.clamp(unclaimedSlots(), 1, MAX_TASKS_ASKED);
    Ask.Builder ask = Ask.newBuilder();
    idleMs().ifPresent(ask::setIdleMs);
    ask(
        victim,
        ask.setTasks(tasks)
            .setBackups(takesBackups())
            .setHeapMib(room.heapMib())
            .addAllFullFor(room.fullFor())
            .addAllOnlyFor(onlyFor));
    if (isRace) {
      env.monitor().count("stealing_requests_raced", 1);
      pending.keySet().forEach(lender -> racing.put(lender, true));
    }
  }

  private void ask(PeerId victim, Ask.Builder ask) {
    ask.addAllLoaded(fetches.preferredJobs())
        .setAwaitsBoards(idleSinceMs > env.clock().nowMs() - BOARDS_CHOOSE_MS);
    racing.remove(victim);
    long deadlineMs = env.clock().nowMs() + ANSWER_MS;
    pending.put(victim, new Pending(ask.getTasks(), deadlineMs));
    welcome.put(victim, new Pending(ask.getTasks(), deadlineMs + WELCOME_MS));
    earliestTimer.ringBy(deadlineMs);
    env.monitor().count("stealing_requests_sent", 1);
    StealingMessages.send(env, victim, StealingMessage.newBuilder().setAsk(ask));
  }

  /** Empty if starts cost nothing here, so that any job is as good. */
  OptionalInt idleMs() {
    long nowMs = env.clock().nowMs();
    return env.workers().tenants().startMs() == 0
        ? OptionalInt.empty()
        : OptionalInt.of(Math.clamp(nowMs - Math.min(idleSinceMs, nowMs), 0, Integer.MAX_VALUE));
  }

  private void settle(PeerId victim, int tasks) {
    pending.computeIfPresent(
        victim,
        (_, asked) ->
            asked.tasks() > tasks ? new Pending(asked.tasks() - tasks, asked.deadlineMs()) : null);
  }

  private void forgetSilent(long nowMs) {
    var entries = pending.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<PeerId, Pending> asked = entries.next();
      if (asked.getValue().deadlineMs() > nowMs) {
        earliestTimer.ringBy(asked.getValue().deadlineMs());
        return;
      }
      lifelines.drop(asked.getKey());
      entries.remove();
    }
  }
}
