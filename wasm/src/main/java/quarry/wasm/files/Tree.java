package quarry.wasm.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import quarry.model.Hasher;

/**
 * The names and contents of files. A path has no slash at either end, and the top folder's is
 * empty. {@link FileCalls} has checked a call as Linux does before it comes here. By default
 * nothing can be changed.
 */
public interface Tree {
  /** Null if nothing has that path. */
  Node.@Nullable Kind kindOf(String path);

  /** It may cost much less than {@link #kindOf} does for a large folder. */
  default boolean isFile(String path) {
    return kindOf(path) == Node.Kind.FILE;
  }

  /** Of a path that exists. */
  Node nodeAt(String path);

  /** The names in a folder. */
  SortedMap<String, Node.Kind> list(String folder);

  /** The one spelling of a path, if it has several. */
  String spelling(String path);

  default String parentOf(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  /** Programs compare these to see whether two names are of one file. None is below 2^62. */
  default long numberOf(String path) {
    return Hasher.of("file").add(path.getBytes(UTF_8)).hash().a() >>> 2 | 1L << 62;
  }

  /** Gives a descriptor to share, if the path is that of a standard stream. */
  default @Nullable OpenFile streamAt(String path) {
    return null;
  }

  /** Hears of a file that could not be opened, since it does not exist. */
  default void missed(String path) {}

  default void opened(Node node) {}

  /** Hears that a node's last descriptor is closed. */
  default void closed(Node node) {}

  default void checkWritable() {
    throw new Errno(Errno.READ_ONLY);
  }

  default void create(String path, Node.Kind kind) {
    checkWritable();
  }

  default void remove(String path) {
    checkWritable();
  }

  default void rename(String from, String to) {
    checkWritable();
  }

  default void resize(Node node, long size) {
    checkWritable();
  }

  /** Takes all that remains in the buffer. */
  void write(Node node, long offset, ByteBuffer from);
}
