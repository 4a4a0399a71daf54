package quarry.sim.world;

import java.util.List;
import quarry.core.job.Job;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** Stands in for job code. A unit of fuel takes a nanosecond on a machine of speed 1. */
public interface Engine {
  long FUEL_PER_US = 1000;

  /** A machine's counter of what its finished steps read of their jobs' inputs. */
  String INPUT_BYTES_READ = "sim_input_bytes_read";

  /** A machine's counter of the whole payloads of inputs that its steps waited for. */
  String INPUT_BYTES_FETCHED = "sim_input_bytes_fetched";

  /** A machine's counter of the times that its worker loaded a job. */
  String JOBS_LOADED = "sim_jobs_loaded";

  /** A machine's counter of the worker processes that it started. */
  String WORKERS_STARTED = "sim_workers_started";

  Engine NONE =
      (_, _, _, _) ->
          new Step(
              StepReport.newBuilder().setTrouble("this world has no engine").build(), 0, List.of());

  /**
   * What a step does, to its end.
   *
   * @param begunFuel what it has spent on its begun task, on top of the fuel that it reports
   * @param ran the tasks within it, in the engine's own terms
   */
  record Step(StepReport report, long begunFuel, List<?> ran) {
    public long fuel() {
      return report.getFuel() + begunFuel;
    }
  }

  /**
   * The caller fills in the CPU time.
   *
   * @param eagerFromFuel how far into the step it became eager; {@link Long#MAX_VALUE} if never
   */
  Step step(Job job, StepOrder order, double speed, long eagerFromFuel);

  /** Whether the worker is already running this task when it gives the report. */
  static boolean hasBegun(StepReport report, Task task) {
    return report.hasBegun()
        && report
            .getGraph()
            .getVertices(report.getBegun())
            .getTask()
            .getBody()
            .equals(task.getBody());
  }

  /** The payloads that the step makes. They are on the machine's disk before its report comes. */
  default List<SimPayloads.Content> made(Job job, Task task, StepReport report) {
    return List.of();
  }

  /** A range of a job's one input, at a place from 0 to 1. */
  record Read(double place, long length) {}

  /** What a step reads, in order. */
  default List<Read> reads(Job job, Step step) {
    return List.of();
  }

  /** A peer has thrown away what it had of the task, because that rested on a proven liar. */
  default void discredited(Job job, Task task, long nowUs) {}

  /** A core has finished a step. */
  default void finished(Machine machine, Job job, Step step) {}

  /** A step was cancelled, ran out of fuel, or died with its machine. */
  default void abandoned(Job job, long fuel) {}
}
