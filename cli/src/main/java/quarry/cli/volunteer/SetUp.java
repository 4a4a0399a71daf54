package quarry.cli.volunteer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import quarry.cli.Errors;
import quarry.cli.Patience;
import quarry.peer.DataFolder;
import quarry.peer.disk.FolderLock;
import quarry.peer.http.Access;
import quarry.peer.http.SetUpServer;
import quarry.peer.keys.Invitation;
import quarry.peer.keys.Profile;

/**
 * What the set-up page does to a profile. Only to join does it open the profile's keys, since the
 * peer may have updated itself to a release that writes them differently.
 */
record SetUp(Path folder) implements SetUpServer.Machine {
  private static final Duration PAGE_TIME = Duration.ofSeconds(30);

  /** True if the service was installed from an archive in another place. */
  boolean runsAnotherCopy() throws IOException {
    return Service.isInstalled(folder) && !service().runsThisProgram();
  }

  @Override
  public Map<String, Object> describe() throws IOException {
    String state =
        !Profile.exists(folder) ? "new" : FolderLock.isHeld(folder) ? "running" : "stopped";
    return Map.of(
        "state", state,
        "start_failure", DataFolder.startFailure(folder).orElse(""),
        "page", Access.find(folder).map(Access::page).orElse(""));
  }

  @Override
  public Map<String, Object> start(byte[] invitation) throws IOException, InterruptedException {
    try {
      if (invitation.length > 0 || !Profile.exists(folder)) {
        Invitation.parse(invitation).join(folder);
      }
      Service service = service();
      if (service.runsThisProgram()) {
        service.restart();
      } else {
        service.install(service.peerOptions());
      }
      String shortcut = service.addShortcut();
      if (!Patience.await(PAGE_TIME, () -> Access.find(folder).isPresent())) {
        throw new IOException("the peer runs, but has no page. Was it installed with --no-http?");
      }
      return Map.of("page", Access.read(folder).page(), "shortcut", shortcut);
    } catch (IOException e) {
      throw new IOException(Errors.reason(e), e);
    }
  }

  private Service service() throws IOException {
    return new Service(ServiceManager.ofThisMachine(), folder);
  }
}
