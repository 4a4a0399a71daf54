package quarry.cli.job;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.Problem;
import quarry.cli.UserFolders;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.RefusedJob;

/** {@code quarry build}. */
@Command(description = "Compile a job to the module or jar that it travels as.")
public final class BuildCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "JOB",
      description = "A source file, or a folder of them, or of a Cargo crate.")
  private Path job = Path.of("");

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "A .wasm file, or for Java a .jar.")
  private Path file = Path.of("");

  @Mixin private JobFlagOptions flags;

  @Override
  public Integer call() throws IOException, RefusedJob {
    if (job.toString().endsWith(".py")) {
      throw Problem.usage("a job in Python needs no build: run or submit its file");
    } else if (!file.toString().matches(".*\\.(wasm|jar)")) {
      throw Problem.usage("--output must name a .wasm file, or for Java a .jar");
    }
    Files.write(file, JobPackage.jarOf(job, flags.get(), UserFolders.cache()));
    return Exit.OK;
  }
}
