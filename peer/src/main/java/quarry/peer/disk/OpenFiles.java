package quarry.peer.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Notices that another program has deleted, replaced or overwritten a database that is open. SQLite
 * would go on confirming writes that no later start can find. For the thread that writes.
 */
final class OpenFiles {
  private record State(BasicFileAttributes database, BasicFileAttributes log) {}

  private final Path file;
  private final State opened;

  /** As this process left them. Null if that could not be read. */
  private @Nullable State written;

  OpenFiles(Path file) throws IOException {
    this.file = file;
    opened = look();
    written = opened;
  }

  /** After each write of this process. */
  void noteWrite() {
    try {
      written = look();
    } catch (IOException e) {
      written = null;
    }
  }

  /** Only if the disk says so twice. One that fails proves nothing. */
  boolean areLost() {
    boolean atFirst = seemLost();
    return atFirst && seemLost();
  }

  private boolean seemLost() {
    try {
      State now = look();
      return !Objects.equals(now.database.fileKey(), opened.database.fileKey())
          || !Objects.equals(now.log.fileKey(), opened.log.fileKey())
          || (written != null
              && (now.log.size() < written.log.size()
                  || now.database.size() != written.database.size()
                  || !now.database.lastModifiedTime().equals(written.database.lastModifiedTime())));
    } catch (NoSuchFileException gone) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private State look() throws IOException {
    return new State(
        Files.readAttributes(file, BasicFileAttributes.class),
        Files.readAttributes(Database.logOf(file), BasicFileAttributes.class));
  }
}
