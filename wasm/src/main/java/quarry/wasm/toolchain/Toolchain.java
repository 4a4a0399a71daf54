package quarry.wasm.toolchain;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import quarry.runtime.sandbox.classes.Refusal;

/** Picks the compiler for a file or a folder. */
public final class Toolchain {
  private Toolchain() {}

  public static boolean builds(Path job) throws IOException {
    if (!Files.isDirectory(job)) {
      return Clang.compiles(job.toString()) || job.toString().matches(".*\\.(wasm|rs)");
    }
    List<String> files = isCrate(job) ? List.of() : filesIn(job);
    return isCrate(job)
        || (files.stream().anyMatch(Clang::compiles)
            && files.stream().noneMatch(it -> it.endsWith(".java")));
  }

  public static byte[] build(Path job) throws Refusal, IOException {
    boolean isFolder = Files.isDirectory(job);
    if (!isFolder && job.toString().endsWith(".wasm")) {
      return Workshop.read(job);
    }
    Path whole = job.toAbsolutePath().normalize();
    String name = String.valueOf(whole.getFileName());
    try (Workshop shop = new Workshop(isFolder ? whole : whole.resolveSibling(""), name)) {
      if (isCrate(job)) {
        return Rust.buildCrate(shop);
      } else if (isFolder) {
        return Clang.build(shop, filesIn(job).stream().filter(Clang::compiles).toList());
      }
      return Clang.compiles(name) ? Clang.build(shop, List.of(name)) : Rust.buildFile(shop, name);
    }
  }

  private static boolean isCrate(Path job) {
    return Files.exists(job.resolve("Cargo.toml"));
  }

  /** Notebooks, editors and macOS keep hidden copies of sources, so nothing hidden counts. */
  private static List<String> filesIn(Path folder) throws IOException {
    Path real = folder.toRealPath();
    try (Stream<Path> files = Files.walk(real)) {
      return files
          .filter(Files::isRegularFile)
          .map(file -> real.relativize(file).toString())
          .filter(name -> !name.matches("(.*[/\\\\])?\\..*"))
          .sorted()
          .toList();
    }
  }
}
