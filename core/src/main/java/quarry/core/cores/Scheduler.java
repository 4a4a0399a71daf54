package quarry.core.cores;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Facts;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Workers;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.wire.Payload;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * The one run queue, for steps and checks. No core idles while there is something that it may run.
 * Small jobs go first, then each {@link Turn.Kind} in order, and ordinary turns by researcher and
 * then by job.
 */
public final class Scheduler {
  /** How far into one job's queue to look for a turn that can start. */
  private static final int LOOKAHEAD = 8;

  /** After a loan that has spawned, it takes so many that do not to show that they are brief. */
  private static final int BRIEF_LOANS = 4;

  private final Env env;
  private final Payloads payloads;
  private final Runnable settle;
  private final Slots slots;
  private final Memory memory;
  private final Obstacles obstacles;
  private final Map<Hash, Account> accounts = new LinkedHashMap<>();
  private ToLongFunction<OwnerId> rank = _ -> 0;
  private Predicate<Account> isThrottled = _ -> false;
  private InputFetcher inputFetcher;
  private long serial;
  private int fetching;

  /** {@code settle} ends each event that begins here. It must call {@link #fill}. */
  public Scheduler(Env env, Payloads payloads, Runnable settle) {
    this.env = env;
    this.payloads = payloads;
    this.settle = settle;
    inputFetcher = (job, chunks, done) -> payloads.fetchFiles(job, chunks, List.of(), done);
    slots = new Slots(env.clock(), env.workers());
    memory = new Memory(env.workers(), env.clock(), slots);
    obstacles = new Obstacles(slots, memory, env.workers(), account -> isThrottled.test(account));
  }

  public Obstacles obstacles() {
    return obstacles;
  }

  public Slots slots() {
    return slots;
  }

  /** A free core serves the researcher of the lowest rank. */
  public void rankBy(ToLongFunction<OwnerId> rank) {
    this.rank = rank;
  }

  public void fetchInputsBy(InputFetcher fetcher) {
    inputFetcher = fetcher;
  }

  /** Holds back the ordinary turns of the accounts that pass the test. */
  public void throttleBy(Predicate<Account> isThrottled) {
    this.isThrottled = isThrottled;
  }

  /** Pair it with {@link #close}, once the account has no turns. */
  public Account open(Job job) {
    Account account = accounts.computeIfAbsent(job.id(), _ -> newAccount(job));
    account.users++;
    return account;
  }

  private Account newAccount(Job job) {
    Account account = new Account(job, env.clock().nowMs());
    for (Account other : accounts.values()) {
      if (other.job.owner().equals(job.owner())) {
        account.isLatest &= job.body().getCreatedMs() >= other.job.body().getCreatedMs();
        other.isLatest &= other.job.body().getCreatedMs() >= job.body().getCreatedMs();
      }
    }
    return account;
  }

  public void close(Account account) {
    if (--account.users == 0) {
      accounts.remove(account.job.id());
      memory.closed(account);
    }
  }

  /** The free slots that no turn is fetching payloads for. */
  public int idleSlots() {
    return Math.max(0, slots.free() - fetching);
  }

  /** The busy slots that a loan of the job would get at once. None if another job's step waits. */
  public int slotsYieldingTo(Hash job) {
    for (Account other : accounts.values()) {
      if (!other.queue.isEmpty() && (other.hasOwnTurns() || !other.job.id().equals(job))) {
        return 0;
      }
    }
    Account account = accounts.get(job);
    return account == null ? 0 : slots.checksYieldingTo(account);
  }

  /** The most that a job may declare, if its step is to start now. */
  public int freeMib() {
    return memory.freeMib();
  }

  /** Whether the job may open a graph that takes so much of this peer's own heap. */
  public boolean hasRoomForGraph(Account account, long bytes) {
    return GraphRoom.fits(accounts.values(), account, bytes);
  }

  /** This machine could not do a task of the job, and asks for no more for a while. */
  public void cramp(Account account) {
    memory.cramp(account);
  }

  /** Those of the jobs here that have no room for another step. */
  public List<Job> withoutRoom() {
    return memory.withoutRoom(accounts.values());
  }

  /** Whether the job's next step waits for memory, and is the first to get it. */
  public boolean isMakingRoomFor(Account account) {
    return memory.isKeptFor(account);
  }

  /** Whether the job's next step waits for memory, and is not. */
  public boolean isCrowdedOut(Account account) {
    return !memory.admits(account) && !memory.isKeptFor(account);
  }

