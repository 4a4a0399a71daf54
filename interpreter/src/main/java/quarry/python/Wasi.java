package quarry.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.TaskFailure;

/**
 * The system interface over {@link Folders}, for one run. Its calls have 32-bit parameters, and its
 * structures 64-bit addresses and sizes. The interpreter answers for clocks and randomness itself.
 */
final class Wasi {
  /** A folder has no content, and its names instead. */
  record OpenFile(
      String path, Folders.@Nullable Content content, List<String> names, long position) {
    OpenFile at(long other) {
      return new OpenFile(path, content, names, other);
    }
  }

  private static final int OK = 0;
  private static final int BAD_DESCRIPTOR = 8;
  private static final int INVALID = 28;
  private static final int IS_FOLDER = 31;
  private static final int TOO_MANY_FILES = 33;
  private static final int NAME_TOO_LONG = 37;
  private static final int NO_SUCH_FILE = 44;
  private static final int UNSUPPORTED = 58;
  private static final int NO_FOLDER = 54;
  private static final int READ_ONLY = 69;
  private static final int CANNOT_SEEK = 70;

  private static final int PIPE = 0;
  private static final int FOLDER = 3;
  private static final int FILE = 4;

  /** The descriptor of "/", after those of the standard streams. */
  private static final int ROOT = 3;

  private static final int MUST_BE_FOLDER = 2;
  private static final int CREATES_OR_TRUNCATES = 1 | 8;
  private static final long RIGHT_TO_WRITE = 1 << 6;
  private static final int MAX_OPEN_FILES = 256;
  private static final int MAX_PATH_BYTES = 4096;
  private static final int ENTRY_BYTES = 24;
  private static final int FUEL_PER_NAME = 1_000;

  private final Guest guest;
  private final Folders folders;
  private final Map<Integer, OpenFile> files;

  Wasi(Guest guest, Folders folders, Map<Integer, OpenFile> files) {
    this.guest = guest;
    this.folders = folders;
    this.files = new HashMap<>(files);
  }

  Map<Integer, OpenFile> openFiles() {
    return Map.copyOf(files);
  }

  /** Gives the number of an error. */
  int call(String function, long[] args) {
    int[] a = new int[args.length];
    for (int i = 0; i < a.length; i++) {
      a[i] = (int) args[i];
    }
    return switch (function) {
      case "args_sizes_get", "environ_sizes_get" -> give(0, a[0]) | give(0, a[1]);
      case "args_get", "environ_get", "sched_yield", "fd_fdstat_set_flags" -> OK;
      case "proc_exit" -> throw new TaskFailure("SystemExit", "the task ended its process");
      case "fd_prestat_get" -> a[0] == ROOT ? give(0, a[1]) | give(1, a[1] + 8) : BAD_DESCRIPTOR;
      case "fd_prestat_dir_name" -> nameRoot(a[1]);
      case "fd_fdstat_get" -> describeRights(a[0], a[1]);
      case "fd_filestat_get" -> describe(a[0], a[1]);
      case "fd_read" -> read(a[0], a[1], a[2], a[3]);
      case "fd_write" -> write(a[0], a[1], a[2], a[3]);
      case "fd_seek" -> seek(a[0], args[1], a[2], a[3]);
      case "fd_tell" -> seek(a[0], 0, 1, a[1]);
      case "fd_readdir" -> list(a[0], guest.range(a[1], a[2]), a[3], a[4]);
      case "fd_close" -> files.remove(a[0]) == null ? BAD_DESCRIPTOR : OK;
      case "path_filestat_get", "path_open" -> {
        if (a[0] != ROOT || a[3] > MAX_PATH_BYTES) {
          yield a[0] != ROOT ? UNSUPPORTED : NAME_TOO_LONG;
        }
        String path = Folders.normal(UTF_8.decode(guest.range(a[2], a[3])).toString());
        yield a.length == 5 ? describe(path, a[4]) : open(path, a[4], args[5], a[8]);
      }
      case "path_readlink" -> INVALID;
      default -> function.startsWith("path_") ? READ_ONLY : UNSUPPORTED;
    };
  }

  private int give(long number, int address) {
    guest.range(address, Long.BYTES).putLong(number);
    return OK;
  }

  private int nameRoot(int address) {
    guest.range(address, 1).put((byte) '/');
    return OK;
  }

  /** Negative if it is not open. */
  private int typeOf(int descriptor) {
    OpenFile file = files.get(descriptor);
    if (file != null) {
      return file.content == null ? FOLDER : FILE;
    }
    return descriptor < 0 || descriptor > ROOT ? -1 : descriptor == ROOT ? FOLDER : PIPE;
  }

  private int describeRights(int descriptor, int address) {
    if (typeOf(descriptor) < 0) {
      return BAD_DESCRIPTOR;
    }
    guest.range(address, 24).putLong(typeOf(descriptor)).putLong(-1).putLong(-1);
    return OK;
  }

