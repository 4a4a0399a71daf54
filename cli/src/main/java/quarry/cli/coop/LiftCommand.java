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
import quarry.core.facts.Conviction;
import quarry.peer.client.GridClient;
import quarry.peer.keys.Cooperative;
import quarry.wire.Charter;

/** {@code quarry lift}. */
@Command(description = "End a member's shunning, and tell the grid through your profile.")
public final class LiftCommand implements Callable<Integer> {
  private static final int MIN_PREFIX = 6;

  @Parameters(paramLabel = "WHO", description = "A member's name, or a proof from `quarry lies`.")
  private String who;

  @Mixin private CooperativeOption folder;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Cooperative cooperative = Cooperative.open(folder.dir);
    Conviction lie = find();
    Amendments.requireNewestKey(cooperative, grid.profile(output));
    Charter charter = cooperative.lift(lie.id());
    String told =
        Amendments.publish(charter, grid, output, "the lift is signed, but run this again");
    String name = lie.liar().ownerName();
    output.answer(
        Map.of("lifted", lie.id().hex(), "owner", name, "charter", charter.getBody().getSerial()),
        "Lifted the proof against " + name + ". " + told);
    return Exit.OK;
  }

  private Conviction find() throws IOException {
    String name = who.strip();
    try (GridClient client = grid.connect(output)) {
      List<Conviction> named =
          client.lies().stream()
              .filter(lie ->
                  lie.liar().ownerName().equals(name)
                      || (name.length() >= MIN_PREFIX
                          && lie.id().hex().startsWith(name.toLowerCase(Locale.ROOT))))
              .toList();
      if (named.size() != 1) {
        throw Problem.usage(
            "'%s' names %s in force; see `quarry lies`"
                .formatted(name, named.isEmpty() ? "no proof" : "several proofs"));
      }
      return named.getFirst();
    }
  }
}
