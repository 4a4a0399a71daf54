package quarry.runtime.job;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;

/**
 * The latest compiled or rewritten jars, by the hash of their sources. Starting javac takes most of
 * a second.
 */
record JarCache(Path folder, String suffix) {
  private static final int MAX_JARS = 200;

  JarCache(Path folder) {
    this(folder, ".jar");
  }

  byte @Nullable [] get(Hash sources) {
    try {
      return Files.readAllBytes(file(sources));
    } catch (IOException notCached) {
      return null;
    }
  }

  void put(Hash sources, byte[] jar) {
    try {
      Path partial = Files.createTempFile(Files.createDirectories(folder), "job", ".partial");
      Files.write(partial, jar, StandardOpenOption.SYNC);
      Files.move(partial, file(sources), StandardCopyOption.ATOMIC_MOVE);
      List<File> newestFirst;
      try (Stream<Path> files = Files.list(folder)) {
        newestFirst =
            files
                .map(Path::toFile)
                .filter(file -> file.getName().matches("\\p{XDigit}{64}\\" + suffix))
                .sorted(Comparator.comparingLong(File::lastModified).reversed())
                .toList();
      }
      for (File old : newestFirst.stream().skip(MAX_JARS).toList()) {
        Files.deleteIfExists(old.toPath());
      }
    } catch (IOException readOnlyOrFull) {
      // The job is compiled again next time.
    }
  }

  private Path file(Hash sources) {
    return folder.resolve(sources.hex() + suffix);
  }
}
