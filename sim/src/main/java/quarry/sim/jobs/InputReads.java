package quarry.sim.jobs;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import quarry.core.blobs.Chunks;
import quarry.core.job.Job;
import quarry.sim.world.Engine;
import quarry.wire.Blob;
import quarry.wire.Payload;

/** What tasks read of a job's input: 1 MB for five minutes of CPU, each at a place of its own. */
final class InputReads {
  private static final long CPU_US_PER_BYTE = 300;

  private InputReads() {}

  static Engine.Reads of(Job job, List<?> ran) {
    if (job.body().getInputsCount() == 0) {
      return Engine.Reads.NONE;
    }
    Blob input = job.body().getInputs(0);
    Set<Payload> chunks = new HashSet<>();
    long bytes = 0;
    for (Object task : ran) {
      Node node = (Node) task;
      if (Tasks.takesTime(node)) {
        long length = Math.min(input.getSize(), Tasks.costUs(node) / CPU_US_PER_BYTE);
        long start = (long) (Tasks.placeOf(node) * (double) (input.getSize() - length));
        for (long at = start / Chunks.CHUNK_BYTES; at * Chunks.CHUNK_BYTES < start + length; at++) {
          chunks.add(Chunks.payload(input, (int) at));
        }
        bytes += length;
      }
    }
    return new Engine.Reads(bytes, chunks);
  }
}
