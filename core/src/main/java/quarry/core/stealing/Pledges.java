package quarry.core.stealing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.EarliestTimer;
import quarry.core.kernel.Env;
import quarry.model.Hash;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Call;
import quarry.wire.StealingMessage.Pledge;

/**
 * Pledges idle cores to the patron: the lender that got the last result from here, or a later
 * caller. It is told whenever their number changes. There is only one, since were two to push tasks
 * at one core, one task would wait or travel back.
 */
final class Pledges {
  /** The least time between two unused rises, so that pledged cores cannot flood their patron. */
  private static final long RISE_GAP_MS = 100;

  private static final long PATRON_MS = 10_000;

  /** Anyone can call, and loading a job's code takes about this long. */
  private static final long PREPARE_GAP_MS = 250;

  /**
   * Once a job is no longer young, its service counts this many times over when it asks for another
   * peer's core. Or large jobs of about one size would keep displacing each other.
   */
  private static final int MOVING_COST = 4;

  private static final int MAX_YIELDS = 8;

  /** So many more loans for a small job are welcome from one caller. */
  private record Yield(Call call, int loans, long untilMs) {}

  private final Env env;
  private final Workload workload;
  private final Thief thief;
  private final EarliestTimer earliestTimer;
  private final Lru<PeerId, Yield> yields = new Lru<>(MAX_YIELDS);
  private @Nullable PeerId patron;
  private @Nullable Hash patronsJob;

  private long patronUntilMs;
  private long risenMs = Long.MIN_VALUE;
  private long preparedMs = Long.MIN_VALUE;
  private int pledged;

  /** Whether the patron has pushed a loan since the last rise that took a message. */
  private boolean isFed;

  private Room pledgedRoom = Room.of(0);
  private long pledgedSpeed;

  Pledges(Env env, Workload workload, Thief thief) {
    this.env = env;
    this.workload = workload;
    this.thief = thief;
    earliestTimer = new EarliestTimer(env.clock(), this::changed);
  }

  void called(PeerId caller, Call call) {
    if (!workload.accepting()
        || Integer.compareUnsigned(call.getMemoryMib(), workload.heapMib()) > 0) {
      return;
    }
    boolean idle = workload.idleSlots() > 0;
    if (call.getHasRoot() && (idle || !yieldsTo(call))) {
      serve(caller);
      patronsJob = Hash.from(call.getJobId());
    } else if (idle) {
      thief.offered(caller, StealingMessage.Offer.newBuilder().setTasks(1).build());
    } else if (yieldsTo(call)) {
      // A guess, since the scheduler decides for each loan. What does not fit travels back.
      long larger = workload.running().stream().filter(step -> comesAfter(step, call)).count();
      int cores = Math.clamp(larger, 1, Thief.MAX_TASKS_ASKED);
      Call brief = call.toBuilder().clearSubmission().build();
      yields.put(caller, new Yield(brief, cores, env.clock().nowMs() + 2 * PledgedCores.YIELD_MS));
      send(
          caller,
          Room.of(workload.heapMib()),
          Pledge.newBuilder().setCores(cores).setJobId(call.getJobId()));
    }
    long nowMs = env.clock().nowMs();
    if (idle
        && call.hasSubmission()
        && CoreRequests.isLight(call.getSubmission())
        && nowMs >= preparedMs + PREPARE_GAP_MS) {
      preparedMs = nowMs;
      workload.prepare(call.getSubmission(), caller);
    }
  }

  void changed() {
    long nowMs = env.clock().nowMs();
    if (patron == null || (patronsJob != null && workload.isFilledBriefly(patronsJob))) {
      return;
    }
    if (nowMs >= (pledged > 0 ? risenMs + PledgedCores.PLEDGE_MS : patronUntilMs)) {
      setPatron(null);
      return;
    }
    int cores = cores();
    if (cores > pledged && !isFed && nowMs < risenMs + RISE_GAP_MS) {
      earliestTimer.ringBy(risenMs + RISE_GAP_MS);
    } else if (cores != pledged || (cores > 0 && hasNews())) {
      risenMs = cores > pledged ? nowMs : risenMs;
      isFed &= cores <= pledged;
      pledgedRoom = thief.room();
      pledgedSpeed = speed();
      send(
          patron,
          pledgedRoom,
          Pledge.newBuilder().setCores(cores - pledged).setSpeed(pledgedSpeed));
      setPledged(cores);
    }
  }

