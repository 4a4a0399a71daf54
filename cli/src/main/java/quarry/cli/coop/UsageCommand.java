package quarry.cli.coop;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Table;
import quarry.peer.client.GridClient;
import quarry.peer.client.UsageJson;
import quarry.wire.GridUsage;

/** {@code quarry usage}. */
@Command(description = "Show the work that the live peers report, by researcher and by campus.")
public final class UsageCommand implements Callable<Integer> {
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (GridClient client = grid.connect(output)) {
      GridUsage usage = client.usage();
      output.answer(
          UsageJson.of(usage),
          "%s\n\n%s\n\n%s"
              .formatted(
                  table("FOR RESEARCHER", usage.getCpuSByResearcherMap()),
                  table("ON CAMPUS", usage.getCpuSByCampusMap()),
                  UsageJson.note(usage)));
      return Exit.OK;
    }
  }

  private static Table table(String heading, Map<String, Double> seconds) {
    double total = seconds.values().stream().mapToDouble(it -> it).sum();
    Table table = new Table().row(heading, "CPU HOURS", "PART");
    UsageJson.largestFirst(seconds)
        .forEach((name, used) ->
            table.row(name, "%,.2f".formatted(used / 3600), Math.round(100 * used / total) + "%"));
    return table;
  }
}
