package quarry.cli.coop;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Units;
import quarry.peer.client.GridClient;
import quarry.peer.client.Overview;

/** {@code quarry alarms}. */
@Command(description = "Show the alarms that the live peers have raised in the last day.")
public final class AlarmsCommand implements Callable<Integer> {
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (GridClient client = grid.connect(output)) {
      Overview overview = client.overview();
      StringBuilder text = new StringBuilder();
      overview.alarms().forEach(alarm -> text.append(describe(alarm)));
      Map<String, Object> json = overview.json();
      json.remove("jobs");
      json.remove("other_jobs");
      output.answer(json, (text.isEmpty() ? "No alarms.\n" : text) + overview.note());
      return Exit.OK;
    }
  }

  private static String describe(Overview.Alarm alarm) {
    return "%s on %s, last at %s\n  %s\n  Raised by %s\n\n"
        .formatted(
            alarm.name(),
            Units.count(alarm.machines(), "machine"),
            Units.date(alarm.lastMs()),
            alarm.meaning(),
            String.join(", ", alarm.peers()));
  }
}
