package quarry.sim.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.core.stealing.Demand;
import quarry.core.stealing.Workload;
import quarry.model.Hash;
import quarry.sim.search.Batch.Piece;
import quarry.sim.world.Machine;
import quarry.sim.world.Program;
import quarry.wire.Message;
import quarry.wire.Submission;
import quarry.wire.WorkMessage;

/** A peer that has cores, ready tasks and a search for work, and no loans, checks or results. */
public final class Pool implements Workload, Program {
  private static final Message LOAN =
      Message.newBuilder().setWork(WorkMessage.getDefaultInstance()).build();

  /** A held core's step is taken to be this old. */
  private static final long HELD_WAIT_MS = 30_000;

  /** A real peer gives back a loan that it has not begun in about this time. */
  private static final long STUCK_MS = 1_500;

  public static final int HEAP_MIB = 1024;

  private static final int LESS_SERVED_BY = 3;
  private static final long MARGIN_MICROS = 300_000;

  private static final class Step {
    final Piece piece;
    final long tookMs;
    long leftMs;
    long sinceMs;
    Clock.@Nullable Timer timer;

    Step(Piece piece, long tookMs) {
      this.piece = piece;
      this.tookMs = tookMs;
      leftMs = tookMs;
    }

    Demand demand() {
      return piece.batch().demand();
    }
  }

  private record Loan(PeerId lender, Piece piece, boolean givenBack) {}

  private final Field field;
  private final Machine machine;
  private final Env env;
  private final int slots;
  private final Scheme.Search search;
  private final Map<Hash, ArrayDeque<Piece>> ready = new LinkedHashMap<>(2);
  private final List<Step> running = new ArrayList<>(0);
  private final List<Step> paused = new ArrayList<>(0);

  /** Loans on their way here. The message that stands for one only says who sent it. */
  private final List<Loan> incoming = new ArrayList<>(0);

  /** A fresh loan runs next, whatever its rank, and is not lent on. */
  private final ArrayDeque<Piece> fresh = new ArrayDeque<>(0);

  private final ArrayDeque<Piece> backups = new ArrayDeque<>(0);
  private final Set<Batch> loaded = new HashSet<>(0);
  private Predicate<Identity> refused = _ -> false;
  private int heldSlots;
  private boolean accepting = true;

  Pool(Field field, Machine machine, Env env, Members members, int slots) {
    this.field = field;
    this.machine = machine;
    this.env = env;
    this.slots = slots;
    search = field.scheme().create(env, members, this);
  }

  void start() {
    search.start().run();
  }

  public Machine machine() {
    return machine;
  }

  public void submit(Batch... batches) {
    for (Batch batch : batches) {
      queue(batch.root());
    }
    dispatch();
  }

  /** Submits the batch as the root of a job, for which this peer gathers others. */
  public void lead(Batch batch) {
    search.finder().gather(batch.demand());
    submit(batch);
  }

  /** Adds a task that only another peer may run, and only as a last resort. */
  public void submitBackup(Batch batch) {
    backups.add(batch.root());
    dispatch();
  }

  /** Keeps so many cores busy with a step that never ends, and frees the rest. */
  public void hold(int cores) {
    heldSlots = Math.min(cores, slots);
    dispatch();
  }

  /** Forgets its ready tasks. */
  void drop() {
    ready.clear();
    dispatch();
  }

  public void setAccepting(boolean accepting) {
    this.accepting = accepting;
    dispatch();
  }

  public void refuse(Predicate<Identity> thieves) {
    refused = thieves;
  }

  @Override
  public List<Surplus> surplus() {
    List<Surplus> surplus = new ArrayList<>(ready.size());
    ready
        .values()
        .forEach(
            pieces -> surplus.add(new Surplus(demand(pieces), pieces.size(), 0, pieces.size(), 0)));
    if (!backups.isEmpty()) {
      surplus.add(new Surplus(demand(backups), 0, backups.size(), 0, 0));
    }
    return surplus;
  }

  public int slots() {
    return slots;
  }

  @Override
  public int idleSlots() {
    return Math.max(0, slots - heldSlots - running.size());
  }

  @Override
  public long waitMs() {
    if (idleSlots() > 0) {
      return 0;
    }
    return running.isEmpty() ? HELD_WAIT_MS : 1 + field.world().nowMs() - running.getLast().sinceMs;
  }

  @Override
  public long lastStepMs() {
    return 0;
  }

  @Override
  public boolean accepting() {
    return accepting;
  }

  @Override
  public List<Demand> running() {
    List<Demand> all = new ArrayList<>(slots);
    running.forEach(step -> all.add(step.demand()));
    for (int i = 0; i < heldSlots; i++) {
      all.add(field.holder());
    }
    return all;
  }

  @Override
  public int heapMib() {
    return HEAP_MIB;
  }

  @Override
  public boolean yieldsTo(OwnerId researcher, int priority, long attainedMicros) {
    return yielding(new Demand(Batch.job(researcher, 0, priority), attainedMicros)) != null;
  }

  @Override
  public void prepare(Submission submission, PeerId source) {
    env.monitor().count("jobs_prepared", 1);
  }

  @Override
  public void thievesArrived() {}

  @Override
  public boolean lend(Identity thief, Job job, Backups orBackup) {
    if (refused.test(thief)) {
      return false;
    }
    Piece piece = take(job, true);
    piece =
        piece == null && orBackup != Backups.NONE && orBackup != Backups.ON_FURTHER_CORE
            ? backups.poll()
            : piece;
    if (piece == null) {
      return false;
    }
    send(thief.peer(), piece, false);
    search.finder().changed();
    return true;
  }

