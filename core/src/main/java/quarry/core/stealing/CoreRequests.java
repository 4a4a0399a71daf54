package quarry.core.stealing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.EarliestTimer;
import quarry.core.kernel.Env;
import quarry.core.kernel.RateLimit;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.stealing.Workload.Surplus;
import quarry.model.Hash;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Call;
import quarry.wire.Submission;

/**
 * Calls peers to a young job. The host of its root calls many for their idle cores, before it has a
 * task to give. Busy cores are asked of the job's circle, which is the few peers closest to its ID:
 * each worker that a job reaches has to load and compile it, which can cost more than the job.
 */
final class CoreRequests {
  /** On a large grid most of them cost a dial. */
  private static final int CALLED_IN_LARGE_GRID = 32;

  private static final int CALLED_WHEN_HELD_UP = 8;

  /** The size of a circle, over the root of the job's seconds of CPU time. */
  private static final double CIRCLE = 3;

  private static final int MAX_CIRCLE = 16;

  /** A circle takes in peers with no worker for the job, once that has had so many starts' time. */
  private static final int CIRCLE_STARTS = 8;

  /** Well over the roots on offer. A job that is forgotten is called for again at once. */
  private static final int MAX_JOBS = 256;

  /** Larger jobs are not sent ahead, to peers that may never get a task of theirs. */
  private static final int MAX_SUBMISSION_BYTES = 32 << 10;

  private static final long MAX_BLOB_BYTES = 1 << 20;

  /** The gap doubles while no busy peer makes room, and the calls end at the longest. */
  private static final long FIRST_GAP_MS = 100;

  private static final long LONGEST_GAP_MS = 4_000;

  private static final long CALL_MS = 10;
  private static final int BURST = 2 * Lifelines.SMALL_GRID;

  private static final class Cause {
    final long sinceMs;
    boolean hasRoot;
    boolean isHeldUp;
    long gapMs = FIRST_GAP_MS;
    long calledMs = Long.MIN_VALUE;

    Cause(long sinceMs) {
      this.sinceMs = sinceMs;
    }
  }

  private final Env env;
  private final Members members;
  private final Lifelines lifelines;
  private final JobFetches fetches;
  private final WarmPeers warmPeers;
  private final PledgedCores pledged;
  private final EarliestTimer earliestTimer;
  private final Lru<Hash, Cause> causes = new Lru<>(MAX_JOBS);
  private final RateLimit calls = new RateLimit(CALL_MS, BURST * CALL_MS);

  CoreRequests(
      Env env,
      Members members,
      Lifelines lifelines,
      JobFetches fetches,
      WarmPeers warmPeers,
      PledgedCores pledged,
      Runnable wake) {
    this.warmPeers = warmPeers;
    this.fetches = fetches;
    this.env = env;
    this.members = members;
    this.lifelines = lifelines;
    this.pledged = pledged;
    earliestTimer = new EarliestTimer(env.clock(), wake);
  }

  static boolean isLight(Submission submission) {
    long bytes =
        submission.getBody().getCode().getSize()
            + Job.bytesOf(submission.getBody().getInputsList());
    return submission.getSerializedSize() <= MAX_SUBMISSION_BYTES && bytes <= MAX_BLOB_BYTES;
  }

  void gather(Demand demand) {
    Cause cause = causeOf(demand.job());
    if (!cause.hasRoot) {
      cause.hasRoot = true;
      Call.Builder call = describe(demand, cause);
      if (isLight(demand.job().submission())) {
        call.setSubmission(demand.job().submission());
      }
      cause.calledMs = env.clock().nowMs();
      send(
          call,
          draw(
              demand.job(),
              Lifelines.isSmallGrid(members) ? Lifelines.SMALL_GRID : CALLED_IN_LARGE_GRID));
    }
  }

  /** Whether this peer has called for pledges to the job. */
  boolean hasGathered(Job job) {
    Cause cause = causes.get(job.id());
    return cause != null && cause.hasRoot;
  }

  /** This peer has made room for the job, so others may as well. */
  void joined(Job job) {
    causeOf(job).gapMs = FIRST_GAP_MS;
  }

  /**
   * A new census has come. Calls go on for a job whose researcher's cores are on much later ones.
   */
  void counted(List<Surplus> surplus, Shares shares) {
    causes.values().forEach(cause -> cause.isHeldUp = false);
    surplus.stream()
        .filter(spare -> spare.tasks() > 0 && shares.isHeldUp(spare.demand()))
        .map(Surplus::demand)
        .min(Demand.IN_TURN)
        .ifPresent(demand -> {
          Cause cause = causeOf(demand.job());
          cause.isHeldUp = true;
          cause.gapMs = Math.min(cause.gapMs, LONGEST_GAP_MS / 4);
        });
  }

  /** A busy peer has offered to make room for the job. */
  void answered(Hash job) {
    Cause cause = causes.get(job);
    if (cause != null) {
      cause.gapMs = FIRST_GAP_MS;
    }
  }

