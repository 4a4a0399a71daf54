package quarry.cli.volunteer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.ProfileOption;
import quarry.peer.DataFolder;

/** {@code quarry leave}. */
@Command(description = "Hand this machine's work over, stop its peer, and delete its key and data.")
public final class LeaveCommand implements Callable<Integer> {
  @Option(names = "--force", description = "Leave even if jobs or results are lost by it.")
  private boolean force;

  @Mixin private ProfileOption profile;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // A damaged profile must not keep its machine from leaving.
    Path folder = profile.existingFolder();
    if (!force) {
      DataFolder.bequeath(folder);
    }
    if (Service.hasFiles(folder)) {
      new Service(ServiceManager.ofThisMachine(), folder).discard();
    }
    DataFolder.stopPeer(folder);
    List<String> left = DataFolder.erase(folder);
    output.answer(
        Map.of("left", true, "files_kept", left),
        left.isEmpty()
            ? "This machine has left, and %s is %s."
                .formatted(folder, Files.isDirectory(folder) ? "empty" : "gone")
            : "This machine has left. %s still holds what the peer did not write: %s."
                .formatted(folder, String.join(", ", left)));
    return Exit.OK;
  }
}