  public Turn queue(Turn turn) {
    turn.serial = serial++;
    if (!turn.errand.isMovable() && lacksPayloads(turn)) {
      fetch(turn);
    } else {
      turn.account.queue.add(turn);
    }
    return turn;
  }

  /** Starts a queued turn whose step the worker has begun, unless its memory is another's. */
  public void carryOn(Turn turn) {
    if (turn.account.queue.contains(turn)
        && !lacksPayloads(turn)
        && !memory.isKeptFrom(turn.account)) {
      turn.account.queue.remove(turn);
      start(turn);
    }
  }

  /** Pauses a running step and frees its slot, or lets it go on. */
  public void setResting(Turn turn, boolean resting) {
    turn.resting = resting;
  }

  /**
   * Frees a running step's slot and leaves it only a core that nothing else wants, or ends that.
   */
  public void setSpare(Turn turn, boolean spare) {
    turn.spare = spare;
  }

  /**
   * Has a running step cancelled once another lacks memory, and then says how long it ran. Null
   * ends that.
   */
  public void setEvictable(Turn turn, @Nullable LongConsumer evictedAfterMicros) {
    turn.evicted = evictedAfterMicros;
  }

  public void cancel(Turn turn) {
    turn.account.queue.remove(turn);
    if (turn.step != null) {
      turn.step.cancel();
    }
    end(turn);
  }

  /** Starts all that can start. Every event ends with this, mostly in cold caches: hence loops. */
  public void fill() {
    evict();
    for (Turn next = next(); next != null; next = next()) {
      next.account.queue.remove(next);
      if (lacksPayloads(next)) {
        fetch(next);
      } else {
        if (slots.free() == 0) {
          next.express = slots.fitsExpress(next.expectedMicros);
          next.favoured = next.kind == Turn.Kind.CHECK || slots.outranksAny(next.account);
          if (!next.express && next.errand.isAwaited()) {
            slots.pauseCheckOf(next.account);
          }
        }
        start(next);
      }
    }
    slots.takeTurns();
  }

  private void evict() {
    for (Turn step; (step = memory.toEvict(accounts.values(), this::firstOf)) != null; ) {
      long micros = 1000 * step.ranMs(env.clock().nowMs());
      cancel(step);
      Objects.requireNonNull(step.evicted).accept(micros);
    }
  }

  private @Nullable Turn next() {
    memory.review(accounts.values(), this::firstOf, this::compare);
    boolean free = slots.free() > 0;
    Turn best = null;
    for (Account account : accounts.values()) {
      Turn turn = account.queue.isEmpty() ? null : next(account, free);
      if (turn != null && (best == null || compare(turn, best) < 0)) {
        best = turn;
      }
    }
    return best;
  }

  /** The queue is not empty. */
  private @Nullable Turn firstOf(Account account) {
    Turn turn = account.queue.first();
    return turn.kind == Turn.Kind.ORDINARY && isThrottled.test(account) ? null : turn;
  }

  private @Nullable Turn next(Account account, boolean free) {
    if (!memory.admits(account)) {
      return null;
    }
    boolean hasSlot = free || slots.yieldsTo(account);
    int looked = 0;
    for (Turn turn : account.queue) {
      if (looked++ == LOOKAHEAD
          || (turn.kind == Turn.Kind.ORDINARY && (!hasSlot || isThrottled.test(account)))) {
        break;
      }
      boolean hasCore =
          free
              || (turn.errand.isAwaited() && slots.checksYieldingTo(account) > 0)
              || (turn.errand.overtakes() && slots.yieldsToOvertaker(account))
              || (slots.fitsExpress(turn.expectedMicros) && turn.errand.mayRunBeside())
              || ((hasSlot
                      || (turn.kind == Turn.Kind.CHECK && slots.yieldsToCheck(turn.expectedMicros)))
                  && (turn.spare || turn.errand.mayDisplace()));
      // Or one idle core would draw all of a job's tasks, and their payloads, to this peer.
      boolean mayFetch = account.fetching < slots.count() && !memory.isCramped(account);
      if (hasCore && turn.errand.mayStart() && (mayFetch || !lacksPayloads(turn))) {
        return turn;
      }
    }
    return null;
  }

