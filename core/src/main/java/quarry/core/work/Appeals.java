package quarry.core.work;

import java.util.ArrayList;
import java.util.List;
import quarry.core.cache.Lru;
import quarry.core.graph.Root;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.stealing.WorkMatcher;
import quarry.wire.LoanMessage;
import quarry.wire.ProgressOrBuilder;

/**
 * Offers one holding's tasks to busy peers while its job is crowded out, as by needless loans.
 * Those peers would never ask. See {@link Guests} for their side.
 */
final class Appeals {
  /** A job is crowded out while its researcher has so many times the cores that it can explain. */
  private static final int UNEXPLAINED_FACTOR = 2;

  /** Both figures lag, and long steps may all be in their checks at once. */
  private static final int PATIENCE_TICKS = 10;

  private static final int PATIENCE_STEPS = 3;

  /** Appeals that are granted hide their cause. */
  private static final int LASTING_TICKS = 300;

  private static final int MAX_HOSTS = 16;
  private static final int MAX_GAP_TICKS = 16;
  private static final long MIN_GAP_MS = 200;

  private final JobShare share;
  private final Root root;
  private final Env env;

  /** When each peer last granted one. */
  private final Lru<PeerId, Long> hosts = new Lru<>(MAX_HOSTS);

  private int shortTicks;
  private int crowdedTicksLeft;
  private int waitedTicks;
  private boolean wasDue;
  private long quietUntilMs = Long.MIN_VALUE;

  /** Between appeals to strangers, each of which may cost a link. */
  private int gapTicks = 2;

  Appeals(JobShare share, Root root) {
    this.share = share;
    this.root = root;
    env = share.site.services().env();
  }

  /** Each tick, for a job's root, whose progress counts all the steps that the job needs. */
  void judge(ProgressOrBuilder progress, WorkMatcher matcher) {
    double explained = (share.job.collusion() + 1.0) * Math.max(1, progress.getRunning());
    if (matcher.coresOf(share.job.owner()) <= UNEXPLAINED_FACTOR * explained) {
      shortTicks = 0;
    } else if (progress.getReady() > 0) {
      // A narrow job has a ready task only now and then.
      shortTicks++;
    }
    long stepTicks = share.site.times().longestMs() / Timings.TICK_MS;
    crowdedTicksLeft =
        shortTicks >= PATIENCE_TICKS + PATIENCE_STEPS * stepTicks
            ? LASTING_TICKS
            : Math.max(0, crowdedTicksLeft - 1);
    root.setCrowdedOut(crowdedTicksLeft > 0);
  }

  /** Ends an event. A narrow job's spare tasks would be gone by the next tick. */
  void settle(WorkMatcher matcher) {
    boolean isDue = isDue();
    if (isDue && !wasDue && env.clock().nowMs() >= quietUntilMs) {
      appeal(matcher);
    }
    wasDue = isDue;
  }

  void tick(WorkMatcher matcher) {
    waitedTicks = root.isCrowdedOut() ? waitedTicks + 1 : 0;
    if (isDue()) {
      appeal(matcher);
    }
  }

  private void appeal(WorkMatcher matcher) {
    quietUntilMs = env.clock().nowMs() + MIN_GAP_MS;
    hosts.values().removeIf(atMs -> env.clock().nowMs() - atMs > Timings.LONGEST_STEP_MS);
    List<PeerId> asked = new ArrayList<>(hosts.keySet());
    if (waitedTicks >= gapTicks) {
      waitedTicks = 0;
      gapTicks = Math.min(gapTicks + 1, MAX_GAP_TICKS);
      Job job = share.job;
      share
          .site
          .services()
          .standing()
          .members()
          .sampleWith(job.runtime(), 1, it -> !hosts.containsKey(it.peer()))
          .forEach(it -> asked.add(it.peer()));
    }
    asked.forEach(this::send);
  }

  void granted(Identity host) {
    if (isDue()
        && share.site.services().standing().reliesOn(share.job, host)
        && !share.site.suspects().bars(host.peer())
        && !host.peer().equals(env.self().peer())
        && share.placement.lendUnder(root, host)) {
      gapTicks = hosts.put(host.peer(), env.clock().nowMs()) == null ? 1 : gapTicks;
      env.monitor().count("loans_appeals_granted", 1);
    }
  }

  private boolean isDue() {
    return root.isCrowdedOut() && share.placement.offersUnder(root);
  }

  private void send(PeerId to) {
    var appeal =
        LoanMessage.Appeal.newBuilder()
            .setJobId(share.job.id().bytes())
            .setTaskId(root.node().id().bytes())
            .addAllLenders(root.lenders());
    env.monitor().count("loans_appeals", 1);
    WorkMessages.send(env, to, LoanMessage.newBuilder().setAppeal(appeal));
  }
}