  private int describe(int descriptor, int address) {
    OpenFile file = files.get(descriptor);
    long size = file == null || file.content == null ? 0 : file.content.size();
    return typeOf(descriptor) < 0
        ? BAD_DESCRIPTOR
        : describe(file == null ? "" : file.path, typeOf(descriptor), size, address);
  }

  private int describe(String path, int address) {
    if (folders.isFile(path)) {
      return describe(path, FILE, content(path).size(), address);
    }
    return folders.isFolder(path) ? describe(path, FOLDER, 0, address) : NO_SUCH_FILE;
  }

  /** Its device, number, type, links and size, and three times. */
  private int describe(String path, int type, long size, int address) {
    guest
        .range(address, 64)
        .asLongBuffer()
        .put(new long[] {0, path.hashCode(), type, 1, size, 0, 0, 0});
    return OK;
  }

  private Folders.Content content(String path) {
    Folders.Content content = folders.open(path);
    // A file of the library is unpacked each time.
    guest.charge(path.startsWith("lib/") ? 100 * content.size() : 0);
    return content;
  }

  private int open(String path, int flags, long rights, int result) {
    if ((flags & CREATES_OR_TRUNCATES) != 0 || (rights & RIGHT_TO_WRITE) != 0) {
      return READ_ONLY;
    } else if (files.size() == MAX_OPEN_FILES) {
      return TOO_MANY_FILES;
    }
    OpenFile file;
    if (folders.isFile(path)) {
      if ((flags & MUST_BE_FOLDER) != 0) {
        return NO_FOLDER;
      }
      file = new OpenFile(path, content(path), List.of(), 0);
    } else if (folders.isFolder(path)) {
      file = new OpenFile(path, null, folders.list(path), 0);
      guest.spend(FUEL_PER_NAME * file.names.size());
    } else {
      return NO_SUCH_FILE;
    }
    guest.range(result, Integer.BYTES).putInt(add(file));
    return OK;
  }

  private int add(OpenFile file) {
    int descriptor = ROOT + 1;
    while (files.putIfAbsent(descriptor, file) != null) {
      descriptor++;
    }
    return descriptor;
  }

  /** The interface lacks it, and NumPy reads files through it. The copy has its own position. */
  int duplicate(int descriptor) {
    OpenFile file = files.get(descriptor);
    return file == null || files.size() == MAX_OPEN_FILES ? -1 : add(file);
  }

  /** It may fill less than all the buffers, so it fills the first. Standard input is empty. */
  private int read(int descriptor, int buffers, int count, int result) {
    OpenFile file = files.get(descriptor);
    if (descriptor == 0 || count == 0) {
      return give(0, result);
    } else if (file == null || file.content == null) {
      return file == null ? BAD_DESCRIPTOR : IS_FOLDER;
    }
    ByteBuffer buffer = guest.range(buffers, 16);
    int address = (int) buffer.getLong();
    long left = Math.max(0, file.content.size() - file.position);
    int length = Math.clamp(Math.min(buffer.getLong(), left), 0, Integer.MAX_VALUE);
    if (length > 0) {
      guest.range(address, length).put(file.content.read(file.position, length));
    }
    files.put(descriptor, file.at(file.position + length));
    return give(length, result);
  }

  private int write(int descriptor, int buffers, int count, int result) {
    if (descriptor != 1 && descriptor != 2) {
      return BAD_DESCRIPTOR;
    }
    long written = 0;
    for (ByteBuffer all = guest.range(buffers, 16L * count); all.hasRemaining(); ) {
      ByteBuffer text = guest.range((int) all.getLong(), all.getLong());
      written += text.remaining();
      guest.print(text);
    }
    return give(written, result);
  }

  private int seek(int descriptor, long offset, int whence, int result) {
    OpenFile file = files.get(descriptor);
    if (file == null || file.content == null) {
      return typeOf(descriptor) < 0 ? BAD_DESCRIPTOR : CANNOT_SEEK;
    }
    long position = offset + (whence == 0 ? 0 : whence == 1 ? file.position : file.content.size());
    if (position < 0) {
      return INVALID;
    }
    files.put(descriptor, file.at(position));
    return give(position, result);
  }

  /** The last entry may be cut off, and the caller then asks for it again. */
  private int list(int descriptor, ByteBuffer out, int first, int result) {
    OpenFile folder = files.get(descriptor);
    if (folder == null || first < 0) {
      return BAD_DESCRIPTOR;
    }
    for (int i = first; i < folder.names.size() && out.hasRemaining(); i++) {
      String name = folder.names.get(i);
      byte[] bytes = name.replace("/", "").getBytes(UTF_8);
      ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES + bytes.length).order(out.order());
      entry.putLong(i + 1L).putLong(1).putInt(bytes.length);
      entry.putInt(name.endsWith("/") ? FOLDER : FILE).put(bytes);
      out.put(entry.array(), 0, Math.min(entry.capacity(), out.remaining()));
    }
    return give(out.position(), result);
  }
}
