package quarry.wasm.toolchain;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.wasm.binary.WasmModule;

/** The folders of one build, and the way to run a compiler there. */
final class Workshop implements AutoCloseable {
  /** What the compilers say if a part of them is not installed. */
  private static final Pattern INCOMPLETE =
      Pattern.compile(
          "wasm-ld.*doesn't exist|unable to execute command|No available targets|E0463");

  /** Compilers run here, as relative names keep the user's folders out of what others see. */
  final Path folder;

  final Path scratch = Files.createTempDirectory("quarry-wasm");
  final Path map = scratch.resolve("linked.map");
  final Path module;

  Workshop(Path folder, String name) throws IOException {
    this.folder = folder;
    module = scratch.resolve(name.replaceFirst("\\.\\w+$", "") + ".wasm");
  }

  /** Gives its standard output. {@code advice} says how to install the program. */
  String run(List<String> command, Map<String, String> settings, String advice)
      throws Refusal, IOException {
    Path output = scratch.resolve("output");
    ProcessBuilder builder = new ProcessBuilder(command).directory(folder.toFile());
    builder.environment().putAll(settings);
    Process compiler;
    try {
      compiler = builder.redirectOutput(output.toFile()).start();
    } catch (IOException e) {
      throw new Refusal(command.getFirst() + " cannot be started. " + advice, e);
    }
    String said = new String(compiler.getErrorStream().readAllBytes(), UTF_8).strip();
    if (compiler.onExit().join().exitValue() != 0) {
      throw new Refusal(
          "it does not compile:\n" + said + (INCOMPLETE.matcher(said).find() ? "\n" + advice : ""));
    }
    return textOf(output);
  }

  static String textOf(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8);
  }

  static byte[] read(Path module) throws Refusal, IOException {
    if (Files.size(module) > WasmModule.MAX_BYTES) {
      throw new Refusal("the job's module takes more than 60 MiB; give its data with --input");
    }
    byte[] code = Files.readAllBytes(module);
    if (!WasmModule.hasMagic(code)) {
      throw new Refusal(module + " is no WebAssembly module");
    }
    return code;
  }

  /** Writes a resource and more text to the scratch folder, and gives the file's path. */
  String unpack(String resource, String name, String more) throws IOException {
    try (InputStream in = Objects.requireNonNull(Workshop.class.getResourceAsStream(resource))) {
      String text = new String(in.readAllBytes(), UTF_8) + more;
      Path file = scratch.resolve(name);
      Files.createDirectories(file.getParent());
      return Files.writeString(file, text).toString();
    }
  }

  static List<String> words(String text) {
    return Stream.of(text.split("\\s+")).filter(word -> !word.isEmpty()).toList();
  }

  static List<String> plus(List<String> command, List<String> more) {
    return Stream.concat(command.stream(), more.stream()).toList();
  }

  static String setting(String variable, String otherwise) {
    return System.getenv().getOrDefault(variable, otherwise);
  }

  @Override
  public void close() throws IOException {
    try (Stream<Path> made = Files.walk(scratch)) {
      for (Path path : made.toList().reversed()) {
        Files.delete(path);
      }
    }
  }
}
