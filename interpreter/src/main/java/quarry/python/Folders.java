package quarry.python;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import quarry.api.Inputs;
import quarry.runtime.inputs.JobInputs;
import quarry.wasm.files.Node;
import quarry.wasm.files.Node.Kind;

/**
 * The files that Python sees, none of which it can change: the library in {@code lib}, the job's
 * code in {@code job}, and its inputs in {@code inputs}. Paths have no leading slash. Another job's
 * result is a file of JSON.
 */
record Folders(Image image, NavigableMap<String, byte[]> code) {
  static final String LIBRARY = "lib/";
  private static final String CODE = "job/";
  static final String INPUTS = "inputs/";
  private static final List<String> TOP = List.of(INPUTS, CODE, LIBRARY);

  boolean isFile(String path) {
    if (path.startsWith(INPUTS)) {
      return inputs().has(path.substring(INPUTS.length()));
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
  Node open(String path) {
    String name = path.substring(path.indexOf('/') + 1);
    if (path.startsWith(INPUTS)) {
      ByteString result = inputs().encodedResult(name);
      return result == null ? new Node.Input(name) : held(ResultText.of(result));
    }
    return held(
        path.startsWith(CODE) ? Objects.requireNonNull(code.get(name)) : image.libraryFile(name));
  }

  private static Node held(byte[] bytes) {
    return new Node.Held(ByteBuffer.wrap(bytes));
  }

  private static JobInputs inputs() {
    return (JobInputs) Inputs.SOURCE.get();
  }

  SortedMap<String, Kind> list(String folder) {
    int start = folder.length() - (folder + "/").indexOf('/');
    SortedMap<String, Kind> names = new TreeMap<>();
    for (String path : folder.isEmpty() ? TOP : below(folder + "/")) {
      int slash = path.indexOf('/', start);
      names.put(
          path.substring(start, slash < 0 ? path.length() : slash),
          slash < 0 ? Kind.FILE : Kind.FOLDER);
    }
    return names;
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
