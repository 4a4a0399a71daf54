package quarry.peer.keys;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** Whether a file is there. {@link Files#exists} takes every failure of the disk for a no. */
public final class Presence {
  private Presence() {}

  /** Says no only if the disk has said so twice, and throws if the disk cannot say. */
  public static boolean exists(Path file) throws IOException {
    return DiskWait.get(
        DiskWait.PATIENT,
        file,
        () -> {
          boolean atFirst = isFound(file);
          return atFirst || isFound(file);
        });
  }

  /**
   * The same, and throws if the {@code witness} is missing too. That is a file which must be there,
   * and so tells a missing file from a folder that is unmounted for a moment.
   */
  public static boolean exists(Path file, Path witness) throws IOException {
    return DiskWait.get(
        DiskWait.PATIENT,
        file,
        () -> {
          if (isFound(file)) {
            return true;
          } else if (!isFound(witness)) {
            throw new IOException("cannot look for " + file + ", since " + witness + " is gone");
          }
          return isFound(file);
        });
  }

  private static boolean isFound(Path file) throws IOException {
    try {
      Files.readAttributes(file, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException absent) {
      return false;
    } catch (IOException e) {
      // Java has no exception of its own here for a path that leads through a plain file.
      for (Path above = file.getParent(); above != null; above = above.getParent()) {
        if (Files.isRegularFile(above)) {
          return false;
        }
      }
      throw e;
    }
  }
}