  @Override
  public void receive(Identity from, Message message) {
    if (message.hasStealing()) {
      if (message.getStealing().hasAsk()
          || message.getStealing().hasWatch()
          || message.getStealing().hasPledge()) {
        field.tally().asked(machine);
      }
      search.receive().accept(from, message.getStealing());
      return;
    }
    for (Loan loan : incoming) {
      if (loan.lender().equals(from.peer())) {
        incoming.remove(loan);
        if (loan.givenBack()) {
          queue(loan.piece());
          dispatch();
          return;
        } else if (!search.finder().claimAsked(from.peer())) {
          send(from.peer(), loan.piece(), true);
          return;
        }
        field.tally().lent(idleSlots() == 0 && yielding(loan.piece().batch().demand()) == null);
        fresh.add(loan.piece());
        if (idleSlots() == 0) {
          env.clock().after(STUCK_MS, () -> release(loan.piece()));
        }
        search.finder().borrowed(from, loan.piece().batch().job);
        dispatch();
        return;
      }
    }
  }

  @Override
  public void unreachable(PeerId peer) {
    search.unreachable().accept(peer);
  }

  @Override
  public boolean canDial(Machine other) {
    return field.isListed(other.id());
  }

  private void send(PeerId to, Piece piece, boolean givenBack) {
    field.pool(to).incoming.add(new Loan(machine.id(), piece, givenBack));
    env.network().send(to, LOAN);
  }

  private static Demand demand(ArrayDeque<Piece> pieces) {
    return pieces.getFirst().batch().demand();
  }

  private void release(Piece loan) {
    if (fresh.remove(loan)) {
      queue(loan);
      dispatch();
    }
  }

  private void queue(Piece piece) {
    ready.computeIfAbsent(piece.batch().job.id(), _ -> new ArrayDeque<>()).add(piece);
  }

  private @Nullable Piece take(Job job, boolean shallowest) {
    ArrayDeque<Piece> pieces = ready.get(job.id());
    if (pieces == null) {
      return null;
    }
    Piece piece = shallowest ? pieces.removeFirst() : pieces.removeLast();
    if (pieces.isEmpty()) {
      ready.remove(job.id());
    }
    return piece;
  }

  private @Nullable Piece next() {
    if (!fresh.isEmpty()) {
      return fresh.remove();
    }
    return ready.values().stream()
        .map(Pool::demand)
        .min(
            Comparator.<Demand>comparingLong(demand -> search.finder().rank(demand.researcher()))
                .thenComparing(Demand.IN_TURN))
        .map(demand -> take(demand.job(), false))
        .orElse(null);
  }

  private void dispatch() {
    for (Piece piece = firstToYieldTo(); piece != null; piece = firstToYieldTo()) {
      pause(Objects.requireNonNull(yielding(piece.batch().demand())));
      run(piece);
    }
    while (idleSlots() > 0) {
      Piece piece =
          paused.isEmpty() ? next() : takeIf(demand -> outranks(demand, paused.getLast().demand()));
      if (piece != null) {
        run(piece);
      } else if (!paused.isEmpty()) {
        resume(paused.removeLast());
      } else {
        break;
      }
    }
    search.finder().changed();
  }

  private @Nullable Piece firstToYieldTo() {
    return idleSlots() > 0 ? null : takeIf(demand -> yielding(demand) != null);
  }

  private @Nullable Piece takeIf(Predicate<Demand> wanted) {
    if (!fresh.isEmpty() && wanted.test(demand(fresh))) {
      return fresh.remove();
    }
    return ready.values().stream()
        .map(Pool::demand)
        .filter(wanted)
        .min(Demand.IN_TURN)
        .map(demand -> take(demand.job(), false))
        .orElse(null);
  }

  /** The step that would pause for such a job. */
  private @Nullable Step yielding(Demand demand) {
    return running.stream()
        .filter(step -> outranks(demand, step.demand()))
        .findFirst()
        .orElse(null);
  }

  /** Only within one researcher's share. */
  private static boolean outranks(Demand one, Demand other) {
    return one.researcher().equals(other.researcher())
        && (one.priority() != other.priority()
            ? one.priority() > other.priority()
            : LESS_SERVED_BY * one.attainedMicros() + MARGIN_MICROS < other.attainedMicros());
  }

  private void run(Piece piece) {
    resume(new Step(piece, piece.batch().begin(piece, env.random(), field.world().nowMs())));
  }

  private void resume(Step step) {
    Piece piece = step.piece;
    step.sinceMs = field.world().nowMs();
    running.add(step);
    field.tally().began(piece, loaded.add(piece.batch()));
    step.timer =
        env.clock()
            .after(
                step.leftMs,
                () -> {
                  running.remove(step);
                  field.tally().ended(piece);
                  piece
                      .batch()
                      .end(piece, step.tookMs, env.random(), field.world().nowMs())
                      .forEach(this::queue);
                  dispatch();
                });
  }

  private void pause(Step step) {
    Objects.requireNonNull(step.timer).cancel();
    step.leftMs = Math.max(0, step.leftMs - (field.world().nowMs() - step.sinceMs));
    running.remove(step);
    paused.add(step);
    field.tally().ended(step.piece);
  }
}
