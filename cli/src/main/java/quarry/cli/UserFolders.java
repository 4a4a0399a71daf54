package quarry.cli;

import java.nio.file.Path;

/** Where Quarry keeps a user's files unless it is told otherwise. */
public final class UserFolders {
  private UserFolders() {}

  public static Path profile() {
    return named("QUARRY_PROFILE", named("XDG_CONFIG_HOME", home(".config")).resolve("quarry"));
  }

  /** Compiled jobs. Safe to delete. */
  public static Path cache() {
    return named("XDG_CACHE_HOME", home(".cache")).resolve("quarry");
  }

  /** Where a Linux desktop looks for the user's applications. */
  public static Path data() {
    return named("XDG_DATA_HOME", home(".local/share"));
  }

  /** Where Windows keeps the user's Start menu. */
  public static Path roaming() {
    return named("APPDATA", home("AppData/Roaming"));
  }

  public static Path home() {
    return named("HOME", Path.of(System.getProperty("user.home")));
  }

  private static Path home(String child) {
    return home().resolve(child);
  }

  private static Path named(String variable, Path otherwise) {
    String value = System.getenv(variable);
    return value == null || value.isBlank() ? otherwise : Path.of(value);
  }
}
