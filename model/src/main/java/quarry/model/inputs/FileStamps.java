package quarry.model.inputs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import quarry.model.Malformed;

/**
 * Notices inputs that change between their listing and the end of their first reading. Each chunk
 * is read by itself, so such a file would arrive cut, or as a mix of two versions.
 */
final class FileStamps {
  private record Stamp(Path path, Object state) {}

  private final List<Stamp> stamps = new ArrayList<>();

  /** Call it before anything else is asked about the file or folder. */
  void note(Path path) throws IOException {
    stamps.add(new Stamp(path, stateOf(path)));
  }

  /** Also forgets them, since their hashes guard all later readings. */
  void requireUnchanged() throws IOException {
    for (Stamp stamp : stamps) {
      Malformed.unless(
          Files.exists(stamp.path) && stamp.state.equals(stateOf(stamp.path)),
          "the input " + stamp.path + " changed while it was read; nothing was submitted");
    }
    stamps.clear();
  }

  /** A copy can keep a file's size and date, but not its ctime. A folder may gain other files. */
  private static Object stateOf(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      return List.of(path.toRealPath(), Files.readAttributes(path, "fileKey"));
    }
    return Files.readAttributes(
        path,
        path.getFileSystem().supportedFileAttributeViews().contains("unix")
            ? "unix:fileKey,size,lastModifiedTime,ctime"
            : "fileKey,size,lastModifiedTime,creationTime");
  }
}
