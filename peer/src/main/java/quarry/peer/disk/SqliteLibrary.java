package quarry.peer.disk;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.sqlite.SQLiteJDBCLoader;
import org.sqlite.util.LibraryLoaderUtil;

/**
 * Finds SQLite's native code beside a build's jar. Outside a build, as in tests, the driver unpacks
 * it, and left to itself would leak a megabyte at every crash.
 */
final class SqliteLibrary {
  private SqliteLibrary() {}

  static synchronized void load() throws IOException {
    Path built = NativeLibraries.folder().resolve(LibraryLoaderUtil.getNativeLibName());
    if (Files.exists(built)) {
      // The driver loads it when the first database is opened.
      System.setProperty("org.sqlite.lib.path", String.valueOf(built.getParent()));
      return;
    }
    File scratch = Files.createTempDirectory("quarry-sqlite").toFile();
    System.setProperty("org.sqlite.tmpdir", scratch.getPath());
    try {
      SQLiteJDBCLoader.initialize();
    } catch (Exception e) {
      throw new IOException("cannot load SQLite through " + scratch + ": " + e.getMessage(), e);
    } finally {
      // Windows refuses to delete a loaded library, which is no reason to stop.
      for (File file : Objects.requireNonNull(scratch.listFiles())) {
        file.delete();
      }
      scratch.delete();
    }
  }
}
