package quarry.wasm.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.TaskFailure;
import quarry.wasm.binary.Signature;
import quarry.wasm.files.Node.Kind;
import quarry.wasm.files.OpenFile.Entry;
import quarry.wasm.files.PathCalls.Found;
import quarry.wasm.machine.Caller;

/** One run's descriptors, and WASI's calls on them. */
public final class FileCalls {
  /** The descriptor of "/", after those of the standard streams. */
  public static final int TOP = 3;

  private static final int MAX_OPEN = 1024;
  private static final int APPENDS = 1;
  private static final int ENTRY_BYTES = 24;
  private static final int FUEL_PER_PART = 200;
  private static final int FUEL_PER_NAME = 500;

  /** So that a count fits in an int. */
  private static final int MAX_COPIED_BYTES = 1 << 30;

  /** One of WASI's functions. */
  public record Function(Signature signature, BiConsumer<FileCalls, long[]> body) {
    /** Gives the number of an error, or 0. */
    public int call(FileCalls files, long[] args) {
      try {
        body.accept(files, args);
        return 0;
      } catch (Errno error) {
        return error.number;
      }
    }
  }

  private static final Map<String, Function> ALL = new HashMap<>();

  static {
    add("fd_prestat_get", "II", FileCalls::describeTop);
    add("fd_prestat_dir_name", "III", (it, a) -> it.caller.range((int) a[1], 1).put((byte) '/'));
    add("fd_fdstat_get", "II", FileCalls::describeRights);
    add("fd_fdstat_set_flags", "II", (it, a) -> it.file(a[0]).appends = (a[1] & APPENDS) != 0);
    add("fd_filestat_get", "II", (it, a) -> it.describe(it.file(a[0]), a[1]));
    add("fd_filestat_set_size", "IJ", FileCalls::resize);
    add("fd_close", "I", (it, a) -> it.close((int) a[0]));
    add("fd_renumber", "II", (it, a) -> it.renumber((int) a[0], (int) a[1]));
    add("fd_sync", "I", (it, a) -> it.file(a[0]));
    add("fd_datasync", "I", (it, a) -> it.file(a[0]));
    add("fd_advise", "IJJI", (it, a) -> it.file(a[0]));
    add("fd_read", "IIII", (it, a) -> it.advance(a, OpenFile.READS));
    add("fd_write", "IIII", (it, a) -> it.advance(a, OpenFile.WRITES));
    add("fd_pread", "IIIJI", (it, a) -> it.copyAt(a, OpenFile.READS));
    add("fd_pwrite", "IIIJI", (it, a) -> it.copyAt(a, OpenFile.WRITES));
    add("fd_seek", "IJII", (it, a) -> it.seek(a[0], a[1], (int) a[2], a[3]));
    add("fd_tell", "II", (it, a) -> it.seek(a[0], 0, 1, a[1]));
    add("fd_readdir", "IIIJI", FileCalls::list);
    add("path_open", "IIIIIJJII", FileCalls::open);
    add("path_filestat_get", "IIIII", FileCalls::describePath);
    add("path_readlink", "IIIIII", FileCalls::readLink);
    add("path_create_directory", "III", (it, a) -> it.paths.makeFolder(it.find(a, 0, 1)));
    add("path_remove_directory", "III", (it, a) -> it.paths.removeFolder(it.find(a, 0, 1)));
    add("path_unlink_file", "III", (it, a) -> it.paths.removeFile(it.find(a, 0, 1)));
    add("path_rename", "IIIIII", (it, a) -> it.paths.rename(it.find(a, 0, 1), it.find(a, 3, 4)));
  }

  private final Caller caller;
  private final Tree tree;
  private final PathCalls paths;
  private final Map<Integer, OpenFile> descriptors;

  /** It changes the descriptors, and adds {@link #TOP} to them. */
  public FileCalls(Caller caller, Tree tree, Map<Integer, OpenFile> descriptors) {
    this.caller = caller;
    this.tree = tree;
    this.descriptors = descriptors;
    paths = new PathCalls(tree);
    descriptors.put(TOP, new OpenFile("", Node.folder(), 0, OpenFile.READS));
  }

