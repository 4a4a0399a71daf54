package quarry.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import quarry.runtime.job.Runtimes;
import quarry.runtime.worker.ClassPath;
import quarry.wasm.binary.Signature;
import quarry.wasm.machine.Instance;
import quarry.wasm.translate.Translation;

/**
 * The interpreter as {@link ImageMaker} has added it to the program's jar: translated classes, the
 * library, and memories in which it has started. Each part is read when it is first needed.
 */
final class Image {
  static final String FOLDER = "python-image/";

  /** Letters that stand for the hash of the module, the library and the memories. */
  static final String HASH = "hash";

  /** The names of the module's imports, a line each. */
  static final String IMPORTS = "imports";

  /** Before an export's name. It has the class and the method. */
  static final String EXPORTS = "exports/";

  static final String CLASSES = "classes/";
  static final String LIBRARY = "library/";

  /** The paths of the library's files, a line each. */
  static final String LIBRARY_PATHS = "library-paths";

  /** Before the name of a {@link Start}. */
  static final String MEMORIES = "memories/";

  /** The value of the module's one global, the stack's pointer, while none of its code runs. */
  static final long STACK_TOP = 4 << 20;

  /**
   * What has been imported in a memory. Each task copies its memory, so the small one is faster.
   */
  enum Start {
    PLAIN,
    NUMPY
  }

  private static final class Installed {
    static final Optional<Image> IMAGE = inJar(ClassPath.of(Image.class));
  }

  private final class Loader extends ClassLoader {
    static {
      registerAsParallelCapable();
    }

    Loader() {
      super("python", Instance.class.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolves) throws ClassNotFoundException {
      // Its classes have no package, and asking the parent for one takes as long as reading it.
      if (name.contains(".")) {
        return super.loadClass(name, resolves);
      }
      synchronized (getClassLoadingLock(name)) {
        Class<?> known = findLoadedClass(name);
        if (known != null) {
          return known;
        }
        byte[] bytes = read(CLASSES + name);
        return defineClass(name, bytes, 0, bytes.length);
      }
    }
  }

  private final Function<String, byte[]> parts;
  private final Map<String, MethodHandle> exports = new ConcurrentHashMap<>();
  private final Map<Start, Snapshot> snapshots = new ConcurrentHashMap<>();
  private @Nullable Loader loader;
  private @Nullable List<String> imports;
  private @Nullable NavigableSet<String> libraryPaths;

  Image(Function<String, byte[]> parts) {
    this.parts = parts;
  }

  static Optional<Image> installed() {
    return Installed.IMAGE;
  }

  private static Optional<Image> inJar(Path program) {
    if (!Files.isRegularFile(program)) {
      return Optional.empty();
    }
    try {
      // It stays open, so a release that replaces the file does not change this process's answers.
      ZipFile jar = new ZipFile(program.toFile());
      if (jar.getEntry(FOLDER + HASH) == null) {
        jar.close();
        return Optional.empty();
      }
      return Optional.of(new Image(name -> read(jar, name)));
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  private static byte[] read(ZipFile jar, String name) {
    ZipEntry entry = jar.getEntry(FOLDER + name);
    if (entry == null) {
      throw unreadable(new IOException("it lacks " + name));
    }
    try (InputStream in = jar.getInputStream(entry)) {
      byte[] bytes = new byte[(int) entry.getSize()];
      CRC32 crc = new CRC32();
      crc.update(bytes, 0, in.readNBytes(bytes, 0, bytes.length));
      if (crc.getValue() != entry.getCrc()) {
        throw new IOException(name + " is damaged");
      }
      return bytes;
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  /** Such an error is this machine's, and never a task's outcome. */
  private static InternalError unreadable(IOException cause) {
    return new InternalError("the program's Python cannot be read", cause);
  }

  private byte[] read(String name) {
    return parts.apply(name);
  }

  private String text(String name) {
    return new String(read(name), UTF_8);
  }

  /** Peers whose interpreters differ in a byte have different runtimes, and so share no job. */
  String runtime() {
    return "python-" + text(HASH) + "-" + Runtimes.VERSION;
  }

  synchronized List<String> imports() {
    if (imports == null) {
      imports = text(IMPORTS).lines().toList();
    }
    return imports;
  }

  synchronized NavigableSet<String> libraryPaths() {
    if (libraryPaths == null) {
      libraryPaths = new TreeSet<>(text(LIBRARY_PATHS).lines().toList());
    }
    return libraryPaths;
  }

  byte[] libraryFile(String path) {
    return read(LIBRARY + path);
  }

  /** It takes an {@link Instance}, and gives nothing. */
  MethodHandle export(String name) {
    return exports.computeIfAbsent(
        name, _ -> Translation.entry(loader(), text(EXPORTS + name), Signature.EMPTY));
  }

  private synchronized Loader loader() {
    if (loader == null) {
      loader = new Loader();
    }
    return loader;
  }

  Snapshot snapshot(Start start) {
    return snapshots.computeIfAbsent(start, _ -> snapshotOf(read(MEMORIES + start)));
  }

  static Snapshot snapshotOf(byte[] memory) {
    return Snapshot.EMPTY.changedTo(memory, memory.length, STACK_TOP, Map.of());
  }
}
