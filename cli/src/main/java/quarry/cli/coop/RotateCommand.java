package quarry.cli.coop;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.peer.keys.Cooperative;
import quarry.wire.Charter;

/** {@code quarry rotate}. */
@Command(description = "Replace the root key, and tell the grid through your profile.")
public final class RotateCommand implements Callable<Integer> {
  @Mixin private CooperativeOption folder;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Cooperative cooperative = Cooperative.open(folder.dir);
    Charter charter =
        new Amendments(cooperative, grid, output)
            .publish(
                cooperative::rotate, "the key is rotated, but run `quarry peers` to tell the grid");
    Charter.Body body = charter.getBody();
    output.answer(
        Map.of("rotations", body.getSuccessionsCount(), "charter", body.getSerial()),
        """
        Rotated the root key. %s
        Copy %s now: older copies can no longer change the charter.
        What the old key signs as a membership stays valid, so destroy those copies.
        If one was stolen, this is not enough: see "After a theft" in docs/operating.md.\
        """
            .formatted(Amendments.TOLD, folder.dir));
    return Exit.OK;
  }
}
