package quarry.cli.coop;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.identity.Identity;
import quarry.model.Hash;
import quarry.peer.keys.Cooperative;
import quarry.wire.Charter;
import quarry.wire.MemberCertificate;

/** {@code quarry revoke}. */
@Command(description = "Revoke a member or one machine, and tell the grid through your profile.")
public final class RevokeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "WHO",
      description = "A member's name, or a machine's key from `quarry peers --json`.")
  private String who;

  @Option(
      names = "--force",
      description = "Revoke even if its machines may be needed by a job or a result.")
  private boolean force;

  @Option(names = "--unknown-key", description = "Revoke a key that no known machine has.")
  private boolean mayBeUnknown;

  @Mixin private CooperativeOption folder;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // Before the turn, which would leave its lock in a folder that holds no cooperative.
    Cooperative _ = Cooperative.open(folder.dir);
    String name = who.strip();
    GridPoll poll = new GridPoll(grid, output);
    Amendments amendments = new Amendments(folder.dir, grid, output);
    Amendments.Change change = cooperative -> revoke(name, cooperative, poll);
    Charter charter =
        new RevocationTurn(folder.dir, poll.arrears(), InstantSource.system(), output::note)
            .take(() ->
                amendments.publish(
                    change, "the revocation is signed, but not yet safe. Run this again"));
    output.answer(
        Map.of("revoked", name, "charter", charter.getBody().getSerial()),
        "Revoked " + name + ". " + Amendments.TOLD);
    return Exit.OK;
  }

  private void revoke(String name, Cooperative cooperative, GridPoll poll) throws IOException {
    ByteString key = Hash.isHex(name) ? Hash.fromHex(name).bytes() : ByteString.EMPTY;
    String owner =
        cooperative.members().stream()
            .filter(member -> member.getOwnerKey().equals(key))
            .map(MemberCertificate.Body::getName)
            .findFirst()
            .orElse(name);
    Identity self = grid.profile(output).identity();
    if (owner.equals(self.ownerName()) || key.equals(self.peer().bytes())) {
      throw Problem.usage("a revoked profile cannot tell the grid; use another member's profile");
    }
    boolean isOfAMachine = !key.isEmpty() && owner.equals(name) && !cooperative.isRevoked(key);
    if (!mayBeUnknown && isOfAMachine && !poll.knowsMachine(key)) {
      throw Problem.usage(
          "nobody was revoked: the grid knows no member or peer with that key. Check it, and add --unknown-key if its machine is off or runs no peer");
    }
    ByteString meant = cooperative.member(owner).map(it -> it.getOwnerKey()).orElse(key);
    GridPoll.Loss loss = force ? GridPoll.Loss.NONE : poll.lossWithout(meant, owner, cooperative);
    if (loss != GridPoll.Loss.NONE) {
      String why =
          switch (loss) {
            case CLAIMED ->
                "says that it has the last copy of a result, or that a job would have too few keepers without it. Bring members with room online";
            case SCARCE ->
                "says that a job or a result is short of holders already, and without it could be lost if other machines fail. Bring members with room online";
            default ->
                "does not answer, and so many members are away that a job or a result may need its machine. Bring them online";
          };
      throw new Problem(
          Exit.BUSY,
          "nobody was revoked: %s %s and try again, or add --force".formatted(name, why));
    }
    if (key.isEmpty()) {
      cooperative.revoke(name);
    } else {
      cooperative.revoke(Hash.from(key));
    }
  }
}
