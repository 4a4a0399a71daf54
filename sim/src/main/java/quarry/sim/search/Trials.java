package quarry.sim.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import quarry.core.identity.OwnerId;
import quarry.sim.history.Spread;
import quarry.sim.world.Machine;

/** The experiments on how long ready tasks and idle cores take to meet. */
public final class Trials {
  /** A task that has waited this long is given up on, and counted as having waited so. */
  public static final long GIVE_UP_MS = 10_000;

  private static final int ROOTS = Integer.MAX_VALUE;
  private static final long LONG_MS = 600_000;
  private static final long STORM_MS = 10_000;
  private static final long STORM_WAVE_MS = 500;
  private static final int STORM_WAVE_TASKS = 10;
  private static final int BURST_TASKS_PER_HOLDER = 50;

  /** The waits, in seconds, and the peaks of load meanwhile. */
  public record Result(
      List<Double> waitsS, int requestsPerS, int messagesPerS, int faults, long liesTold) {
    public Spread waits() {
      return Spread.of(waitsS);
    }
  }

  /** A task, and since when an idle core has existed beside it. */
  private record Wait(Batch task, long fromMs) {}

  private final Field field;
  private final Trouble trouble;
  private final OwnerId researcher;
  private final List<Wait> waits = new ArrayList<>();
  private int faults;

  public Trials(Field field, Trouble trouble) {
    this.field = field;
    this.trouble = trouble;
    researcher = field.newResearcher();
  }

  /** One peer in a hundred is busy and gets 20 tasks a second, of 50 ms to 30 s. The rest idle. */
  public Result storm() {
    List<Pool> holders = field.draw(Math.ceilDiv(field.pools().size(), 100));
    occupy(holders);
    addNewcomers(field.pools().size() / 100);
    faults += trouble.strike(field, holders, ROOTS).size();
    int waveTasks = Math.min(STORM_WAVE_TASKS, field.pools().size() / 10 + 1);
    for (Pool holder : holders) {
      for (long atMs = field.random().nextLong(STORM_WAVE_MS);
          atMs < STORM_MS;
          atMs += STORM_WAVE_MS) {
        field.world().after(atMs, () -> submit(holder, waveTasks, this::logUniformTask));
      }
    }
    field.world().runFor(STORM_MS);
    return finish();
  }

  /**
   * A task for every third peer turns up at once, 50 on a peer.
   *
   * @param scarce whether the grid is busy, but for one core each on two peers in five
   */
  public Result burst(boolean scarce) {
    int peers = field.pools().size();
    int holderCount = Math.ceilDiv(peers / 3, BURST_TASKS_PER_HOLDER);
    List<Pool> drawn = field.draw(peers);
    List<Pool> holders = drawn.subList(0, holderCount);
    if (scarce) {
      occupy(drawn);
      drawn.subList(peers - peers * 2 / 5, peers).forEach(pool -> pool.hold(pool.slots() - 1));
      field.world().runFor(3_000);
      field.resetMeters();
    }
    occupy(holders);
    addNewcomers(peers / 100);
    faults += trouble.strike(field, holders, ROOTS).size();
    holders.forEach(holder -> submit(holder, peers / 3 / holderCount, () -> task(LONG_MS)));
    return finish();
  }

  /** Every core is busy but one, and one task is ready. They take turns at coming first. */
  public Result needle(int trials) {
    occupy(field.pools());
    field.world().runFor(3_000);
    field.resetMeters();
    for (int trial = 0; trial < trials; trial++) {
      List<Pool> pair = drawPair();
      boolean taskFirst = trial % 2 == 0 || trouble == Trouble.NEWCOMERS;
      Batch task = task(1);
      Runnable ready = () -> pair.get(1).submit(task);
      Runnable idle = () -> pair.get(0).hold(pair.get(0).slots() - 1);
      (taskFirst ? ready : idle).run();
      field.world().runFor(field.random().nextLong(2_000));
      List<Machine> struck =
          trouble.strike(field, trial % 4 < 2 ? pair : pair.reversed(), trial / 4 % 3);
      faults += struck.size();
      Pool thief = trouble == Trouble.NEWCOMERS ? field.addNewcomer() : pair.get(0);
      if (trouble != Trouble.NEWCOMERS) {
        (taskFirst ? idle : ready).run();
      }
      waits.add(new Wait(task, field.world().nowMs()));
      if (!field.world().runUntil(task::isDone, GIVE_UP_MS)) {
        field.pools().forEach(Pool::drop);
      }
      thief.hold(thief.slots());
      Trouble.mend(field, struck);
      field.world().runFor(500);
    }
    return result();
  }

  /** Seconds from one large job's entering an idle grid until nine cores in ten are busy. */
  public double rampS() {
    long fromMs = field.world().nowMs();
    int cores = field.cores();
    field.draw(1).getFirst().submit(new Batch(researcher, 1000L * cores, 2, _ -> LONG_MS));
    field.world().runUntil(() -> field.tally().busyCores() >= 0.9 * cores, GIVE_UP_MS);
    return (field.world().nowMs() - fromMs) / 1000.0;
  }

  /** Here newcomers are never listed and have no relays, so two of them could never meet. */
  private List<Pool> drawPair() {
    List<Pool> pair = field.draw(2);
    return field.isListed(pair.get(1).machine().id()) ? pair : drawPair();
  }

  private static void occupy(List<Pool> pools) {
    pools.forEach(pool -> pool.hold(pool.slots()));
  }

  private void addNewcomers(int count) {
    for (int i = 0; trouble == Trouble.NEWCOMERS && i <= count; i++) {
      field.addNewcomer();
    }
  }

  private Batch task(long ms) {
    return new Batch(researcher, 1, 1, _ -> ms);
  }

  private Batch logUniformTask() {
    return task((long) (50 * StrictMath.pow(600, field.random().nextDouble())));
  }

  private void submit(Pool holder, int count, Supplier<Batch> maker) {
    Batch[] tasks = new Batch[count];
    for (int i = 0; i < count; i++) {
      tasks[i] = maker.get();
      waits.add(new Wait(tasks[i], field.world().nowMs()));
    }
    holder.submit(tasks);
  }

  private Result finish() {
    field
        .world()
        .runUntil(() -> waits.stream().allMatch(wait -> wait.task().startedMs() >= 0), GIVE_UP_MS);
    return result();
  }

  private Result result() {
    List<Double> waitsS = new ArrayList<>();
    for (Wait wait : waits) {
      long startedMs = wait.task().startedMs();
      waitsS.add(
          (startedMs < 0 ? GIVE_UP_MS : Math.min(GIVE_UP_MS, startedMs - wait.fromMs())) / 1000.0);
    }
    return new Result(
        waitsS,
        field.tally().peakRequestsPerS(),
        field.peakMessagesPerS(),
        faults,
        field.liesTold());
  }
}
