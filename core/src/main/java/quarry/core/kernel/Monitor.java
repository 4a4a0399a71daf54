package quarry.core.kernel;

import java.util.function.IntSupplier;
import quarry.core.job.Job;
import quarry.wire.Task;

/** Where a peer says what it does: metrics and logs when real, the record when simulated. */
public interface Monitor {
  /** Adds to a counter. Names are constants in snake case that begin with the concern. */
  void count(String name, long amount);

  /** Sets a level. */
  void gauge(String name, long level);

  /** Something rare that an operator may want to read. Also counts under its name. */
  void event(String name, String detail);

  /**
   * Runs one job's share of an event. A real peer reports what that throws, and goes on with the
   * other jobs. The simulator stops there.
   */
  default void guard(Runnable share) {
    share.run();
  }

  /** The task is done again, since what this peer had of it rested on a proven liar. */
  default void discredited(Job job, Task task) {}

  /**
   * Hands over a protocol's {@code checkInvariants}, once for the life of the process. The
   * simulator runs it between the peer's events, and a real peer never does. It must change
   * nothing, not even the order of an {@code Lru}, and throw if an invariant is broken.
   */
  default void watchInvariants(Runnable check) {
    watchInvariants(check, () -> 0);
  }

  /** For a check that looks at so many things. At least as many events pass before the next. */
  default void watchInvariants(Runnable check, IntSupplier size) {}
}
