package quarry.core.checks;

import quarry.core.facts.Conviction;
import quarry.core.facts.Defences;
import quarry.core.facts.LieProofs;
import quarry.core.job.Job;
import quarry.core.kernel.Env;

/** How many owners must vote for a batch. It may add checks, and never goes below f + 1. */
public final class VoteThreshold {
  /**
   * A panel has a member for each so many peers in the grid, if that is more than a proof needs.
   */
  private static final int PEERS_PER_PANELLIST = 3;

  private static final int PEERS_PER_CHEAP_PANELLIST = 32;
  private static final int MAX_EXTRA_PANELLISTS = 2;

  /** So many who are outvoted fail a job, however large the grid is. */
  private static final int MAX_DISSENTERS = 12;

  /** The share of steps that are certified although only a hint is needed. */
  private static final double HINT_AUDIT_RATE = 0.003;

  /** The chance that a lender has a hint certified, if it took as long as one step. */
  private static final double HINT_DOUBT_RATE = 0.01;

  private static final long ROLL_CALL_GAP_MS = 10_000;
  private static final int ROLL_CALL_GAP_STEPS = 50;

  private final Env env;
  private final LieProofs lies;
  private final Defences defences;
  private long nextRollCallMs = Long.MIN_VALUE;
  private long hints;
  private long batches;
  private boolean audited;

  public VoteThreshold(Env env, LieProofs lies, Defences defences) {
    this.env = env;
    this.lies = lies;
    this.defences = defences;
  }

  int votesFor(Job job) {
    return job.collusion() + (job.collusion() == 0 || extraVote() ? 2 : 1);
  }

  /** Whether a witness will do. A machine's first batch is checked, in case it is broken. */
  boolean settlesForWitness(Job job) {
    boolean witness = job.collusion() == 0 && audited;
    audited |= job.collusion() == 0;
    return witness;
  }

  /**
   * How many must agree once anyone has disagreed. Where there are owners to spare it is more than
   * a proof needs, since liars who agree and make a panel convict an honest peer.
   */
  int panelFor(Job job, int gridSize) {
    int least = Conviction.panelSize(job.collusion(), env.trust());
    return Math.clamp(gridSize / PEERS_PER_PANELLIST, least, least + MAX_EXTRA_PANELLISTS);
  }

  /** For an item that a liar may have made up, to keep a small grid's cores busy with panels. */
  int cheapPanelFor(Job job, int gridSize) {
    return Conviction.panelSize(job.collusion(), env.trust())
        + Math.min(MAX_EXTRA_PANELLISTS, gridSize / PEERS_PER_CHEAP_PANELLIST);
  }

  /**
   * How many must be outvoted to show that a task has two answers. Machines with one bug cause many
   * disputes, and one of those may draw them all, so in a small grid it is over a third.
   */
  int splitFor(Job job, int gridSize) {
    return Math.max(
        panelFor(job, gridSize), Math.min(MAX_DISSENTERS, gridSize / PEERS_PER_PANELLIST + 1));
  }

  /**
   * Whether to certify a step whose result is only needed as a hint so far. Hints convict nobody,
   * so a machine also signs its first step, and one more when others turn out to be liars.
   */
  public boolean auditsHint(long stepMicros) {
    long nowMs = env.clock().nowMs();
    boolean called = nowMs >= nextRollCallMs && lies.foundWithin(ROLL_CALL_GAP_MS);
    if (called) {
      nextRollCallMs = nowMs + Math.max(ROLL_CALL_GAP_MS, ROLL_CALL_GAP_STEPS * stepMicros / 1000);
    }
    boolean first = hints++ == 0;
    return (defences.rollCall() && (first || called))
        || env.random().nextDouble() < HINT_AUDIT_RATE;
  }

  /**
   * Whether to have a thief's hint certified though nothing needs that yet. The sooner it came, the
   * less an honest proof costs, and the more such hints a liar could give.
   */
  public boolean doubtsHint(long tookMs, long stepMs) {
    return env.random().nextDouble() * Math.max(1, tookMs) < HINT_DOUBT_RATE * stepMs;
  }

  private boolean extraVote() {
    return batches++ < defences.newcomerBatches()
        || lies.foundWithin(defences.outbreakMs())
        || env.random().nextDouble() < defences.sampleShare();
  }
}
