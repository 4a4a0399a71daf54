package quarry.runtime.engine;

import quarry.wire.Note;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** What a step needs from whoever runs it. Called on the step's thread. */
public interface Host {
  /** Its clocks stand still, so only an order or a limit ends its steps. */
  Host TIMELESS =
      new Host() {
        @Override
        public long nanos() {
          return 0;
        }

        @Override
        public long cpuNanos() {
          return 0;
        }

        @Override
        public boolean isHurried() {
          return false;
        }

        @Override
        public void begun(StepReport report) {
          throw new IllegalStateException("no task takes long on a clock that stands still");
        }

        @Override
        public StepOrder begunOrder() {
          throw new IllegalStateException("no task was begun");
        }
      };

  /**
   * A clock, read many times a millisecond. To pause the step it blocks, and it leaves that time
   * out.
   */
  long nanos();

  /** The thread's CPU time, read once for each report. */
  long cpuNanos();

  /** Whether the step has become eager since it was ordered. */
  boolean isHurried();

  /** Sends a note to another worker. Only a step whose order names its host does. */
  default void post(Note note) {}

  /** A report with a begun vertex. The run goes on, as the step of that vertex's task. */
  void begun(StepReport report);

  /** The order for that step, asked for once its task has spawned others. It may block. */
  StepOrder begunOrder();
}
