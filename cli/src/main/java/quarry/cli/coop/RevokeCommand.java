package quarry.cli.coop;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.model.Hash;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
import quarry.wire.Charter;
import quarry.wire.MemberCertificate;
import quarry.wire.PeerListing;

/** {@code quarry revoke}. */
@Command(description = "Revoke a member or one machine, and tell the grid through your profile.")
public final class RevokeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "WHO",
      description = "A member's name, or a machine's key from `quarry peers --json`.")
  private String who;

  @Option(names = "--force", description = "Revoke even if jobs or results are lost by it.")
  private boolean force;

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
        () -> {
          if (!force && amendments.anyIsNeeded(machinesOf(name, cooperative))) {
            throw new Problem(
                Exit.BUSY,
                "nobody was revoked: "
                    + name
                    + " says that it has the last copy of a result, or that a job would have too few"
                    + " keepers without it. Bring members with room online and try again, or add --force");
          }
          return Hash.isHex(name)
              ? cooperative.revoke(Hash.fromHex(name))
              : cooperative.revoke(name);
        };
    Charter charter =
        new RevocationTurn(folder.dir, amendments.arrears(), InstantSource.system(), output::note)
            .take(() -> amendments.publish(change, "the revocation is signed, but run this again"));
    output.answer(
        Map.of("revoked", name, "charter", charter.getBody().getSerial()),
        "Revoked " + name + ". " + Amendments.TOLD);
    return Exit.OK;
  }

  private static Predicate<PeerListing> machinesOf(String who, Cooperative cooperative) {
    if (!Hash.isHex(who)) {
      return peer -> peer.getOwnerName().equals(who);
    }
    ByteString key = Hash.fromHex(who).bytes();
    List<String> owners =
        cooperative.members().stream()
            .filter(member -> member.getOwnerKey().equals(key))
            .map(MemberCertificate.Body::getName)
            .toList();
    return peer -> peer.getPeerKey().equals(key) || owners.contains(peer.getOwnerName());
  }
}
