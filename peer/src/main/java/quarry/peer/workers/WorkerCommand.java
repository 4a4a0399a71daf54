package quarry.peer.workers;

import java.io.IOException;

/**
 * How to start a runtime's worker: a process that speaks {@code worker.proto} on its standard
 * streams.
 */
@FunctionalInterface
public interface WorkerCommand {
  /** The worker of this release's own runtime. */
  WorkerCommand BUILT_IN = ChildJvm::worker;

  /** The process must keep within the options' heap, and must confine itself. */
  ProcessBuilder builder(ProcessWorkers.Options options) throws IOException;
}
