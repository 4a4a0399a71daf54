package quarry.python;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import quarry.api.Inputs;
import quarry.model.inputs.InputNames;
import quarry.runtime.inputs.JobInputs;

/**
 * The files that Python sees, none of which it can change: the library in {@code lib}, the job's
 * code in {@code job}, and its inputs in {@code inputs}. Paths have no leading slash. Another job's
 * result is a file of JSON.
 */
record Folders(Image image, NavigableMap<String, byte[]> code) {
  private static final String LIBRARY = "lib/";
  private static final String CODE = "job/";
  private static final String INPUTS = "inputs/";
  private static final List<String> TOP = List.of(INPUTS, CODE, LIBRARY);

  /** A file that has been found. */
  sealed interface Content {
    long size();

    ByteBuffer read(long offset, int length);
  }

  @SuppressWarnings("ArrayRecordComponent") // Shared instead of copied, and never compared.
  private record Held(byte[] bytes) implements Content {
    @Override
    public long size() {
      return bytes.length;
    }

    @Override
    public ByteBuffer read(long offset, int length) {
      return ByteBuffer.wrap(bytes, (int) offset, length);
    }
  }

  private record Input(String name, long size) implements Content {
    @Override
    public ByteBuffer read(long offset, int length) {
      return Inputs.bytes(name, offset, length);
    }
  }

  /** Without empty parts, dots and double dots. */
  static String normal(String path) {
    Deque<String> parts = new ArrayDeque<>();
    for (String part : path.split("/", -1)) {
      if (part.equals("..")) {
        parts.pollLast();
      } else if (!part.isEmpty() && !part.equals(".")) {
        parts.add(part);
      }
    }
    return String.join("/", parts);
  }

  boolean isFile(String path) {
    if (path.startsWith(INPUTS)) {
      String name = path.substring(INPUTS.length());
      return Inputs.names(name).contains(InputNames.composed(name));
    }
    return path.startsWith(CODE)
        ? code.containsKey(path.substring(CODE.length()))
        : path.startsWith(LIBRARY)
            && image.libraryPaths().contains(path.substring(LIBRARY.length()));
  }

  boolean isFolder(String path) {
    return path.isEmpty() || TOP.contains(path + "/") || !below(path + "/").isEmpty();
  }

  /** Of a path that {@link #isFile}. */
  Content open(String path) {
    String name = path.substring(path.indexOf('/') + 1);
    if (path.startsWith(INPUTS)) {
      ByteString result = ((JobInputs) Inputs.SOURCE.get()).encodedResult(name);
      return result == null ? new Input(name, Inputs.size(name)) : new Held(ResultText.of(result));
    }
    return new Held(
        path.startsWith(CODE) ? Objects.requireNonNull(code.get(name)) : image.libraryFile(name));
  }

  /** The names in a folder, sorted. That of a folder ends in a slash. */
  List<String> list(String folder) {
    if (folder.isEmpty()) {
      return TOP;
    }
    int start = folder.length() - (folder + "/").indexOf('/');
    SortedSet<String> names = new TreeSet<>();
    for (String path : below(folder + "/")) {
      int slash = path.indexOf('/', start);
      names.add(path.substring(start, slash < 0 ? path.length() : slash + 1));
    }
    return List.copyOf(names);
  }

  /** The files' paths within their top folder. */
  private Collection<String> below(String folder) {
    String prefix = folder.substring(folder.indexOf('/') + 1);
    if (folder.startsWith(INPUTS)) {
      return Inputs.names(prefix);
    } else if (folder.startsWith(CODE)) {
      return startingWith(prefix, code.navigableKeySet());
    }
    return folder.startsWith(LIBRARY) ? startingWith(prefix, image.libraryPaths()) : List.of();
  }

  private static Collection<String> startingWith(String prefix, NavigableSet<String> paths) {
    return paths.subSet(prefix, prefix + Character.MAX_VALUE);
  }
}
