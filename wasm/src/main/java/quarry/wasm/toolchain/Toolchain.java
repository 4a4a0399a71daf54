package quarry.wasm.toolchain;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import quarry.runtime.sandbox.classes.Refusal;

/** Picks the compiler for a file or a folder. */
public final class Toolchain {
  private Toolchain() {}

  public static boolean builds(Path job) throws IOException {
    if (!Files.isDirectory(job)) {
      return Clang.compiles(job.toString()) || job.toString().matches(".*\\.(wasm|rs)");
    }
    return isCrate(job) || !sourcesIn(job).isEmpty();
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
        return Clang.build(shop, sourcesIn(job));
      }
      return Clang.compiles(name) ? Clang.build(shop, List.of(name)) : Rust.buildFile(shop, name);
    }
  }

  private static boolean isCrate(Path job) {
    return Files.isRegularFile(job.resolve("Cargo.toml"));
  }

  /** Those in C and C++, or none in a Java job. Editors and macOS keep hidden copies of sources. */
  private static List<String> sourcesIn(Path folder) throws IOException {
    List<String> files = new ArrayList<>();
    Deque<Path> folders = new ArrayDeque<>(List.of(folder));
    Set<Path> seen = new HashSet<>(Set.of(folder.toRealPath()));
    while (!folders.isEmpty()) {
      try (DirectoryStream<Path> visible = Files.newDirectoryStream(folders.remove(), "[!.]*")) {
        for (Path file : visible) {
          if (file.toString().endsWith(".java")) {
            return List.of();
          } else if (Clang.compiles(file.toString()) && Files.isRegularFile(file)) {
            files.add(folder.relativize(file).toString());
          } else if (Files.isDirectory(file) && seen.add(file.toRealPath())) {
            folders.add(file);
          }
        }
      }
    }
    return files.stream().sorted().toList();
  }
}
