package quarry.wasm.job;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.api.Inputs;
import quarry.model.inputs.InputNames;
import quarry.runtime.codec.TaskFailure;
import quarry.wasm.job.ProgramFile.Folder;
import quarry.wasm.job.ProgramFile.Input;
import quarry.wasm.job.ProgramFile.Written;

/**
 * The folder that a program runs in: its job's inputs, and what it has written, in memory. A path
 * has no slash at either end, and the top folder's is empty.
 */
final class ProgramFiles {
  static final int TOP = 3;

  /** A byte of a file that is no text takes two in the value, which may have 256 MiB. */
  static final long MAX_WRITTEN_BYTES = 120 << 20;

  private static final int MAX_MADE = 100_000;
  private static final int MAX_OPEN = 1024;
  private static final int MAX_PATH_CHARS = 1024;
  private static final int FUEL_PER_NAME = 500;

  /** An open file. */
  static final class Descriptor {
    final String path;
    final ProgramFile file;
    long offset;
    boolean appends;

    Descriptor(String path, ProgramFile file) {
      this.path = path;
      this.file = file;
    }
  }

  final Written output = new Written(this::grow);
  final Written errors = new Written(this::grow);

  private final Run run;
  private final NavigableMap<String, ProgramFile> entries = new TreeMap<>();
  private final Map<String, ProgramFile> devices = new HashMap<>();
  private final Map<Integer, Descriptor> open = new HashMap<>();
  private final IdentityHashMap<ProgramFile, Integer> numbers = new IdentityHashMap<>();
  private long writtenBytes;
  private int made;

  ProgramFiles(Run run) {
    this.run = run;
    entries.put("", new Folder());
    for (String name : Inputs.names()) {
      add(name, new Input(name));
    }
    devices.put("dev/stdin", entries.getOrDefault(InputNames.STDIN, new ProgramFile.Missing()));
    devices.put("dev/stdout", output);
    devices.put("dev/stderr", errors);
    devices.put("dev/null", new ProgramFile.Sink());
    entries.remove(InputNames.STDIN);
    for (String path : new String[] {"dev/stdin", "dev/stdout", "dev/stderr", ""}) {
      open(path, false);
    }
  }

  private void grow(long bytes) {
    writtenBytes += Math.min(bytes, MAX_WRITTEN_BYTES + 1);
    if (writtenBytes > MAX_WRITTEN_BYTES) {
      throw TaskFailure.limit("a program's output and files may take 120 MiB in all");
    }
    run.charge(Math.abs(bytes));
  }

  /** With the folders above it. */
  private void add(String path, ProgramFile file) {
    run.spend(FUEL_PER_NAME);
    entries.put(path, file);
    String parent = path.substring(0, Math.max(0, path.lastIndexOf('/')));
    if (!entries.containsKey(parent)) {
      add(parent, new Folder());
    }
    if (!(entries.get(parent) instanceof Folder)) {
      entries.remove(path);
      throw new Errno(Errno.NO_FOLDER);
    }
  }

  void create(String path, ProgramFile file) {
    Errno.unless(find(path) == null, Errno.EXISTS);
    made += (int) path.chars().filter(it -> it == '/').count() + 1;
    if (made > MAX_MADE) {
      throw TaskFailure.limit("a program may make 100,000 files and folders");
    }
    add(path, file);
  }

  String resolve(int folder, String relative) {
    Errno.unless(relative.length() <= MAX_PATH_CHARS, Errno.NAME_TOO_LONG);
    Deque<String> parts = new ArrayDeque<>();
    for (String part : (descriptor(folder).path + "/" + relative).split("/", -1)) {
      if (part.equals("..") && !parts.isEmpty() && !parts.getLast().equals("..")) {
        parts.removeLast();
      } else if (!part.isEmpty() && !part.equals(".")) {
        parts.add(part);
      }
    }
    return InputNames.composed(String.join("/", parts));
  }

  @Nullable ProgramFile find(String path) {
    if (path.matches("dev/u?random")) {
      throw Wasi.forbidden("random_get");
    }
    return devices.getOrDefault(path, entries.get(path));
  }

  ProgramFile get(String path) {
    ProgramFile file = find(path);
    if (file == null) {
      run.meter.out().println("The program looked for " + path + ", which is not an --input.");
      throw new Errno(Errno.NO_ENTRY);
    }
    return file;
  }

  int open(String path, boolean truncates) {
    Descriptor descriptor = new Descriptor(path, get(path));
    descriptor.appends = descriptor.file == output || descriptor.file == errors;
    if (truncates && !descriptor.appends) {
      descriptor.file.resize(0);
    }
    int number = 0;
    while (open.containsKey(number)) {
      Errno.unless(++number < MAX_OPEN, Errno.TOO_MANY_OPEN);
    }
    run.spend(number);
    open.put(number, descriptor);
    return number;
  }

  /** Programs compare these to see whether two names are of one file. */
  int numberOf(ProgramFile file) {
    return numbers.computeIfAbsent(file, _ -> numbers.size() + 1);
  }

  Written newFile() {
    return new Written(this::grow);
  }

  Descriptor descriptor(int number) {
    Descriptor descriptor = open.get(number);
    if (descriptor == null) {
      throw new Errno(Errno.BAD_DESCRIPTOR);
    }
    return descriptor;
  }

  void close(int number) {
    Descriptor closed = descriptor(number);
    open.remove(number);
    free(closed.file);
  }

  void renumber(int from, int to) {
    Descriptor moved = descriptor(from);
    if (from != to) {
      close(to);
      open.remove(from);
      open.put(to, moved);
    }
  }

  /** Gives the room of a file back, once it has neither a name nor a descriptor. */
  private void free(ProgramFile file) {
    run.spend(open.size());
    if (file instanceof Written written
        && written.isRemoved
        && open.values().stream().noneMatch(it -> it.file.equals(file))) {
      file.resize(0);
    }
  }

  void remove(String path, boolean isFolder) {
    ProgramFile file = entries.get(path);
    Errno.unless(file != null && !path.isEmpty(), Errno.NO_ENTRY);
    Errno.unless(file instanceof Folder == isFolder, isFolder ? Errno.NO_FOLDER : Errno.IS_FOLDER);
    Errno.unless(below(path).isEmpty(), Errno.NOT_EMPTY);
    entries.remove(path);
    if (file instanceof Written written) {
      written.isRemoved = true;
      free(file);
    }
  }

  void rename(String from, String to) {
    if (!(entries.get(from) instanceof Written file)) {
      Errno.unless(entries.containsKey(from), Errno.NO_ENTRY);
      throw TaskFailure.mistake("a program can rename only a file that it wrote, and not " + from);
    } else if (!from.equals(to)) {
      if (entries.containsKey(to)) {
        remove(to, false);
      }
      create(to, file);
      entries.remove(from);
    }
  }

  /** All that lies in the folder, at any depth. */
  SortedMap<String, ProgramFile> below(String folder) {
    return folder.isEmpty()
        ? entries.tailMap("", false)
        : entries.subMap(folder + "/", folder + (char) ('/' + 1));
  }

  SortedMap<String, ByteString> written() {
    SortedMap<String, ByteString> written = new TreeMap<>();
    entries.forEach((path, file) -> {
      if (file instanceof Written it) {
        written.put(path, it.contents());
      }
    });
    return written;
  }
}
