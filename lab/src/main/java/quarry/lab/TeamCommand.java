package quarry.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.lab.drills.TeamDrill;

@Command(
    name = "team",
    description = "Time a game on a local grid, while a hand lies or its captain is killed.")
final class TeamCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "FILE ARGS", description = "As for `quarry submit`.")
  List<String> job = List.of();

  @Option(names = "--dir", required = true, description = "A new folder for the grid.")
  Path dir = Path.of("");

  @Option(names = "--peers", paramLabel = "N", description = "Of one slot each (default: 16).")
  int peers = 16;

  @Option(
      names = "--lie-from",
      paramLabel = "SECONDS",
      description = "One hand turns its claims round from then on.")
  double lieFromS = Double.POSITIVE_INFINITY;

  @Option(names = "--kill-at", paramLabel = "SECONDS", description = "The captain is killed then.")
  double killAtS = Double.POSITIVE_INFINITY;

  @Mixin Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Problem.requireRange("--peers", peers, 5, 256);
    Map<String, Object> row = new TeamDrill(lieFromS, killAtS).play(dir, peers, job);
    output.answer(row, row);
    return 0;
  }
}