  private int compare(Turn one, Turn other) {
    Account a = one.account;
    Account b = other.account;
    boolean areSiblings = a.job.owner().equals(b.job.owner());
    int byJob =
        !areSiblings
            ? Long.compare(a.attainedMicros(), b.attainedMicros())
            : a.priority() != b.priority()
                ? Integer.compare(b.priority(), a.priority())
                : Long.compare(a.servedMicros(), b.servedMicros());
    if (areSiblings && a.priority() == b.priority() && (a.isFresh() || b.isFresh())) {
      return byJob;
    } else if (slots.isSmall(a) || slots.isSmall(b)) {
      return slots.isSmall(a) == slots.isSmall(b) ? byJob : slots.isSmall(a) ? -1 : 1;
    } else if (one.kind != Turn.Kind.ORDINARY || other.kind != Turn.Kind.ORDINARY) {
      return Turn.IN_ORDER.compare(one, other);
    }
    int byResearcher =
        Long.compare(rank.applyAsLong(a.job.owner()), rank.applyAsLong(b.job.owner()));
    return byResearcher != 0 ? byResearcher : byJob;
  }

  private boolean lacksPayloads(Turn turn) {
    return turn.hold == null
        && !turn.payloads.isEmpty()
        && payloads.missingBytes(turn.payloads) > 0;
  }

  private void fetch(Turn turn) {
    setFetching(turn, true);
    turn.errand.fetching();
    turn.hold =
        payloads.fetch(
            turn.account.job,
            turn.payloads,
            fetched -> {
              setFetching(turn, false);
              if (fetched.missing().isEmpty()) {
                turn.account.queue.add(turn);
              } else {
                end(turn);
                if (payloads.lackedRoomFor(fetched.missing())) {
                  memory.cramp(turn.account);
                }
              }
              turn.errand.fetched(fetched);
              settle.run();
            });
  }

  private void start(Turn turn) {
    Job job = turn.account.job;
    if (turn.hold == null && !turn.payloads.isEmpty()) {
      turn.hold = payloads.hold(job, turn.payloads);
    }
    slots.add(turn);
    memory.started(turn.account);
    StepOrder order = turn.account.leads().addTo(turn.errand.start());
    turn.started(
        env.workers().run(job, order, report -> stepped(turn, order, timed(turn, report))),
        env.clock().nowMs());
    if (job.inputBytes() > 0) {
      supplyInputs(turn, order);
    }
  }

  private void supplyInputs(Turn turn, StepOrder order) {
    Workers.Step step = Objects.requireNonNull(turn.step);
    StepInputs.Listener listener =
        new StepInputs.Listener() {
          @Override
          public void waits(boolean waits) {
            turn.awaitsInput = waits;
            settle.run();
          }

          @Override
          public long ranMs() {
            return turn.ranMs(env.clock().nowMs());
          }

          @Override
          public void lacks(String trouble) {
            step.cancel();
            stepped(turn, order, timed(turn, StepReport.newBuilder().setTrouble(trouble).build()));
          }
        };
    turn.inputs = new StepInputs(env, payloads, inputFetcher, turn.account.job.id(), listener);
    step.supplyFrom(turn.inputs);
  }

  /** A worker that dies reports no time, and its job must pay for the core all the same. */
  private StepReport timed(Turn turn, StepReport report) {
    long micros = Math.max(report.getCpuMicros(), 1000 * turn.ranMs(env.clock().nowMs()));
    return report.hasTrouble() ? report.toBuilder().setCpuMicros(micros).build() : report;
  }

  private void stepped(Turn turn, StepOrder order, StepReport report) {
    turn.account.leads().stepped(order, report);
    if (turn.kind != Turn.Kind.CHECK) {
      if (report.hasGraph() && !order.getTask().getTile()) {
        turn.account.briefLoansOwed = BRIEF_LOANS;
      } else if (report.hasOutcome() && turn.errand.isAwaited()) {
        turn.account.briefLoansOwed = Math.max(0, turn.account.briefLoansOwed - 1);
      }
      turn.account.longestStepMs =
          Math.max(turn.account.longestStepMs, report.getCpuMicros() / 1000);
    }
    List<Payload> made = Facts.payloads(report.getOutcome(), report.getGraph());
    // Until those who need them have said so.
    Payloads.Hold hold = payloads.hold(turn.account.job, made);
    end(turn);
    if (report.hasTrouble()) {
      memory.cramp(turn.account);
    }
    slots.charge(turn.account, report.getCpuMicros());
    try {
      turn.errand.done(report);
      settle.run();
    } finally {
      hold.release();
    }
  }

  private void end(Turn turn) {
    slots.remove(turn);
    setFetching(turn, false);
    turn.step = null;
    if (turn.inputs != null) {
      turn.inputs.close();
      turn.inputs = null;
    }
    if (turn.hold != null) {
      turn.hold.release();
      turn.hold = null;
    }
  }

  private void setFetching(Turn turn, boolean now) {
    int change = Boolean.compare(now, turn.fetching);
    turn.fetching = now;
    turn.account.fetching += change;
    fetching += change;
  }
}
