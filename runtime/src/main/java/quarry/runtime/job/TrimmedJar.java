package quarry.runtime.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.runtime.sandbox.UnusedClasses;

/**
 * Leaves the {@link UnusedClasses} out of a job's jar, since every peer that serves the job fetches
 * all of it. See journal/volunteers-traffic.md.
 */
final class TrimmedJar {
  /** A smaller jar is fetched sooner than it is analysed. */
  private static final int MIN_BYTES = 128 << 10;

  private TrimmedJar() {}

  static byte[] of(byte[] jar, JarCache cache) throws RefusedJob, IOException {
    if (jar.length < MIN_BYTES) {
      return jar;
    }
    Hash key = Hasher.of("trimmed job").add(JobPackage.RUNTIME.getBytes(UTF_8)).add(jar).hash();
    byte[] trimmed = cache.get(key);
    if (trimmed == null) {
      Set<String> unused = OnStepThread.call(() -> UnusedClasses.of(jar));
      trimmed = unused.isEmpty() ? jar : without(unused, jar);
      cache.put(key, trimmed);
    }
    return trimmed;
  }

  private static byte[] without(Set<String> classes, byte[] jar) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (var in = new ZipInputStream(new ByteArrayInputStream(jar));
        var out = new ZipOutputStream(bytes)) {
      for (ZipEntry entry; (entry = in.getNextEntry()) != null; ) {
        if (!classes.contains(entry.getName().replaceFirst("\\.class$", ""))) {
          out.putNextEntry(entry);
          in.transferTo(out);
        }
      }
    }
    return bytes.toByteArray();
  }
}
