package quarry.lab.clients;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.lab.fleet.Timeline;
import quarry.model.Hash;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputPacker;
import quarry.sim.scenarios.fleet.Research;

/**
 * Submits the jobs of {@code fleet}, with files of random bytes that are made when they are due.
 */
public final class FleetJobs {
  private static final int BLOCK_BYTES = 1 << 20;

  private final WaitingJobs jobs;
  private final Path scratch;

  public FleetJobs(int collusion, Path scratch) {
    jobs = new WaitingJobs(collusion);
    this.scratch = scratch;
  }

  /** As {@link Researcher#see}. */
  public @Nullable Hash see(Researcher researcher, String name, Research.Job job, Timeline time)
      throws IOException, InterruptedException {
    RandomGenerator random = new SplittableRandom(job.spec().salt());
    ByteString code = noise(job.files().codeBytes(), random);
    String plan = job.spec().shape() + " " + name;
    Path file = Files.createTempFile(scratch, "input", "");
    Hash id;
    try {
      InputData inputs = pack(file, job.files().inputBytes(), random);
      id = researcher.save(plan, jobs.solve(job.spec(), plan, code, inputs), null, time);
    } finally {
      Files.delete(file);
    }
    if (id != null) {
      researcher.follow(id, time, Long.MAX_VALUE);
    }
    return id;
  }

  private static InputData pack(Path file, long bytes, RandomGenerator random) throws IOException {
    if (bytes == 0) {
      return InputData.NONE;
    }
    try (OutputStream out = Files.newOutputStream(file)) {
      for (long left = bytes; left > 0; left -= BLOCK_BYTES) {
        noise(Math.min(left, BLOCK_BYTES), random).writeTo(out);
      }
    }
    return new InputPacker().add("data", file, 0, bytes).pack(InputPacker.Progress.NONE);
  }

  private static ByteString noise(long size, RandomGenerator random) {
    byte[] bytes = new byte[Math.toIntExact(size)];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
