package quarry.cli.coop;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.Units;
import quarry.core.facts.Conviction;
import quarry.peer.client.GridClient;
import quarry.wire.Charter;

/** {@code quarry lift}. */
@Command(description = "End a member's shunning, and tell the grid through your profile.")
public final class LiftCommand implements Callable<Integer> {
  private static final int MIN_PREFIX = 6;

  @Parameters(
      paramLabel = "WHO",
      description = "A member, for all proofs against them, or one proof from `quarry lies`.")
  private String who;

  @Mixin private CooperativeOption folder;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    List<Conviction> lies = find();
    Charter charter =
        new Amendments(folder.dir, grid, output)
            .publish(
                cooperative -> cooperative.lift(lies.stream().map(Conviction::id).toList()),
                "the lift is signed, but run this again");
    String name = lies.getFirst().liar().ownerName();
    output.answer(
        Map.of(
            "lifted", lies.getFirst().id().hex(),
            "proofs", lies.stream().map(lie -> lie.id().hex()).toList(),
            "owner", name,
            "charter", charter.getBody().getSerial()),
        "Lifted %s against %s. %s"
            .formatted(Units.count(lies.size(), "proof"), name, Amendments.TOLD));
    return Exit.OK;
  }

  /** All the proofs against the member who is named, or the one proof that is. */
  private List<Conviction> find() throws IOException {
    String name = who.strip();
    try (GridClient client = grid.connect(output)) {
      List<Conviction> lies = client.lies();
      List<Conviction> against =
          lies.stream().filter(lie -> lie.liar().ownerName().equals(name)).toList();
      if (!against.isEmpty()) {
        return against;
      }
      String prefix = name.toLowerCase(Locale.ROOT);
      List<Conviction> named =
          lies.stream()
              .filter(lie -> prefix.length() >= MIN_PREFIX && lie.id().hex().startsWith(prefix))
              .toList();
      if (named.size() != 1) {
        throw Problem.usage(
            "'%s' names %s in force; see `quarry lies`"
                .formatted(name, named.isEmpty() ? "no proof" : "several proofs"));
      }
      return named;
    }
  }
}