  private static void add(String name, String parameters, BiConsumer<FileCalls, long[]> body) {
    ALL.put(name, new Function(Signature.of(parameters + ">I"), body));
  }

  public static @Nullable Function named(String name) {
    return ALL.get(name);
  }

  /** Gives another descriptor of the same open file, or -1. WASI has no such call. */
  public int duplicate(int descriptor) {
    OpenFile file = descriptors.get(descriptor);
    return file == null ? -1 : newDescriptor(file);
  }

  private int newDescriptor(OpenFile file) {
    int descriptor = 0;
    while (descriptors.containsKey(descriptor)) {
      descriptor++;
    }
    if (descriptor > MAX_OPEN) {
      throw TaskFailure.limit("a task may have 1,024 files open at once");
    }
    caller.spend(descriptor);
    descriptors.put(descriptor, file);
    return descriptor;
  }

  private OpenFile file(long descriptor) {
    OpenFile file = descriptors.get((int) descriptor);
    if (file == null) {
      throw new Errno(Errno.BAD_DESCRIPTOR);
    }
    return file;
  }

  /** From the arguments with the folder, and with the address that its length follows. */
  private Found find(long[] a, int folder, int text) {
    OpenFile start = file(a[folder]);
    Errno.unless(start.node.kind() == Kind.FOLDER, Errno.NO_FOLDER);
    ByteBuffer path = caller.range((int) a[text], a[text + 1]);
    // Each folder on the way may be looked up.
    long length = (long) start.path.length() + Math.min(path.remaining(), 1 << 12);
    caller.spend(FUEL_PER_NAME + (int) Math.min(length * length, 1 << 28));
    return paths.find(start.path, path);
  }

  private void open(long[] a) {
    OpenFile file = paths.open(find(a, 0, 2), (int) a[4], a[5]);
    file.appends |= (a[7] & APPENDS) != 0;
    caller.range((int) a[8], Integer.BYTES).putInt(newDescriptor(file));
  }

  /** The C library finds every path through the top folder, which the program never opened. */
  private void close(int descriptor) {
    Node node = file(descriptor).node;
    Errno.unless(descriptor != TOP, Errno.BAD_DESCRIPTOR);
    descriptors.remove(descriptor);
    caller.spend(descriptors.size());
    if (descriptors.values().stream().noneMatch(it -> it.node.equals(node))) {
      tree.closed(node);
    }
  }

  private void renumber(int from, int to) {
    OpenFile moved = file(from);
    if (from != to) {
      close(to);
      descriptors.put(to, moved);
      close(from);
    }
  }

  private void describeTop(long[] a) {
    Errno.unless((int) a[0] == TOP, Errno.BAD_DESCRIPTOR);
    caller.putWords((int) a[1], 0, 1);
  }

  /** With the right to seek, no stream counts as a terminal. That is as in a batch system. */
  private void describeRights(long[] a) {
    OpenFile file = file(a[0]);
    long listing = 1 << 14;
    caller
        .range((int) a[1], 24)
        .putShort(file.node.kind().number)
        .putShort((short) (file.appends ? APPENDS : 0))
        .putInt(0)
        .putLong(file.rights | ~(OpenFile.READS | OpenFile.WRITES | listing))
        .putLong(-1);
  }

  private void describePath(long[] a) {
    Found name = find(a, 0, 2);
    var _ = name.existing();
    describe(
        new OpenFile(name.path(), tree.nodeAt(name.path()), tree.numberOf(name.path()), 0), a[4]);
  }

  /** Its device, number, kind, links and size, and three times. */
  private void describe(OpenFile file, long address) {
    Node node = file.node;
    long[] fields = {0, file.number, node.kind().number, node.hasName() ? 1 : 0, node.size()};
    caller.range((int) address, 64).asLongBuffer().put(fields).put(new long[3]);
  }

  /** Nothing is a link. */
  private void readLink(long[] a) {
    var _ = find(a, 0, 1).existing();
    throw new Errno(Errno.INVALID);
  }

