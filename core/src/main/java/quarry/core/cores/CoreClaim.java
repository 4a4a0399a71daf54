package quarry.core.cores;

import java.util.function.Predicate;
import quarry.core.identity.OwnerId;
import quarry.core.kernel.Timings;

/**
 * Why a step should get a core although none is free. There is one rule: a running step pauses for
 * a claim that outranks it, once it has run for as long as that claim waits. {@link RunOrder} gives
 * out the cores that are free.
 */
sealed interface CoreClaim {
  /** A step pauses for work that is this many times smaller than its own. */
  int SMALLER_BY = 3;

  /**
   * A step that has a core, with all that decides whether it keeps it.
   *
   * @param job the serial of its job here
   * @param sizeMicros how much its job has had, with this step
   * @param slackMs how much later it may end at no cost. Only a short check has any
   */
  record Running(
      OwnerId researcher, long job, int priority, long ranMs, long sizeMicros, long slackMs) {}

  default boolean pauses(Running step) {
    return step.ranMs() >= patienceMs() && outranks(step);
  }

  /** A step that has run for less will most likely end soon anyway. */
  long patienceMs();

  boolean outranks(Running step);

  /**
   * A step of another job. A small job takes a core from any much larger one. Any other takes it
   * from a researcher who is rich in cores, or else from its own researcher's later job.
   */
  record OfJob(
      OwnerId researcher,
      int priority,
      long attainedMicros,
      boolean isSmall,
      Predicate<OwnerId> isRich)
      implements CoreClaim {
    private static final long MARGIN_MICROS = 300_000;

    @Override
    public long patienceMs() {
      return isSmall ? 0 : Timings.LONG_STEP_MS + 1;
    }

    @Override
    public boolean outranks(Running step) {
      boolean isSibling = step.researcher().equals(researcher);
      if (isSibling && priority != step.priority()) {
        return priority > step.priority();
      } else if (!isSmall && isRich.test(step.researcher())) {
        return !isRich.test(researcher);
      }
      return (isSmall || isSibling)
          && step.sizeMicros() >= SMALLER_BY * attainedMicros + MARGIN_MICROS;
    }
  }

  /**
   * A check. In a full grid checks halve a long step's pace, and a round waits for its longest
   * step. So they spare the researchers who are owed cores.
   */
  record OfCheck(long expectedMicros, Predicate<OwnerId> isOwed) implements CoreClaim {
    @Override
    public long patienceMs() {
      return Math.max(Timings.LONG_STEP_MS, expectedMicros / 1000 * SMALLER_BY) + 1;
    }

    @Override
    public boolean outranks(Running step) {
      return !isOwed.test(step.researcher());
    }
  }

  /** A task that its job may need, against a step of that job which may be needless and endless. */
  record OfNeededTask(long job) implements CoreClaim {
    @Override
    public long patienceMs() {
      return Timings.OVERLONG_MS;
    }

    @Override
    public boolean outranks(Running step) {
      return step.job() == job;
    }
  }

  /** A loan that another peer waits for, against a check of its job that can be late. */
  record OfLoan(long job) implements CoreClaim {
    @Override
    public long patienceMs() {
      return 0;
    }

    @Override
    public boolean outranks(Running step) {
      return step.job() == job && step.slackMs() > 0;
    }
  }
}
