package quarry.cli.coop;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.grid.SmallCharter;
import quarry.model.Hash;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;

/** {@code quarry init}. */
@Command(description = "Found a cooperative: make its root key and charter.")
public final class InitCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", description = "The cooperative's name.")
  private String name;

  @Option(
      names = "--contact",
      paramLabel = "ADDRESS",
      description = "A peer that newcomers dial first; may be repeated.")
  private List<Contact> contacts = new ArrayList<>();

  @Option(
      names = "--members",
      paramLabel = "N",
      description = "For a small lab: how many members run peers. Below 8, promises are weaker.")
  private int members = Integer.MAX_VALUE;

  @Mixin private CooperativeOption folder;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Problem.requireRange("--members", members, 1, Integer.MAX_VALUE);
    Cooperative cooperative =
        Cooperative.create(folder.dir, name, charter -> SmallCharter.fit(charter, members));
    cooperative.setContacts(contacts);
    SmallCharter.warning(members).ifPresent(output::note);
    String rootKey = Hash.from(cooperative.charter().getBody().getRootKey()).hex();
    output.answer(
        Map.of("dir", folder.dir.toString(), "root_key", rootKey),
        """
        Founded %s, with the public key %s.
        Keep %s safe and offline: it admits and revokes members, and no peer needs it.
        Next: quarry invite NAME --campus CAMPUS\
        """
            .formatted(name, rootKey, folder.dir));
    return Exit.OK;
  }
}
