package quarry.runtime.job;

import quarry.model.inputs.InputData;
import quarry.wire.Task;

/** What a client needs of a job to submit it. The runtime's {@code JobPackage} prepares one. */
public interface PreparedJob {
  /** The name of the runtime that the job pins. */
  String runtime();

  /** The code that peers fetch and load. It is shared, so the caller must not change it. */
  byte[] jar();

  InputData inputs();

  Task root();

  /** The root task as text. */
  String title();

  /** All the work in the job's own measure, or 0 if it declares none. */
  double workTotal();
}
