package quarry.cli.coop;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.model.Hash;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Presence;
import quarry.peer.keys.ReleaseKey;
import quarry.wire.Charter;

/** {@code quarry rotate}. */
@Command(description = "Replace the root key, and tell the grid through your profile.")
public final class RotateCommand implements Callable<Integer> {
  // These two gain a way on after a theft or a loss (journal/one-path-for-the-operator.md). Off,
  // because an old copy of the folder would lose the operator's own members or key by them.
  @Option(
      names = "--drop-members",
      description =
          "Go on though the grid has members whom this folder lacks. They can never be renewed.")
  private boolean dropsMembers;

  @Option(
      names = "--drop-release-key",
      description = "Drop a release key that this folder did not make.")
  private boolean dropsReleaseKey;

  @Mixin private Unlearnt allowed;
  @Mixin private ReleaseCommand.KeyOption releaseKey;
  @Mixin private CooperativeOption folder;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Charter charter =
        new Amendments(folder.dir, grid, output)
            .publishWithRenewals(
                this::rotate,
                null,
                allowed,
                "the key is rotated, but that is not yet safe. Run `quarry renew NAME`, for any member, to tell the grid");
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

  /** Only the members on record keep their keys. */
  private void rotate(Cooperative cooperative) throws IOException {
    if (!dropsMembers) {
      Set<String> unknown = new TreeSet<>();
      new GridPoll(grid, output).online().forEach(it -> unknown.add(it.getOwnerName()));
      unknown.add(grid.profile(output).identity().ownerName());
      cooperative.members().stream()
          .filter(it -> !cooperative.isRevoked(it.getOwnerKey()))
          .forEach(it -> unknown.remove(it.getName()));
      if (!unknown.isEmpty()) {
        throw Problem.usage(
            "nothing was changed: this folder does not know these members, who could never be renewed: %s. If it is an old copy, first invite again everyone whom you have invited since. If you never invited them, the root key is stolen: add --drop-members"
                .formatted(String.join("; ", unknown)));
      }
    }
    ByteString named = cooperative.charter().getBody().getReleaseKey();
    if (Presence.exists(releaseKey.file)
        && ReleaseKey.read(releaseKey.file).publicKey().bytes().equals(named)) {
      cooperative.vouchForReleaseKey(Hash.from(named));
    }
    if (!dropsReleaseKey && !named.isEmpty() && !cooperative.vouchesForReleaseKey()) {
      throw Problem.usage(
          "nothing was changed: this folder has no record of making the grid's release key, which is not in %s either. Give --key FILE to keep it. If it is lost, add --drop-release-key. If you never made it, the root key is stolen: add that too"
              .formatted(releaseKey.file));
    }
    if (!cooperative.rotate().getBody().getReleaseKey().equals(named)) {
      output.note(
          "This folder has no record of making the grid's release key, which is not in %s either. So it is dropped, with what it has published. `quarry release key` makes a new one."
              .formatted(releaseKey.file));
    }
  }
}
