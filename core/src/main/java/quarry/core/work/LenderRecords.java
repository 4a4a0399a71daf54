package quarry.core.work;

import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;

/**
 * How each member has lately answered demands for {@link Warrant}s. The loans of a member in doubt
 * start only once they have one. That costs an honest lender two round trips, so hearsay suffices.
 */
final class LenderRecords {
  private static final int REMEMBERED = 1024;
  private static final int DOUBTED_MARKS = 3;
  private static final int MOST_MARKS = 12;
  private static final int FEWEST_MARKS = -3;
  private static final double LOANS_ON_TRUST = 16;

  /** For a stranger. It doubles with each warrant that has come. */
  private static final long MEAN_DELAY_MS = 250;

  private static final class Conduct {
    /** Each evasion adds two, and each warrant takes one off. */
    int marks;

    /** Warrants that are overdue. No other makes up for one, or true loans would buy lies. */
    int defaults;

    long defaultedMs;
  }

  private final Env env;
  private final Lru<Long, Conduct> records = new Lru<>(REMEMBERED);
  private double onTrust;

  LenderRecords(Env env) {
    this.env = env;
  }

  static long nameOf(Identity lender) {
    return lender.owner().key().a();
  }

  boolean doubts(Identity lender) {
    Conduct known = records.get(nameOf(lender));
    return known != null && (known.marks >= DOUBTED_MARKS || isInDefault(known));
  }

  /** When to make the first demand. A lender cannot tell, and so cannot end its loans before. */
  long drawDelayMs(Identity lender) {
    long meanMs = MEAN_DELAY_MS << Math.max(0, -of(nameOf(lender)).marks);
    return (long) (meanMs * Math.min(3, env.random().nextExponential()));
  }

  void answered(Identity lender) {
    Conduct known = of(nameOf(lender));
    known.marks = Math.max(FEWEST_MARKS, known.marks - 1);
  }

  /** The loan has ended before its answer, as an honest one does only by chance. */
  void evaded(long name) {
    Conduct known = of(name);
    known.marks = Math.min(MOST_MARKS, Math.max(0, known.marks) + 2);
  }

  void defaulted(long name) {
    Conduct known = of(name);
    known.defaults = isInDefault(known) ? known.defaults + 1 : 1;
    known.defaultedMs = env.clock().nowMs();
  }

  /** A loan that waited for its warrant has got none. */
  void prolong(long name) {
    Conduct known = of(name);
    known.defaultedMs = isInDefault(known) ? env.clock().nowMs() : known.defaultedMs;
  }

  /**
   * A loan has had this part of the time for which one is trusted with no {@link TrailAudit}. Says
   * whether to audit it all the same, or a liar could end each loan in time.
   */
  boolean exhaustsTrust(double part) {
    onTrust += part;
    boolean isExhausted = onTrust >= LOANS_ON_TRUST;
    onTrust = isExhausted ? 0 : onTrust;
    return isExhausted;
  }

  /** One of its defaults was only a delay. */
  void excused(long name) {
    Conduct known = of(name);
    known.defaults = Math.max(0, known.defaults - 1);
  }

  private boolean isInDefault(Conduct known) {
    return known.defaults > 0 && env.clock().nowMs() - known.defaultedMs < Timings.DISTRUST_MS;
  }

  private Conduct of(long name) {
    return records.computeIfAbsent(name, _ -> new Conduct());
  }
}
