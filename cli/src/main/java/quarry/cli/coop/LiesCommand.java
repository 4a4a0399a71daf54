package quarry.cli.coop;

import java.io.IOException;
import java.time.Instant;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Table;
import quarry.cli.Units;
import quarry.core.facts.Conviction;
import quarry.core.identity.Identity;
import quarry.core.identity.Trust;
import quarry.peer.client.GridClient;

/** {@code quarry lies}. */
@Command(description = "List the members who are shunned, each with the verified proof of a lie.")
public final class LiesCommand implements Callable<Integer> {
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (GridClient client = grid.connect(output)) {
      List<Conviction> lies = client.lies();
      Trust trust = grid.profile(output).trust();
      lies.forEach(lie -> trust.setCaught(lie.liar().owner(), lie.researcher(), true));
      Table table =
          new Table()
              .row(
                  "PROOF",
                  "MEMBER",
                  "MACHINE",
                  "CAUGHT BY",
                  "SHUNNED IN",
                  "FOUND",
                  "UNTIL",
                  "CONTRADICTED BY");
      for (Conviction lie : lies) {
        table.row(
            lie.id(),
            lie.liar().ownerName(),
            lie.liar().peer(),
            lie.researcher(),
            trust.isShunned(lie.liar().owner()) ? "all jobs" : "that researcher's jobs",
            Units.date(lie.foundMs()),
            Units.date(lie.untilMs()),
            String.join(", ", panel(lie)));
      }
      output.answer(
          Map.of(
              "lies",
              lies.stream().map(lie -> json(lie, trust.isShunned(lie.liar().owner()))).toList()),
          lies.isEmpty() ? "Nobody is shunned." : table);
      return Exit.OK;
    }
  }

  private static List<String> panel(Conviction lie) {
    return lie.panel().stream().map(Identity::ownerName).toList();
  }

  private static Map<String, Object> json(Conviction lie, boolean confirmed) {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("id", lie.id().hex());
    json.put("owner", lie.liar().ownerName());
    json.put("peer", lie.liar().peer().key().hex());
    json.put("researcher", lie.researcher().name());
    json.put("everywhere", confirmed);
    json.put("task", lie.taskId().hex());
    json.put("panel", panel(lie));
    json.put("found", Instant.ofEpochMilli(lie.foundMs()).toString());
    json.put("until", Instant.ofEpochMilli(lie.untilMs()).toString());
    json.put("proof", Base64.getEncoder().encodeToString(lie.proof().toByteArray()));
    return json;
  }
}
