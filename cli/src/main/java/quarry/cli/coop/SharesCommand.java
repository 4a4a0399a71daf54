package quarry.cli.coop;

import com.google.protobuf.ByteString;
import java.io.IOException;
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
import quarry.core.identity.Shares;
import quarry.model.Hash;
import quarry.peer.keys.Cooperative;

/** {@code quarry shares}. */
@Command(description = "Set how many shares of a busy grid a researcher gets.")
public final class SharesCommand implements Callable<Integer> {
  private static final int MAX_SHARES = 100;

  @Parameters(index = "0", paramLabel = "NAME", description = "The researcher.")
  private String name;

  @Parameters(
      index = "1",
      paramLabel = "N",
      description = "From 1, which everyone has at first, to 100.")
  private int count;

  @Mixin private CooperativeOption folder;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Problem.requireRange("N", count, 1, MAX_SHARES);
    new Amendments(folder.dir, grid, output).publish(this::sign, Amendments.UNTOLD);
    output.answer(
        Map.of("name", name, "shares", count),
        "%s has %s. %s".formatted(name, Units.count(count, "share"), Amendments.TOLD));
    return Exit.OK;
  }

  private void sign(Cooperative cooperative) throws IOException {
    // Anyone may go back to the usual share.
    ByteString key =
        cooperative
            .member(name)
            .filter(
                it -> count == 1 || (it.getMaySubmit() && !cooperative.isRevoked(it.getOwnerKey())))
            .orElseThrow(() ->
                Problem.usage("no researcher is named \"" + name + "\"; see `quarry members`"))
            .getOwnerKey();
    cooperative.amend(it -> Shares.set(it, Hash.from(key), count, System.currentTimeMillis()));
  }
}
