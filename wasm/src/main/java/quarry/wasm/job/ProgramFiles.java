package quarry.wasm.job;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.api.Inputs;
import quarry.model.inputs.InputNames;
import quarry.runtime.codec.TaskFailure;
import quarry.wasm.files.Errno;
import quarry.wasm.files.Node;
import quarry.wasm.files.Node.Kind;
import quarry.wasm.files.OpenFile;
import quarry.wasm.files.Tree;

/**
 * The folder that a program runs in: its job's inputs, and what it has written, in memory. Paths
 * above it begin with two dots.
 */
final class ProgramFiles implements Tree {
  /** A byte of a file that is no text takes two in the value, which may have 256 MiB. */
  private static final long MAX_WRITTEN_BYTES = 120 << 20;

  private static final int MAX_MADE = 100_000;
  private static final int MAX_PATH_CHARS = 1024;
  private static final int FUEL_PER_NAME = 500;

  /** Standard input, if none was given. An empty one would hide that a pipe's data is lost. */
  private record Missing() implements Node {
    @Override
    public long size() {
      return 0;
    }

    @Override
    public void read(long offset, ByteBuffer to) {
      throw TaskFailure.mistake("the program reads standard input: give it with --stdin FILE");
    }
  }

  final WrittenFile output = new WrittenFile(1);
  final WrittenFile errors = new WrittenFile(2);

  private final Run run;
  private final NavigableMap<String, Node> entries = new TreeMap<>();
  private final Map<String, Node> devices = new HashMap<>();
  private final Map<String, OpenFile> streams = new HashMap<>();

  /** The inputs and their folders, which have a name in any of Unicode's forms. */
  private final Set<String> given;

  private long writtenBytes;
  private int made;

  ProgramFiles(Run run) {
    this.run = run;
    entries.put("", Node.folder());
    for (String name : Inputs.names()) {
      add(name, new Node.Input(name));
    }
    devices.put("dev/stdin", entries.getOrDefault(InputNames.STDIN, new Missing()));
    devices.put("dev/stdout", output);
    devices.put("dev/stderr", errors);
    devices.put("dev/null", new Node.Empty(Kind.DEVICE));
    entries.remove(InputNames.STDIN);
    given = new HashSet<>(entries.keySet());
  }

  /** The descriptors that a program starts with. */
  Map<Integer, OpenFile> openStreams() {
    Map<Integer, OpenFile> descriptors = new HashMap<>();
    descriptors.put(0, openStream("dev/stdin", OpenFile.READS));
    for (String path : new String[] {"dev/stdout", "dev/stderr"}) {
      streams.put(path, openStream(path, OpenFile.WRITES));
      descriptors.put(descriptors.size(), streams.get(path));
    }
    return descriptors;
  }

  private OpenFile openStream(String path, long right) {
    return new OpenFile(path, nodeAt(path), numberOf(path), right);
  }

  @Override
  public @Nullable OpenFile streamAt(String path) {
    return streams.get(path);
  }

  private static boolean isAbove(String path) {
    return path.equals("..") || path.endsWith("/..");
  }

  private @Nullable Node find(String path) {
    if (path.equals("dev/random") || path.equals("dev/urandom")) {
      throw Wasi.forbidden("random_get");
    }
    return isAbove(path) ? Node.folder() : devices.getOrDefault(path, entries.get(path));
  }

  @Override
  public Node nodeAt(String path) {
    return Objects.requireNonNull(find(path));
  }

  @Override
  public @Nullable Kind kindOf(String path) {
    Node node = find(path);
    return node == null ? null : node.kind();
  }

  @Override
  public void opened(Node node) {
    if (node instanceof WrittenFile file) {
      file.isOpen = true;
    }
  }

  @Override
  public void missed(String path) {
    run.meter.out().println("The program looked for " + path + ", which is not an --input.");
  }

  @Override
  public String parentOf(String path) {
    return path.isEmpty() ? ".." : isAbove(path) ? path + "/.." : Tree.super.parentOf(path);
  }

