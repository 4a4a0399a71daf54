package quarry.runtime.job;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.model.Hasher;

/**
 * The latest compiled or rewritten jars, by the hash of their sources. Starting javac takes most of
 * a second. Another suffix keeps other small things in the same way. A file ends with the hash of
 * the rest, and one that is damaged counts as absent.
 */
public record JarCache(Path folder, String suffix) {
  private static final int MAX_JARS = 200;
  private static final int HASH_BYTES = 32;

  JarCache(Path folder) {
    this(folder, ".jar");
  }

  public byte @Nullable [] get(Hash sources) {
    try {
      byte[] file = Files.readAllBytes(file(sources));
      byte[] jar = Arrays.copyOf(file, Math.max(0, file.length - HASH_BYTES));
      return Arrays.equals(file, withHash(jar)) ? jar : null;
    } catch (IOException notCached) {
      return null;
    }
  }

  public void put(Hash sources, byte[] jar) {
    try {
      Path partial = Files.createTempFile(Files.createDirectories(folder), "job", ".partial");
      Files.write(partial, withHash(jar), StandardOpenOption.SYNC);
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

  private static byte[] withHash(byte[] jar) {
    byte[] file = Arrays.copyOf(jar, jar.length + HASH_BYTES);
    Hasher.of("cached file 1").add(jar).hash().bytes().copyTo(file, jar.length);
    return file;
  }

  private Path file(Hash sources) {
    return folder.resolve(sources.hex() + suffix);
  }
}