  private void resize(long[] a) {
    OpenFile file = file(a[0]);
    Errno.unless(file.may(OpenFile.WRITES) && file.node.kind() == Kind.FILE, Errno.INVALID);
    tree.resize(file.node, offset(a[1]));
  }

  private void advance(long[] a, long right) {
    OpenFile file = file(a[0]);
    long end = copy(file, a, right, file.offset, a[3]);
    file.offset = file.node.kind() == Kind.FILE ? end : 0;
  }

  private void copyAt(long[] a, long right) {
    OpenFile file = file(a[0]);
    Errno.unless(file.node.kind() != Kind.PIPE, Errno.CANNOT_SEEK);
    var _ = copy(file, a, right, offset(a[3]), a[4]);
  }

  /** Gives the offset after what it has read or written. */
  private long copy(OpenFile file, long[] a, long right, long offset, long countAddress) {
    Errno.unless(file.may(right), Errno.BAD_DESCRIPTOR);
    Errno.unless(file.node.kind() != Kind.FOLDER, Errno.IS_FOLDER);
    long start = right == OpenFile.WRITES && file.appends ? file.node.size() : offset;
    int count = 0;
    ByteBuffer parts = caller.range((int) a[1], 2 * caller.wordBytes() * (int) a[2]);
    while (parts.hasRemaining() && count < MAX_COPIED_BYTES) {
      caller.spend(FUEL_PER_PART);
      ByteBuffer part = caller.range(caller.getWord(parts), caller.getWord(parts));
      if (right == OpenFile.READS) {
        file.node.read(start + count, part);
      } else if (part.hasRemaining()) {
        tree.write(file.node, start + count, part);
        part.position(part.limit());
      }
      count += part.position();
      if (part.hasRemaining()) {
        break;
      }
    }
    caller.putWords((int) countAddress, count);
    return count == 0 ? offset : start + count;
  }

  private void seek(long descriptor, long by, int whence, long resultAddress) {
    OpenFile file = file(descriptor);
    Errno.unless(file.node.kind() != Kind.PIPE, Errno.CANNOT_SEEK);
    long from =
        switch (whence) {
          case 0 -> 0;
          case 1 -> file.offset;
          case 2 -> file.node.size();
          default -> throw new Errno(Errno.INVALID);
        };
    file.offset = file.node.kind() == Kind.DEVICE ? 0 : offset(from + by);
    caller.range((int) resultAddress, Long.BYTES).putLong(file.offset);
  }

  /** The last entry is cut off where the buffer ends, and the caller then asks for it again. */
  private void list(long[] a) {
    OpenFile folder = file(a[0]);
    Errno.unless(folder.node.kind() == Kind.FOLDER, Errno.NO_FOLDER);
    long first = offset(a[3]);
    if (first == 0) {
      List<Entry> all = new ArrayList<>();
      List.of(".", "..").forEach(name -> all.add(new Entry(name, Kind.FOLDER)));
      tree.list(folder.path).forEach((name, kind) -> all.add(new Entry(name, kind)));
      folder.listing = all;
    }
    ByteBuffer to = caller.range((int) a[1], a[2]);
    for (long i = first; i < folder.listing.size() && to.hasRemaining(); i++) {
      caller.spend(FUEL_PER_NAME + folder.path.length());
      Entry entry = folder.listing.get((int) i);
      byte[] name = entry.name().getBytes(UTF_8);
      ByteBuffer whole = ByteBuffer.allocate(ENTRY_BYTES + name.length).order(to.order());
      whole.putLong(i + 1).putLong(tree.numberOf(pathOf(folder.path, entry.name())));
      whole.putInt(name.length).putInt(entry.kind().number).put(name);
      to.put(whole.array(), 0, Math.min(to.remaining(), whole.capacity()));
    }
    caller.putWords((int) a[4], to.position());
  }

  private String pathOf(String folder, String name) {
    return switch (name) {
      case "." -> folder;
      case ".." -> tree.parentOf(folder);
      default -> folder.isEmpty() ? name : folder + "/" + name;
    };
  }

  private static long offset(long given) {
    Errno.unless(given >= 0 && given < Long.MAX_VALUE / 2, Errno.INVALID);
    return given;
  }
}
