package quarry.wasm.toolchain;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import quarry.runtime.sandbox.classes.Refusal;

/** The standard libraries of C and C++, which {@code wasm/build} compiles and the jar carries. */
final class Libraries {
  private Libraries() {}

  /** Gives the file with clang's options for them. Most of the files are only for C++. */
  static Path unpack(Path folder, boolean withCpp) throws Refusal, IOException {
    InputStream resource = Libraries.class.getResourceAsStream("libraries.zip");
    if (resource == null) {
      throw new Refusal(
          "a job in C or C++ needs clang with its WebAssembly libraries, which this checkout has not built yet. Run scripts/build-c once, or use a release");
    }
    try (ZipInputStream zip = new ZipInputStream(resource)) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (!entry.isDirectory() && (withCpp || !entry.getName().contains("c++"))) {
          Path file = folder.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.copy(zip, file);
        }
      }
    }
    return folder.resolve("clang.cfg");
  }
}
