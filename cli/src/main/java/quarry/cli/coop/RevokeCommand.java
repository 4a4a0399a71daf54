package quarry.cli.coop;

import java.io.IOException;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.model.Hash;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
import quarry.wire.Charter;

/** {@code quarry revoke}. */
@Command(description = "Revoke a member or one machine, and tell the grid through your profile.")
public final class RevokeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "WHO",
      description = "A member's name, or a machine's key from `quarry peers --json`.")
  private String who;

  @Mixin private CooperativeOption folder;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Cooperative cooperative = Cooperative.open(folder.dir);
    Profile profile = grid.profile(output);
    String name = who.strip();
    if (name.equals(profile.identity().ownerName())
        || name.equalsIgnoreCase(profile.identity().peer().key().hex())) {
      throw Problem.usage("a revoked profile cannot tell the grid; use another member's profile");
    }
    Amendments amendments = new Amendments(cooperative, grid, output);
    Amendments.Change change =
        () -> Hash.isHex(name) ? cooperative.revoke(Hash.fromHex(name)) : cooperative.revoke(name);
    Charter charter =
        new RevocationTurn(folder.dir, amendments.arrears(), InstantSource.system(), output::note)
            .take(() -> amendments.publish(change, "the revocation is signed, but run this again"));
    output.answer(
        Map.of("revoked", name, "charter", charter.getBody().getSerial()),
        "Revoked " + name + ". " + Amendments.TOLD);
    return Exit.OK;
  }
}
