package quarry.core.work;

import java.util.function.LongSupplier;
import quarry.core.facts.Certified;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Timings;

/**
 * Keeps a job's certified outcome from its keepers while other peers try the item on which a liar
 * was just caught. They may show a shared bug, and an end cannot be taken back. Lies that come
 * after the certificate do not count, so liars cannot take turns at holding the job.
 */
final class Quarantine {
  private sealed interface State {}

  private record Uncertified() implements State {}

  /** Word of a lie below the outcome may be slower than the outcome. */
  private record Listening(long untilMs) implements State {}

  private record Waiting(long untilMs) implements State {}

  private final Clock clock;
  private final LongSupplier endWallMs;
  private final Runnable over;
  private State state = new Uncertified();

  /** {@code over} runs when the outcome may be free to go. */
  Quarantine(Clock clock, LongSupplier endWallMs, Runnable over) {
    this.clock = clock;
    this.endWallMs = endWallMs;
    this.over = over;
  }

  boolean holds(Certified outcome) {
    long nowMs = clock.nowMs();
    if (state instanceof Uncertified) {
      state = new Listening(after(outcome.fact().getContested() ? Timings.BULLETIN_MS : 0));
    }
    if (state instanceof Listening(long untilMs) && untilMs <= nowMs) {
      state = new Waiting(after(Math.max(0, endWallMs.getAsLong() - clock.wallMs())));
    }
    return isOn();
  }

  boolean isOn() {
    return state instanceof Listening
        || (state instanceof Waiting(long untilMs) && untilMs > clock.nowMs());
  }

  /** The outcome has been retracted, and the next one starts afresh. */
  void reset() {
    state = new Uncertified();
  }

  private long after(long delayMs) {
    if (delayMs > 0) {
      clock.after(delayMs, over);
    }
    return clock.nowMs() + delayMs;
  }
}
