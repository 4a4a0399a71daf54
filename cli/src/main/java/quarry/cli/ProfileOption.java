package quarry.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.peer.update.Renewal;

/** Which membership a command acts under. */
public final class ProfileOption {
  @Option(
      names = "--profile",
      paramLabel = "FOLDER",
      description = "This machine's profile (default: $QUARRY_PROFILE, or ~/.config/quarry).")
  private @Nullable Path folder;

  public Path folder() {
    if (folder != null) {
      return folder;
    }
    return UserFolders.profile();
  }

  public Path existingFolder() throws IOException {
    if (!Profile.exists(folder())) {
      throw Problem.usage(
          folder()
              + " holds no profile. Name one with --profile or QUARRY_PROFILE;"
              + " `quarry join FILE` and `quarry grid up` make them.");
    }
    return folder();
  }

  public Profile open(Output output) throws IOException {
    return warn(Profile.open(existingFolder()), output);
  }

  /** As {@link #open}, but a membership near its end first asks the grid for its renewal. */
  Profile openRenewed(@Nullable Contact via, Output output) throws IOException {
    return warn(Renewal.fetchIfDue(Profile.open(existingFolder()), via), output);
  }

  private static Profile warn(Profile profile, Output output) {
    profile.expiryWarning(Instant.now()).ifPresent(output::note);
    return profile;
  }
}
