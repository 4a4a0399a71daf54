package quarry.runtime.sandbox.classes;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.AddedNames;
import quarry.runtime.sandbox.support.Platform;

/**
 * A job's jar. Classes go by their internal names.
 *
 * @param perTaskClasses those that the manifest marks as if they had {@code PerTask}
 * @param assumesTheWorst makes each analysis that only saves time answer "maybe". The job is then
 *     slower and has the same value. It is off unless the manifest says {@code Quarry-Analyses:
 *     off}, as the differential tests do to check those analyses. See journal/frozen-statics.md
 */
public record UnpackedJar(
    String mainClass,
    Set<String> perTaskClasses,
    boolean hasStillClock,
    boolean assumesTheWorst,
    SortedMap<String, byte[]> classFiles) {
  public static final String CLOCK_ATTRIBUTE = "Quarry-Clock";
  private static final String ANALYSES_ATTRIBUTE = "Quarry-Analyses";
  private static final String PER_TASK_ATTRIBUTE = "Quarry-Per-Task";

  public static final int MAX_JAR_BYTES = 64 << 20;
  public static final int MAX_UNPACKED_BYTES = 128 << 20;
  public static final int MAX_CLASS_BYTES = 4 << 20;
  static final int MAX_ENTRIES = 50_000;

  public static UnpackedJar read(byte[] jar) throws Refusal {
    if (jar.length > MAX_JAR_BYTES) {
      throw new Refusal("the jar is larger than " + (MAX_JAR_BYTES >> 20) + " MiB");
    }
    try (var zip = new ZipInputStream(new ByteArrayInputStream(jar))) {
      return unpack(zip);
    } catch (IOException | IllegalArgumentException e) {
      throw new Refusal("the jar is damaged: " + e.getMessage());
    }
  }

  private static UnpackedJar unpack(ZipInputStream zip) throws IOException, Refusal {
    SortedMap<String, byte[]> classFiles = new TreeMap<>();
    var manifest = new Attributes();
    long room = MAX_UNPACKED_BYTES;
    int entries = 0;
    for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
      String name = entry.getName();
      boolean isManifest = name.equalsIgnoreCase(JarFile.MANIFEST_NAME);
      byte[] bytes = zip.readNBytes(MAX_CLASS_BYTES + 1);
      if (bytes.length > MAX_CLASS_BYTES && (isManifest || isJobClass(name))) {
        throw new Refusal(name + " is larger than " + (MAX_CLASS_BYTES >> 20) + " MiB");
      }
      room -= bytes.length;
      room -= zip.skip(Math.max(0, room + 1));
      if (room < 0) {
        throw new Refusal("the jar unpacks to more than " + (MAX_UNPACKED_BYTES >> 20) + " MiB");
      }
      if (++entries > MAX_ENTRIES) {
        throw new Refusal("the jar has more than " + MAX_ENTRIES + " entries");
      }
      if (isManifest) {
        manifest = new Manifest(new ByteArrayInputStream(bytes)).getMainAttributes();
      } else if (isJobClass(name)) {
        classFiles.put(name.substring(0, name.length() - ".class".length()), bytes);
      }
    }
    if (entries == 0) {
      throw new Refusal("the job is not a jar, or the jar is empty");
    }
    String mainClass = manifest.getValue(Attributes.Name.MAIN_CLASS);
    if (mainClass == null) {
      throw new Refusal("the jar's manifest has no Main-Class; name the root task's record there");
    }
    String internalName = mainClass.strip().replace('.', '/');
    if (!classFiles.containsKey(internalName)) {
      throw new Refusal("the jar has no class " + mainClass + ", which is its Main-Class");
    }
    return new UnpackedJar(
        internalName,
        classesNamed(manifest.getValue(PER_TASK_ATTRIBUTE), classFiles.keySet()),
        "still".equals(manifest.getValue(CLOCK_ATTRIBUTE)),
        "off".equals(manifest.getValue(ANALYSES_ATTRIBUTE)),
        classFiles);
  }

  private static Set<String> classesNamed(@Nullable String names, Set<String> inJar)
      throws Refusal {
    Set<String> found = new HashSet<>();
    for (String name :
        names == null || names.isBlank() ? new String[0] : names.strip().split("\\s+")) {
      if (!inJar.contains(name.replace('.', '/'))) {
        throw new Refusal("the jar has no class " + name + ", which --per-task names");
      }
      found.add(name.replace('.', '/'));
    }
    return found;
  }

  /** The author's own code is in the main class's package or below it. Both names are internal. */
  public static boolean isAuthors(String name, String mainClass) {
    String home = mainClass.substring(0, mainClass.lastIndexOf('/') + 1);
    return home.isEmpty()
        ? !name.contains("/")
        : name.startsWith(home) && !name.startsWith(Platform.STAND_INS);
  }

  /** A jar may bundle the job API, but every job runs against this peer's own. */
  private static boolean isJobClass(String name) {
    return name.endsWith(".class")
        && !name.contains(AddedNames.LAMBDA)
        && !name.contains(PerTaskFields.HOLDER_SUFFIX)
        && Stream.of(
                "java/", "quarry/api/", "quarry/runtime/", Platform.STAND_INS, "META-INF/", "[")
            .noneMatch(name::startsWith);
  }
}
