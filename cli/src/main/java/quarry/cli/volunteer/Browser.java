package quarry.cli.volunteer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import quarry.cli.UserFolders;
import quarry.peer.http.Access;
import quarry.peer.volunteer.Platform;

/**
 * Opens a page in the user's browser. Other users can read a command line, so the browser gets the
 * name of a private file, which leads on to the link with its token.
 */
final class Browser {
  private Browser() {}

  /** Returns the file, which lasts as long as this process. */
  static Path open(Access access) throws IOException {
    // A browser from a snap can read neither a hidden folder nor the temporary one.
    Path file = Files.createTempFile(UserFolders.home(), "quarry-page-", ".html");
    file.toFile().deleteOnExit();
    Files.writeString(
        file,
        """
        <!doctype html>
        <title>Quarry Commons</title>
        <meta http-equiv="refresh" content="0;url=%1$s">
        <a href="%1$s">Open Quarry Commons</a>
        """
            .formatted(access.page()));
    String opener =
        switch (Platform.current()) {
          case WINDOWS -> "explorer";
          case MAC -> "open";
          case LINUX, OTHER -> "xdg-open";
        };
    try {
      new ProcessBuilder(opener, file.toString())
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start();
    } catch (IOException e) {
      throw new IOException(
          "there is no " + opener + " to open a browser; `quarry page` prints a peer's link", e);
    }
    return file;
  }
}
