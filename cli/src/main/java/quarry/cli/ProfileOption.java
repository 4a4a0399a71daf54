package quarry.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.peer.keys.Profile;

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
    Profile profile = Profile.open(existingFolder());
    profile.expiryWarning(Instant.now()).ifPresent(output::note);
    return profile;
  }
}
