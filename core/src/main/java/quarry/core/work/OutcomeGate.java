package quarry.core.work;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.Motion;
import quarry.wire.Progress;

/**
 * Decides whether a certified outcome may become its job's end. Every outcome comes here, from the
 * root's holder, from another keeper or from the disk. A job's gate stands for as long as this peer
 * has a seat in it or lends its root. See journal/one-gate.md.
 */
public final class OutcomeGate {
  /** What a keeper may do with an outcome. */
  public enum Verdict {
    VOTE,
    /** It may keep the outcome and show it as not final, but not vote for it yet. */
    SHOW,
    WAIT,
    /** The outcome must be made again. */
    VOID
  }

  /** What this peer knows that speaks against outcomes. */
  public interface Evidence {
    /** Of a verified outcome. */
    boolean voids(Job job, Fact outcome);

    /** {@code changed} runs when a wait may have ended early. */
    Doubts watch(Job job, Supplier<List<PeerId>> keepers, boolean resumed, Runnable changed);

    /** This peer no longer has the job's record. */
    void forget(Hash jobId);
  }

  /** What may yet void an outcome of one job. It looks into one outcome at a time. */
  public interface Doubts {
    void begin(Fact outcome, Progress report);

    /** Does what is due, and says when to call again, or gives 0 if the wait is over. */
    long review();

    /** Whether only the word of peers that are slow to give it can end the wait. */
    boolean isOverdue();

    void end();

    void close();
  }

  private final Clock clock;
  private final Evidence evidence;
  private final Map<Hash, JobGate> gates = new HashMap<>();

  public OutcomeGate(Clock clock, Evidence evidence) {
    this.clock = clock;
    this.evidence = evidence;
  }

  /**
   * This peer sits in the job's committee from now on, or in its next.
   *
   * @param resumed whether the job may have run before
   */
  public void seat(Job job, List<PeerId> keepers, boolean resumed, BooleanSupplier isStranded) {
    open(job, keepers, resumed).seat(isStranded);
  }

  public void unseat(Hash jobId) {
    JobGate gate = gates.get(jobId);
    if (gate != null) {
      gate.unseat();
    }
  }

  /** This peer no longer has the job's record. */
  public void forget(Hash jobId) {
    unseat(jobId);
    evidence.forget(jobId);
  }

  /**
   * Judges the verified outcome of a motion before this peer's seat.
   *
   * @param again runs once, later, if the verdict may change. Equal ones run as one
   */
  public Verdict judge(Hash jobId, Motion motion, Runnable again) {
    JobGate gate = gates.get(jobId);
    return gate == null ? Verdict.WAIT : gate.judge(motion, again);
  }

  /** Whether a verified outcome must be made again. Any peer can tell that, with no seat. */
  public boolean isVoid(Job job, Fact outcome) {
    return evidence.voids(job, outcome);
  }

  JobGate open(Job job, List<PeerId> keepers, boolean resumed) {
    JobGate gate = gates.get(job.id());
    if (gate == null) {
      gate = new JobGate(clock, evidence, job, keepers, resumed, () -> gates.remove(job.id()));
      gates.put(job.id(), gate);
    }
    gate.setKeepers(keepers);
    return gate;
  }
}
