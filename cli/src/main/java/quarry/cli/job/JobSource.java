package quarry.cli.job;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.UserFolders;
import quarry.model.Malformed;
import quarry.model.inputs.InputNames;
import quarry.model.inputs.InputPacker;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.Sweep;

/** A job's code, arguments and inputs, as the command line names them. */
final class JobSource {
  private static final int MAX_PIPED_BYTES = 64 << 20;

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "JOB",
      description = "A .java, .py, .c, .cpp or .rs file, a folder of sources, a .jar or a .wasm.")
  private @Nullable Path job;

  @Parameters(
      index = "1..*",
      paramLabel = "ARGS",
      description = "The root task's components, after --.")
  private List<String> args = new ArrayList<>();

  @Option(
      names = "--input",
      paramLabel = "PATH",
      description = "A file or a folder of read-only data for the job; may be repeated.")
  private List<Path> inputs = new ArrayList<>();

  @Option(
      names = "--stdin",
      paramLabel = "FILE",
      description = "The standard input of a program with a main; - is this command's own.")
  private @Nullable Path stdin;

  // No gain to measure (journal/inputs-as-users-have-them.md). Off, because hidden files hold keys
  // and stale copies, and any member can read inputs. Turn it on for a format such as Zarr.
  @Option(
      names = "--include-hidden",
      description = "Also take the hidden files of an --input folder, such as .env and .git.")
  private boolean takesHidden;

  @Mixin private JobFlagOptions flags;

  boolean isGiven() {
    return job != null || stdin != null || !inputs.isEmpty() || !flags.get().isEmpty();
  }

  InputPacker inputs(InputPacker.Filter filter, Output output) throws IOException, RefusedJob {
    InputPacker packer = new InputPacker();
    try {
      for (Path input : inputs) {
        packer.add(
            input,
            filter,
            takesHidden,
            note -> output.note(note + " --include-hidden takes them."));
      }
      if (stdin != null && Files.isRegularFile(stdin)) {
        packer.add(InputNames.STDIN, stdin, 0, Files.size(stdin));
      } else if (stdin != null) {
        packer.add(InputNames.STDIN, readPipe(stdin));
      }
    } catch (Malformed pastLimit) {
      throw new RefusedJob(String.valueOf(pastLimit.getMessage()));
    }
    return packer;
  }

  private static ByteString readPipe(Path pipe) throws IOException, RefusedJob {
    try (InputStream in = pipe.toString().equals("-") ? System.in : Files.newInputStream(pipe)) {
      ByteString all = ByteString.copyFrom(in.readNBytes(MAX_PIPED_BYTES));
      if (in.read() >= 0) {
        throw new RefusedJob("--stdin takes 64 MiB from a pipe: save it as a file, and name that");
      }
      return all;
    }
  }

  /** The files and folders that the job is made from. */
  List<Path> paths() {
    return Stream.concat(Stream.of(job(), stdin).filter(Objects::nonNull), inputs.stream())
        .toList();
  }

  /** {@code tasks} is as for {@link Sweep#prepare}. */
  JobPackage prepareSweep(
      InputPacker data, Sweep.Source table, Sweep.Memory memory, Path tasks, Output output)
      throws IOException, RefusedJob {
    byte[] jar = Sweep.jarOf(job(), flags.get(), UserFolders.cache());
    try (ProgressBar bar = new ProgressBar("Reading", output)) {
      return Sweep.prepare(jar, args, data, table, memory, tasks, bar);
    }
  }

  private Path job() {
    if (job == null) {
      throw Problem.usage("name a job, such as: examples/Queens.java -- 12");
    }
    return job;
  }

  JobPackage prepare(InputPacker data, Output output) throws IOException, RefusedJob {
    try (ProgressBar bar = new ProgressBar("Reading", output)) {
      return JobPackage.prepare(job(), args, data, flags.get(), UserFolders.cache(), bar);
    }
  }
}
