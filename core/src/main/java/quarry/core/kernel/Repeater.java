package quarry.core.kernel;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Repeats a task for as long as it is wanted. A run that throws does not stop the next. */
public final class Repeater {
  private final Clock clock;
  private final LongSupplier delayMs;
  private final BooleanSupplier isWanted;
  private final Runnable task;
  private boolean isSet;

  public Repeater(Clock clock, LongSupplier delayMs, BooleanSupplier isWanted, Runnable task) {
    this.clock = clock;
    this.delayMs = delayMs;
    this.isWanted = isWanted;
    this.task = task;
  }

  /** One whose runs fall together with other periodic work: see {@link Clock#period}. */
  public static Repeater onBeat(
      Clock clock, long aboutMs, BooleanSupplier isWanted, Runnable task) {
    return new Repeater(clock, () -> clock.period(aboutMs), isWanted, task);
  }

  /** For whenever the task may have become wanted. It does nothing while a run is due. */
  public void keepGoing() {
    if (!isSet && isWanted.getAsBoolean()) {
      clock.after(delayMs.getAsLong(), this::run);
      isSet = true;
    }
  }

  private void run() {
    isSet = false;
    try {
      task.run();
    } finally {
      keepGoing();
    }
  }
}
