package quarry.sim.world;

import java.util.List;
import quarry.core.job.Job;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** Stands in for job code. A unit of fuel takes a nanosecond on a machine of speed 1. */
public interface Engine {
  long FUEL_PER_US = 1000;

  /** A tight loop burns this much of the real engine's fuel in that nanosecond. */
  long REAL_FUEL = 12;

  long SLICE_FUEL = 2_000_000_000L / REAL_FUEL;

  /** What a step has spent on its {@code begun} vertex, on top of the fuel that it reports. */
  long BEGUN_FUEL = 75_000_000L / REAL_FUEL;

  Engine NONE = (_, _) -> StepReport.newBuilder().setTrouble("this world has no engine").build();

  /** What the step does with unlimited fuel. The caller fills in the CPU time. */
  StepReport step(Job job, Task task);

  /** The payloads that the step makes. They are on the machine's disk before its report comes. */
  default List<SimPayloads.Content> made(Job job, Task task, StepReport report) {
    return List.of();
  }

  /**
   * A core has stopped working on a step.
   *
   * @param fuel how much it burned, which leaves out what was done while the task was begun
   * @param finished false if it was cancelled, ran out of fuel, or died with its machine
   */
  default void ran(Machine machine, Job job, Task task, long fuel, boolean finished) {}
}
