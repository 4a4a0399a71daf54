package quarry.core.checks;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.JobQueue;
import quarry.core.cores.LoadedJobs;
import quarry.core.cores.QueuedStep;
import quarry.core.cores.Scheduler;
import quarry.core.facts.CopyRoom;
import quarry.core.facts.Facts;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.LieProof;
import quarry.wire.Payload;
import quarry.wire.Vote;

/** This peer's run of one specimen or disputed item. It always ends, whatever the item claims. */
final class SpecimenRun implements Evaluation.Within {
  /** It may wait for its data and a core this many times as long as it may run. */
  private static final int PATIENCE = 8;

  /** Hears once that the run has ended. */
  interface Listener {
    /** {@code fact} is null if the run reached no answer. */
    void ended(@Nullable Fact fact, Evaluation run);
  }

  private final Env env;
  private final Scheduler scheduler;
  private final LoadedJobs library;
  private final ItemTimes itemTimes;
  private final Job job;
  private final JobQueue jobQueue;
  private final Evaluation evaluation;
  private final long dueMs;
  private final long maxMs;
  private final long startedMs;

  /** On a core that was idle it gives way until then, above all to the convict's own tasks. */
  private final long yieldsUntilMs;

  private final Listener listener;
  private Clock.Timer watch = () -> {};
  private boolean ended;

  /** After a run of {@code dueMs} it gets only idle cores, and after {@code maxMs} it ends. */
  SpecimenRun(
      Certifier certifier,
      Job job,
      LieProof proof,
      CheckItem item,
      long dueMs,
      long maxMs,
      Listener listener) {
    this.dueMs = dueMs;
    this.maxMs = maxMs;
    this.listener = listener;
    env = certifier.env;
    scheduler = certifier.scheduler;
    library = certifier.library;
    itemTimes = certifier.itemTimes;
    this.job = job;
    startedMs = env.clock().nowMs();
    yieldsUntilMs = startedMs + (dueMs < maxMs && scheduler.idleSlots() > 0 ? dueMs : 0);

    jobQueue = scheduler.open(job);
    CopyRoom room = CopyRoom.ofChecker(item.getSerializedSize());
    evaluation = new Evaluation(job, item, env.trust().signatures(), room, this);
    // No vote covers the bound, so whoever passed the item on may have lowered it.
    evaluation.liftFuelBound();
    for (Vote vote : proof.getPanelCount() > 0 ? proof.getPanelList() : List.of(proof.getLie())) {
      certifier.payloads.heldBy(job, Items.payloads(item), Facts.signerOf(vote).peer());
    }
  }

  /** {@code source} is a vote of a peer that has the job's code. */
  void start(Vote source) {
    watch();
    library.open(
        job,
        Facts.signerOf(source).peer(),
        hasCode -> {
          if (!hasCode) {
            found(evaluation, null);
          } else if (!ended) {
            evaluation.advance();
          }
        });
  }

  /** That length may be a liar's word, so the job's items on this peer count too. */
  boolean hasOutlasted(long longestMs) {
    return ranMs() > Math.max(longestMs, 2 * itemTimes.longestMs(job));
  }

  private long ranMs() {
    QueuedStep queuedStep = evaluation.queuedStep;
    return evaluation.cpuMicros / 1000
        + (queuedStep == null ? 0 : queuedStep.ranMs(env.clock().nowMs()));
  }

  private void watch() {
    QueuedStep queuedStep = evaluation.queuedStep;
    long nowMs = env.clock().nowMs();
    long micros = queuedStep == null ? 0 : 1000 * queuedStep.ranMs(nowMs);
    if (evaluation.cpuMicros + micros > 1000 * maxMs || nowMs - startedMs > PATIENCE * maxMs) {
      if (queuedStep != null) {
        scheduler.cancel(queuedStep);
      }
      evaluation.cpuMicros += micros;
      found(evaluation, null);
    } else {
      // A peer that came to the job with the specimen had no long item of its own yet.
      long leftMs =
          Math.max(dueMs, 2 * itemTimes.longestMs(job)) - (evaluation.cpuMicros + micros) / 1000;
      boolean yields = leftMs <= 0 || nowMs < yieldsUntilMs;
      if (queuedStep != null) {
        scheduler.setSpare(queuedStep, yields && queuedStep.isRunning());
      }
      long delayMs = Math.min(Math.clamp(leftMs, dueMs / 4, dueMs), Timings.SPECIMEN_POLL_MS);
      watch = yields ? env.clock().atTick(this::watch) : env.clock().after(delayMs, this::watch);
    }
  }

  /** It takes its place as a check of no length would, since the job's end may wait for it. */
  @Override
  public void queue(Evaluation evaluation, List<Payload> payloads, long micros) {
    evaluation.queuedStep =
        scheduler.queue(
            new QueuedStep(
                jobQueue, QueuedStep.Kind.CHECK, startedMs, micros, payloads, evaluation));
  }

  @Override
  public void ran(long micros) {
    env.monitor().count("checks_specimen_micros", micros);
  }

  @Override
  public boolean isOwnerServed() {
    return false;
  }

  @Override
  public void found(Evaluation evaluation, @Nullable Fact fact) {
    if (!ended) {
      ended = true;
      watch.cancel();
      listener.ended(fact, evaluation);
      library.close(job);
      scheduler.close(jobQueue);
    }
  }
}
