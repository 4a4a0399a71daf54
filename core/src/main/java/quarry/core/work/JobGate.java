package quarry.core.work;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.core.checks.NondeterminismTally;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.work.OutcomeGate.Verdict;
import quarry.wire.Fact;
import quarry.wire.Motion;
import quarry.wire.Progress;

/**
 * One job's part of the {@link OutcomeGate}. Keepers vote on a value and not on its certificate, so
 * a value passes with any one certificate, for as long as that is not void.
 */
final class JobGate {
  /** An outcome of this age may have outlived a conviction that a whole quorum slept through. */
  private static final long STALE_MS = 30_000;

  /** Long enough for a peer that is back in the grid to pull the bulletins that it has missed. */
  private static final long NEWS_MS = 8_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final Clock clock;
  private final OutcomeGate.Evidence evidence;
  private final Job job;
  private final OutcomeGate.Doubts doubts;
  private final Runnable closed;
  private final Set<Runnable> askers = new LinkedHashSet<>(0);
  private List<PeerId> keepers;

  /** Null while this peer has no seat. */
  private @Nullable BooleanSupplier isStranded;

  private boolean hasRoot;
  private @Nullable Fact held;
  private @Nullable Fact passed;
  private boolean isHeldShown;
  private long hasNewsAtMs = NEVER;
  private Clock.Timer timer = () -> {};

  JobGate(
      Clock clock,
      OutcomeGate.Evidence evidence,
      Job job,
      List<PeerId> keepers,
      boolean resumed,
      Runnable closed) {
    this.clock = clock;
    this.evidence = evidence;
    this.job = job;
    this.keepers = keepers;
    this.closed = closed;
    doubts = evidence.watch(job, () -> this.keepers, resumed, this::review);
  }

  void setKeepers(List<PeerId> keepers) {
    this.keepers = keepers;
  }

  void seat(BooleanSupplier isStranded) {
    this.isStranded = isStranded;
    hasNewsAtMs = NEVER;
  }

  void unseat() {
    isStranded = null;
    closeIfUnused();
  }

  /** Whether this peer lends the job's root. */
  void setHasRoot(boolean hasRoot) {
    this.hasRoot = hasRoot;
    closeIfUnused();
  }

  /** The outcome of the root's holder, with its last report. It goes before any other. */
  void hold(Fact outcome, Progress report) {
    begin(outcome, report);
    reviewAfter(0);
  }

  Verdict judge(Motion motion, Runnable again) {
    Verdict verdict = judge(motion.getOutcome(), motion.getAccount().getProgress(), again);
    if (verdict == Verdict.VOTE && waitsForNews(motion)) {
      askers.add(again);
      return Verdict.SHOW;
    }
    return verdict;
  }

  Verdict judge(Fact outcome, Progress report, Runnable again) {
    // No dispute about a value speaks against the finding that the job has no one value.
    boolean isBeyondDoubt = NondeterminismTally.isVerdict(job, outcome);
    if (held == null || isBeyondDoubt) {
      if (evidence.voids(job, outcome)) {
        return Verdict.VOID;
      } else if (isBeyondDoubt || vouchesFor(passed, outcome)) {
        return Verdict.VOTE;
      }
      begin(outcome, report);
      if (isWaitOver()) {
        return judge(outcome, report, again);
      }
    }
    askers.add(again);
    return isHeldShown && vouchesFor(held, outcome) ? Verdict.SHOW : Verdict.WAIT;
  }

  private boolean vouchesFor(@Nullable Fact known, Fact outcome) {
    return known != null
        && known.getOutcome().equals(outcome.getOutcome())
        && !evidence.voids(job, known);
  }

  /** A seat waits only once, so that a false date cannot hold the end up for longer. */
  private boolean waitsForNews(Motion motion) {
    if (clock.wallMs() - STALE_MS < motion.getAccount().getEndedMs()) {
      return false;
    } else if (hasNewsAtMs == NEVER) {
      hasNewsAtMs = clock.nowMs() + NEWS_MS;
      clock.after(NEWS_MS, this::tellAskers);
    }
    return clock.nowMs() < hasNewsAtMs;
  }

  private void begin(Fact outcome, Progress report) {
    held = outcome;
    passed = null;
    isHeldShown = false;
    doubts.begin(outcome, report);
  }

  private void review() {
    boolean wasShown = isHeldShown;
    if (held != null && (isWaitOver() || isHeldShown != wasShown)) {
      tellAskers();
    }
  }

  private boolean isWaitOver() {
    long waitMs = doubts.review();
    if (waitMs > 0) {
      // Those whose word would end the wait may never come back.
      isHeldShown |= doubts.isOverdue() && (isStranded == null || isStranded.getAsBoolean());
      reviewAfter(waitMs);
      return false;
    }
    timer.cancel();
    doubts.end();
    passed = held;
    held = null;
    return true;
  }

  private void reviewAfter(long delayMs) {
    timer.cancel();
    timer = clock.after(delayMs, this::review);
  }

  private void tellAskers() {
    List<Runnable> due = List.copyOf(askers);
    askers.clear();
    due.forEach(Runnable::run);
  }

  private void closeIfUnused() {
    if (isStranded == null && !hasRoot) {
      timer.cancel();
      askers.clear();
      doubts.close();
      closed.run();
    }
  }
}
