package quarry.peer.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import quarry.peer.keys.Presence;

/**
 * A backup of a stopped peer has no write-ahead log. Unpacked over a crashed peer's folder, it lies
 * beside a later one, which SQLite would write into it.
 */
final class LeftoverLog {
  private LeftoverLog() {}

  /** Sets aside a log that would spoil a sound backup. Nothing may have opened the file yet. */
  static void separate(Path folder) throws IOException, SQLException {
    Path file = folder.resolve(SqliteDisk.FILE_NAME);
    if (!Presence.exists(Database.logOf(file)) || !isBackup(folder, file)) {
      return;
    }
    if (isSound(file, Database.Access.READING)) {
      // The log may bring the latest stamp, and yet lack writes that the replaced file had.
      Stamps.outdateAll(folder);
    } else if (isSound(file, Database.Access.WITHOUT_LOG)) {
      SetAside.log(file);
    }
  }

  private static boolean isBackup(Path folder, Path file) throws IOException, SQLException {
    try (Database alone = new Database(file, Database.Access.WITHOUT_LOG)) {
      return Stamps.isUnpackedOverLater(folder, alone);
    } catch (SQLException e) {
      // After a crash, a file need not make sense without its log.
      if (Damage.mayExplain(e)) {
        return false;
      }
      throw e;
    }
  }

  private static boolean isSound(Path file, Database.Access access)
      throws IOException, SQLException {
    Damage.Examination check =
        () -> {
          try (Database database = new Database(file, access)) {
            database.check();
          }
        };
    return Damage.prove(file, check).isEmpty();
  }
}
