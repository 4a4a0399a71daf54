package quarry.cli.volunteer;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.ProfileOption;
import quarry.peer.http.Access;
import quarry.peer.http.SetUpServer;

/** {@code quarry open}, which the archive's start files and the shortcut run. */
@Command(description = "Open this machine's page in a browser, or the page that sets it up.")
public final class OpenCommand implements Callable<Integer> {
  /** Time enough to find the invitation, while the browser has put the page to sleep. */
  private static final Duration UNWATCHED = Duration.ofMinutes(30);

  private static final Duration BROWSER_START = Duration.ofMinutes(1);

  @Mixin private ProfileOption profile;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    SetUp setUp = new SetUp(profile.folder());
    Optional<Access> running = Access.find(profile.folder());
    if (running.isPresent() && !setUp.runsAnotherCopy()) {
      open(running.get());
      Thread.sleep(BROWSER_START);
      return Exit.OK;
    }
    try (SetUpServer server = new SetUpServer(setUp)) {
      open(server.access());
      return server.awaitStart(UNWATCHED) ? Exit.OK : Exit.NO_ANSWER;
    }
  }

  private void open(Access access) throws IOException {
    String file = Browser.open(access).toString();
    output.answer(
        Map.of("file", file), "If no browser opens, open " + file + " while this command runs.");
  }
}
