package quarry.peer.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import quarry.peer.keys.PrivateFiles;

/**
 * Mends a database whose rows are whole. SQLite changes its lists of pages unchecked, so one false
 * read spoils them for good. A copy gets new lists, and passes its check only if the table and its
 * index name the same rows, each with the right checksum.
 */
final class Rebuild {
  private Rebuild() {}

  /** False if a row may be lost, or there is no room. The file is then as it was. */
  static boolean succeeds(Path file) throws IOException {
    Path copy = file.resolveSibling(PrivateFiles.DRAFT_PREFIX + 1);
    delete(copy);
    try {
      try (Database spoilt = Database.toLookAt(file)) {
        spoilt.copyTo(copy);
      }
      try (Database rebuilt = new Database(copy)) {
        rebuilt.check();
        rebuilt.prepareToWrite();
        rebuilt.useLog();
      }
      try (FileChannel pages = FileChannel.open(copy, WRITE)) {
        pages.force(true);
      }
      Path aside = SetAside.database(file);
      Files.move(copy, file);
      PrivateFiles.syncName(file);
      delete(aside);
      return true;
    } catch (SQLException e) {
      return false;
    } finally {
      delete(copy);
    }
  }

  private static void delete(Path file) throws IOException {
    for (String suffix : List.of("-journal", "-wal", "-shm", "")) {
      Files.deleteIfExists(Path.of(file + suffix));
    }
  }
}
