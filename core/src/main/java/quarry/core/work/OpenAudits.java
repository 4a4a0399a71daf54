package quarry.core.work;

import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;
import quarry.core.loans.Deadline;
import quarry.wire.AuditNotice;

/**
 * Holds back a job's outcome at one keeper, at f = 0, while audits that the keeper was told of are
 * under way. The job need not wait for an audited batch, since a backup can do that work again, but
 * the audit may still convict a member whose other values the outcome rests on. A notice is only
 * hearsay, so the wait has an end that no notice moves. See
 * journal/bugs/job-ends-before-its-audit.md.
 */
final class OpenAudits {
  private static final int MAX_LEASES = 256;
  private static final long LEASE_MS = Timings.STILL_WANTED_MS + Timings.CHECK_SLACK_MS;

  /** A notice may be slower than the outcome, which waits for one part in so many of its age. */
  private static final int AGE_PER_GRACE = 100;

  /** An audit waits for a core and runs, and then its panel does. */
  private static final int MAX_STEPS = 4;

  private record Audit(PeerId witness, long number) {}

  private sealed interface State {}

  private record Free() implements State {}

  private record Holding(long leastUntilMs, long mostUntilMs) implements State {}

  private final Clock clock;
  private final Runnable over;
  private final Lru<Audit, Long> leasedUntilMs = new Lru<>(MAX_LEASES);
  private State state = new Free();
  private Clock.Timer timer = () -> {};

  /** {@code over} runs when a hold ends, and never from within {@link #hold}. */
  OpenAudits(Clock clock, Runnable over) {
    this.clock = clock;
    this.over = over;
  }

  void hear(PeerId witness, AuditNotice notice) {
    Audit audit = new Audit(witness, notice.getAudit());
    if (!notice.getPassed()) {
      leasedUntilMs.put(audit, clock.nowMs() + LEASE_MS);
    } else if (leasedUntilMs.remove(audit) != null) {
      review();
    }
  }

  /** The outcome has come, for a job of this age and with steps of at most this length. */
  void hold(long ageMs, long stepMs) {
    long graceMs = Math.min(ageMs / AGE_PER_GRACE, Timings.BULLETIN_MS);
    long nowMs = clock.nowMs();
    state = new Holding(nowMs + graceMs, nowMs + MAX_STEPS * Deadline.ofStep(stepMs));
    reviewAfter(graceMs);
  }

  boolean isHolding() {
    return state instanceof Holding;
  }

  private void review() {
    if (state instanceof Holding(long leastUntilMs, long mostUntilMs)) {
      long untilMs = leasedUntilMs.values().stream().reduce(leastUntilMs, Math::max);
      long leftMs = Math.min(untilMs, mostUntilMs) - clock.nowMs();
      if (leftMs > 0) {
        reviewAfter(leftMs);
      } else {
        state = new Free();
        over.run();
      }
    }
  }

  private void reviewAfter(long delayMs) {
    timer.cancel();
    timer = clock.after(delayMs, this::review);
  }
}
