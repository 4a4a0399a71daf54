package quarry.cli.job;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** {@code --per-task}, for each command that packages a job. */
final class PerTaskOption {
  @Option(
      names = "--per-task",
      paramLabel = "CLASS",
      description = "Treat a library's class as @PerTask; may be repeated.")
  List<String> classes = new ArrayList<>();
}
