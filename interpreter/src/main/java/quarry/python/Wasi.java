package quarry.python;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import quarry.model.inputs.InputNames;
import quarry.runtime.codec.TaskFailure;
import quarry.wasm.files.Errno;
import quarry.wasm.files.FileCalls;
import quarry.wasm.files.Node;
import quarry.wasm.files.Node.Kind;
import quarry.wasm.files.OpenFile;
import quarry.wasm.files.Tree;
import quarry.wasm.machine.Caller;

/**
 * The system interface over {@link Folders}, for one run. The interpreter answers for clocks and
 * randomness itself.
 */
final class Wasi implements Caller, Tree {
  private static final int FUEL_PER_NAME = 1_000;

  private final Guest guest;
  private final Folders folders;
  private final Map<Integer, OpenFile> descriptors;
  private final FileCalls files;

  Wasi(Guest guest, Folders folders, Map<Integer, OpenFile> open) {
    this.guest = guest;
    this.folders = folders;
    descriptors = OpenFile.copiesOf(open);
    // Standard input is empty, and the others print.
    for (int i = 0; open.isEmpty() && i < FileCalls.TOP; i++) {
      long right = i == 0 ? OpenFile.READS : OpenFile.WRITES;
      descriptors.put(i, new OpenFile("", new Node.Empty(Kind.PIPE), i + 1, right));
    }
    files = new FileCalls(this, this, descriptors);
  }

  Map<Integer, OpenFile> openFiles() {
    return OpenFile.copiesOf(descriptors);
  }

  /** Gives the number of an error. */
  int call(String function, long[] args) {
    FileCalls.Function onFiles = FileCalls.named(function);
    if (onFiles != null) {
      return onFiles.call(files, args);
    }
    return switch (function) {
      case "args_sizes_get", "environ_sizes_get" -> {
        putWords((int) args[0], 0);
        putWords((int) args[1], 0);
        yield 0;
      }
      case "args_get", "environ_get", "sched_yield" -> 0;
      case "proc_exit" -> throw new TaskFailure("SystemExit", "the task ended its process");
      default -> function.matches("(path|fd)_.*") ? Errno.READ_ONLY : Errno.UNSUPPORTED;
    };
  }

  /** NumPy reads files through it. */
  int duplicate(int descriptor) {
    return files.duplicate(descriptor);
  }

  @Override
  public ByteBuffer range(int address, long bytes) {
    return guest.range(address, bytes);
  }

  @Override
  public void spend(int fuel) {
    guest.spend(fuel);
  }

  @Override
  public long wordBytes() {
    return Long.BYTES;
  }

  @Override
  public @Nullable Kind kindOf(String path) {
    return folders.isFile(path) ? Kind.FILE : folders.isFolder(path) ? Kind.FOLDER : null;
  }

  @Override
  public boolean isFile(String path) {
    return folders.isFile(path);
  }

  @Override
  public Node nodeAt(String path) {
    Node node = folders.isFile(path) ? folders.open(path) : Node.folder();
    // A file of the library is unpacked each time.
    guest.charge(path.startsWith(Folders.LIBRARY) ? 100 * node.size() : 0);
    return node;
  }

  @Override
  public SortedMap<String, Kind> list(String folder) {
    SortedMap<String, Kind> names = folders.list(folder);
    guest.spend(FUEL_PER_NAME * names.size());
    return names;
  }

  @Override
  public String spelling(String path) {
    return path.startsWith(Folders.INPUTS) ? InputNames.composed(path) : path;
  }

  /** Only the standard streams are open for writing. */
  @Override
  public void write(Node node, long offset, ByteBuffer from) {
    guest.print(from);
  }
}