  /** A rise that a result carries costs no message, so it need not wait. */
  int raiseWithResult(PeerId lender, Hash job) {
    patronsJob = job;
    if (!lender.equals(patron)) {
      serve(lender);
      // The first pledge names the room, and so takes a message of its own.
      risenMs = Long.MIN_VALUE;
    }
    boolean isRemembered = env.clock().nowMs() < risenMs + PledgedCores.PLEDGE_MS / 2;
    int more = isRemembered && !hasNews() ? cores() - pledged : 0;
    if (more > 0) {
      risenMs = env.clock().nowMs();
      setPledged(pledged + more);
    }
    return Math.max(0, more);
  }

  /** Whether the patron has yet to hear of this peer's room or speed. */
  private boolean hasNews() {
    return !thief.room().equals(pledgedRoom)
        || Math.abs(speed() - pledgedSpeed) > PledgedCores.LIKE_SPEEDS * (double) pledgedSpeed;
  }

  private long speed() {
    return patronsJob == null ? 0 : workload.speedOn(patronsJob);
  }

  private int cores() {
    int yielding = patronsJob == null ? 0 : workload.slotsYieldingTo(patronsJob);
    int cores = thief.unclaimedSlots() + (yielding > 0 && workload.accepting() ? yielding : 0);
    return Math.clamp(cores, 0, Thief.MAX_TASKS_ASKED);
  }

  /** Whether to take a loan that the patron has pushed. */
  boolean takesPush(PeerId lender) {
    if (!lender.equals(patron)) {
      return false;
    }
    patronUntilMs = env.clock().nowMs() + PATRON_MS;
    setPledged(Math.max(0, pledged - 1));
    isFed = true;
    return cores() > 0;
  }

  /** Whether to take a loan for which this peer has offered to pause a step. */
  boolean makesRoom(PeerId lender) {
    Yield offer = yields.remove(lender);
    if (offer == null || offer.untilMs() <= env.clock().nowMs()) {
      return false;
    }
    if (offer.loans() > 1) {
      yields.put(lender, new Yield(offer.call(), offer.loans() - 1, offer.untilMs()));
    }
    return workload.idleSlots() > 0 || yieldsTo(offer.call());
  }

  void unreachable(PeerId peer) {
    if (peer.equals(patron)) {
      setPatron(null);
    }
  }

  private void serve(PeerId caller) {
    if (patron != null && pledged > 0) {
      // Even the same patron is told afresh: it calls only those of whom it has no pledge.
      send(patron, pledgedRoom, Pledge.newBuilder().setCores(-pledged));
    }
    setPatron(caller);
    patronUntilMs = env.clock().nowMs() + PATRON_MS;
  }

  private void setPatron(@Nullable PeerId peer) {
    patron = peer;
    thief.setPatron(peer);
    setPledged(0);
  }

  private void setPledged(int cores) {
    pledged = cores;
    thief.setPledged(cores > 0);
  }

  /**
   * Whether a step would pause for the job, or one of its researcher's later jobs will soon free a
   * core. A job never makes room for itself, and outside its circle only its researcher's jobs do.
   */
  private boolean yieldsTo(Call call) {
    Hash job = Hash.from(call.getJobId());
    OwnerId researcher = OwnerId.from(call.getResearcher());
    List<Demand> others =
        workload.running().stream().filter(step -> !step.job().id().equals(job)).toList();
    List<Demand> siblings =
        others.stream().filter(step -> step.researcher().equals(researcher)).toList();
    return (!(call.getInCircle() ? others : siblings).isEmpty()
            && workload.yieldsTo(researcher, call.getPriority(), weighed(call)))
        || (workload.waitMs() <= ShareRebalancer.SOON_MS
            && siblings.stream().anyMatch(step -> comesAfter(step, call)));
  }

  private static boolean comesAfter(Demand step, Call call) {
    return step.priority() != call.getPriority()
        ? step.priority() < call.getPriority()
        : step.attainedMicros() / MOVING_COST > weighed(call);
  }

  private static long weighed(Call call) {
    long micros = call.getAttainedMicros();
    long olderMicros = Math.clamp(micros - Demand.YOUNG_MICROS, 0, Long.MAX_VALUE / 64);
    return Math.min(micros, Demand.YOUNG_MICROS) + MOVING_COST * olderMicros;
  }

  private void send(PeerId to, Room room, Pledge.Builder pledge) {
    pledge.setHeapMib(room.heapMib()).addAllFullFor(room.fullFor());
    StealingMessages.send(env, to, StealingMessage.newBuilder().setPledge(pledge));
  }
}