  /** These tasks are left when all pledges are used. */
  void changed(List<Surplus> surplus) {
    for (Surplus spare : surplus) {
      Cause cause = causes.get(spare.demand().job().id());
      if (cause == null && spare.unheld() > 0 && isBetterOffElsewhere(spare.demand())) {
        cause = causeOf(spare.demand().job());
      }
      if (cause != null && spare.tasks() > 0 && cause.gapMs < LONGEST_GAP_MS) {
        if (cause.calledMs + cause.gapMs <= env.clock().nowMs()) {
          cause.gapMs *= 2;
          callAgain(spare, cause);
        }
        earliestTimer.ringBy(cause.calledMs + cause.gapMs);
      }
    }
  }

  private void callAgain(Surplus spare, Cause cause) {
    cause.calledMs = env.clock().nowMs();
    Call.Builder call = describe(spare.demand(), cause);
    if (cause.isHeldUp) {
      send(call, draw(spare.demand().job(), Math.min(spare.tasks(), CALLED_WHEN_HELD_UP)));
    }
    int size = (int) Math.min(MAX_CIRCLE, CIRCLE * Math.sqrt(call.getAttainedMicros() / 1e6));
    // Where a share is many peers, a job that has outgrown its circle is left to claims.
    if (size < MAX_CIRCLE || !fetches.divideTheGrid()) {
      send(call.setInCircle(true), circle(spare.demand(), size, call.getAttainedMicros()));
    }
  }

  /** Peers that have a worker for the job come first, and others only once it pays for theirs. */
  private List<PeerId> circle(Demand demand, int size, long attainedMicros) {
    Job job = demand.job();
    List<PeerId> warm =
        warmPeers.of(job.owner()).stream().sorted(nearestTo(job)).limit(2L + size).toList();
    if (size == 0
        || (fetches.divideTheGrid() && !fetches.lacksHosts(demand))
        || attainedMicros / 1000 < CIRCLE_STARTS * env.workers().tenants().startMs()) {
      return warm;
    }
    return Stream.concat(warm.stream(), closestTo(job, 1 + size).stream())
        .distinct()
        .limit(Math.max(warm.size(), 1 + size))
        .toList();
  }

  /** Whether it is a new root, which its keeper has left to the peers that have a worker for it. */
  private boolean isBetterOffElsewhere(Demand demand) {
    return demand.attainedMicros() == 0
        && !warmPeers.has(env.self().peer(), demand.researcher())
        && warmPeers.hasAny(demand.researcher());
  }

  private static Comparator<PeerId> nearestTo(Job job) {
    return Comparator.comparingLong(peer -> peer.key().a() ^ job.id().a());
  }

  /** The same for all of the job's hosts, unless that would give the listed peers every job. */
  private List<PeerId> closestTo(Job job, int size) {
    List<Member> peers =
        fetches.divideTheGrid()
            ? members.sampleWith(job.runtime(), size, _ -> true)
            : members.closest(job.id(), size, it -> it.abilities().has(job.runtime()));
    return peers.stream().map(Member::peer).toList();
  }

  /** How many of so many calls may go now. A peer may host hundreds of young jobs at once. */
  private long afford(int count) {
    long nowMs = env.clock().nowMs();
    long afforded = Math.min(count, calls.affordable(nowMs));
    calls.charge(nowMs, (double) afforded);
    return afforded;
  }

  private Cause causeOf(Job job) {
    return causes.computeIfAbsent(job.id(), _ -> new Cause(env.clock().nowMs()));
  }

  /**
   * A job whose long steps have yet to end has had more than it knows: one core's time at least.
   */
  private Call.Builder describe(Demand demand, Cause cause) {
    long ageMicros = 1000 * (env.clock().nowMs() - cause.sinceMs);
    return Call.newBuilder()
        .setJobId(demand.job().id().bytes())
        .setResearcher(demand.researcher().bytes())
        .setPriority(demand.priority())
        .setAttainedMicros(Math.max(ageMicros, demand.attainedMicros()))
        .setMemoryMib(demand.job().body().getMemoryMib())
        .setHasRoot(cause.hasRoot);
  }

  /**
   * Where peers serve few jobs, warm ones go first. Lifelines are next, as their links are open.
   */
  private List<PeerId> draw(Job job, int count) {
    List<PeerId> called = new ArrayList<>(lifelines.peers());
    Collections.shuffle(called, env.random());
    if (fetches.divideTheGrid()) {
      List<PeerId> warm = warmPeers.of(job.owner());
      called.removeAll(warm);
      called.addAll(0, warm);
    }
    if (called.size() < count) {
      members
          .sampleWith(job.runtime(), count - called.size(), member -> !lifelines.has(member.peer()))
          .forEach(member -> called.add(member.peer()));
    }
    return called.subList(0, Math.min(count, called.size()));
  }

  private void send(Call.Builder call, List<PeerId> peers) {
    List<PeerId> called =
        peers.stream()
            .filter(peer -> !pledged.has(peer) && !peer.equals(env.self().peer()))
            .toList();
    StealingMessage.Builder message = StealingMessage.newBuilder().setCall(call);
    called.stream()
        .limit(afford(called.size()))
        .forEach(peer -> StealingMessages.send(env, peer, message));
  }
}
