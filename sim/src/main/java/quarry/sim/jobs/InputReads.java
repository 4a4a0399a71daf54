package quarry.sim.jobs;

import java.util.List;
import quarry.core.job.Job;
import quarry.sim.world.Engine;

/** What tasks read of a job's input: 1 MB for five minutes of CPU, each at a place of its own. */
final class InputReads {
  private static final long CPU_US_PER_BYTE = 300;

  private InputReads() {}

  static List<Engine.Read> of(Job job, List<?> ran) {
    if (job.inputBytes() == 0) {
      return List.of();
    }
    return ran.stream()
        .map(Node.class::cast)
        .filter(Tasks::takesTime)
        .map(node ->
            new Engine.Read(Tasks.placeOf(node), Math.max(1, Tasks.costUs(node) / CPU_US_PER_BYTE)))
        .toList();
  }
}
