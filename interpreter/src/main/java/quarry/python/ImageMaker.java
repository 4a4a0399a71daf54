package quarry.python;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import quarry.model.Hasher;
import quarry.runtime.sandbox.support.StepThread;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.machine.Instance;
import quarry.wasm.translate.Translation;

/**
 * Runs once on a built jar, and adds the {@link Image}. It takes the jar, the folder that {@code
 * interpreter/build/compile} has made, and the root of the checkout.
 */
public final class ImageMaker {
  /** A release before 0.6.0 would take digits in a runtime's name for its version. */
  private static final int HASH_LETTERS = 16;

  private final Map<String, byte[]> parts = new TreeMap<>();
  private final Image image = new Image(name -> Objects.requireNonNull(parts.get(name), name));

  private ImageMaker() {}

  public static void main(String[] args)
      throws IOException, InterruptedException, ExecutionException {
    Path compiled = Path.of(args[1]);
    byte[] code = Files.readAllBytes(compiled.resolve("python.wasm"));
    WasmModule module = WasmModule.readWide(code);
    ImageMaker maker = new ImageMaker();
    maker.addLibrary(compiled.resolve("library.zip"), Path.of(args[2]));
    maker.addCode(module);
    FutureTask<?> starting = new FutureTask<>(() -> maker.addMemories(module), null);
    new StepThread(starting, "starting").start();
    starting.get();
    maker.addHash(code);
    maker.writeTo(Path.of(args[0]));
  }

  private void put(String name, Stream<String> lines) {
    parts.put(name, lines.collect(Collectors.joining("\n")).getBytes(UTF_8));
  }

  private void addLibrary(Path archive, Path root) throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      for (ZipEntry entry : zip.stream().toList()) {
        try (InputStream in = zip.getInputStream(entry)) {
          files.put(entry.getName(), in.readAllBytes());
        }
      }
    }
    Path own = root.resolve("interpreter/src/main/python");
    try (Stream<Path> tree = Files.walk(own)) {
      for (Path file : tree.filter(it -> it.toString().endsWith(".py")).toList()) {
        files.put(own.relativize(file).toString().replace(File.separatorChar, '/'), source(file));
      }
    }
    for (String name : List.of("tasks", "_copies", "_shipped", "_values")) {
      String shared = "quarry/" + name + ".py";
      files.put(shared, source(root.resolve("python/src").resolve(shared)));
    }
    files.forEach((path, bytes) -> parts.put(Image.LIBRARY + path, bytes));
    put(Image.LIBRARY_PATHS, files.keySet().stream());
  }

  /** A checkout on Windows may have other line ends, and must give the same hash. */
  private static byte[] source(Path file) throws IOException {
    return Files.readString(file).replace("\r\n", "\n").getBytes(UTF_8);
  }

  private void addCode(WasmModule module) {
    put(Image.IMPORTS, module.imports.stream().map(WasmModule.Import::name));
    Translation.exportsOf(module)
        .forEach((name, method) -> put(Image.EXPORTS + name, Stream.of(method)));
    Translation.withoutLoading(module)
        .classFiles()
        .forEach((name, bytes) -> parts.put(Image.CLASSES + name, bytes));
  }

  private void addMemories(WasmModule module) {
    Instance.State initial = Instance.State.initial(module);
    if (!Arrays.equals(initial.globals(), new long[] {Image.STACK_TOP})) {
      throw new IllegalStateException("target/python is out of date: run scripts/build-python");
    }
    Folders folders = new Folders(image, new TreeMap<>());
    Snapshot unstarted = Image.snapshotOf(initial.memory());
    Guest guest = new Guest(image, unstarted, folders, _ -> {}, System.err);
    guest.call("_initialize");
    guest.call("start");
    for (Image.Start start : Image.Start.values()) {
      // This leaves no file open, so the memory is all the state.
      var _ = guest.serve(List.of("prepare", start == Image.Start.NUMPY), List.of());
      parts.put(Image.MEMORIES + start, Arrays.copyOf(guest.memory, guest.snapshot().bytes()));
    }
  }

  /** What the classes compute follows from the module and the runtime's version. */
  private void addHash(byte[] code) {
    Hasher hasher = Hasher.of("python image").add(code);
    for (Map.Entry<String, byte[]> part : parts.entrySet()) {
      String name = part.getKey();
      if (name.startsWith(Image.LIBRARY) || name.startsWith(Image.MEMORIES)) {
        hasher.add(name.getBytes(UTF_8)).add(part.getValue());
      }
    }
    StringBuilder letters = new StringBuilder();
    for (char digit : hasher.hash().hex().substring(0, HASH_LETTERS).toCharArray()) {
      letters.append((char) ('a' + Character.digit(digit, 16)));
    }
    put(Image.HASH, Stream.of(letters.toString()));
  }

  private void writeTo(Path jar) throws IOException {
    try (FileSystem files = FileSystems.newFileSystem(jar)) {
      for (Map.Entry<String, byte[]> part : parts.entrySet()) {
        Path file = files.getPath(Image.FOLDER + part.getKey());
        Files.createDirectories(file.getParent());
        Files.write(file, part.getValue());
      }
    }
  }
}