  @Override
  public String spelling(String path) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      String composed = InputNames.composed(path.substring(0, end));
      if (given.contains(composed)) {
        return composed + path.substring(end);
      }
    }
    return path;
  }

  @Override
  public long numberOf(String path) {
    Node node = devices.getOrDefault(path, entries.get(path));
    return node instanceof WrittenFile file ? file.number : Tree.super.numberOf(path);
  }

  @Override
  public SortedMap<String, Kind> list(String folder) {
    SortedMap<String, Kind> names = new TreeMap<>();
    below(folder)
        .forEach((path, node) -> {
          run.spend(FUEL_PER_NAME);
          String name = path.substring(folder.isEmpty() ? 0 : folder.length() + 1);
          if (!name.contains("/")) {
            names.put(name, node.kind());
          }
        });
    return names;
  }

  /** All that lies in the folder, at any depth. */
  private SortedMap<String, Node> below(String folder) {
    return folder.isEmpty()
        ? entries.tailMap("", false)
        : entries.subMap(folder + "/", folder + (char) ('/' + 1));
  }

  @Override
  public void checkWritable() {}

  @Override
  public void create(String path, Kind kind) {
    addMade(path, kind == Kind.FOLDER ? Node.folder() : new WrittenFile(errors.number + made + 1));
  }

  private void addMade(String path, Node node) {
    made += (int) path.chars().filter(it -> it == '/').count() + 1;
    if (made > MAX_MADE) {
      throw TaskFailure.limit("a program may make 100,000 files and folders");
    } else if (path.length() > MAX_PATH_CHARS) {
      throw TaskFailure.limit("the path of a program's file may have 1,024 characters");
    }
    add(path, node);
  }

  /** With the folders above it, since a job cannot be given an empty one to write into. */
  private void add(String path, Node node) {
    run.spend(FUEL_PER_NAME);
    entries.put(path, node);
    if (find(parentOf(path)) == null) {
      add(parentOf(path), Node.folder());
    }
  }

  @Override
  public void remove(String path) {
    if (path.isEmpty() || !entries.containsKey(path)) {
      throw TaskFailure.mistake("a program cannot remove /" + path);
    }
    Errno.unless(below(path).isEmpty(), Errno.NOT_EMPTY);
    if (entries.remove(path) instanceof WrittenFile file) {
      file.isRemoved = true;
      freeIfGone(file);
    }
  }

  @Override
  public void closed(Node node) {
    if (node instanceof WrittenFile file) {
      file.isOpen = false;
      freeIfGone(file);
    }
  }

  private void freeIfGone(WrittenFile file) {
    if (file.isRemoved && !file.isOpen) {
      resize(file, 0);
    }
  }

  @Override
  public void rename(String from, String to) {
    if (!(entries.get(from) instanceof WrittenFile file)) {
      throw TaskFailure.mistake("a program can rename only a file that it wrote, and not " + from);
    } else if (find(to) != null) {
      remove(to);
    }
    addMade(to, file);
    entries.remove(from);
  }

  /** Programs seldom look whether a write has failed, so the job fails. */
  @Override
  public void resize(Node node, long size) {
    if (!(node instanceof WrittenFile file)) {
      String name = node instanceof Node.Input input ? input.name() : InputNames.STDIN;
      throw TaskFailure.mistake("the program changes its input " + name + ", which is read-only");
    } else if (size - file.size() > MAX_WRITTEN_BYTES - writtenBytes) {
      throw TaskFailure.limit("a program's output and files may take 120 MiB in all");
    }
    writtenBytes += size - file.size();
    run.charge(size < file.size() ? file.size() : size - file.size());
    file.resize((int) size);
  }

  @Override
  public void write(Node node, long offset, ByteBuffer from) {
    if (node.kind() != Kind.DEVICE) {
      resize(node, Math.max(node.size(), offset + from.remaining()));
      ((WrittenFile) node).write((int) offset, from);
    }
  }

  SortedMap<String, ByteString> written() {
    SortedMap<String, ByteString> written = new TreeMap<>();
    entries.forEach((path, node) -> {
      if (node instanceof WrittenFile file) {
        written.put(path, file.contents());
      }
    });
    return written;
  }
}
