package quarry.runtime.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.JarInputStream;
import java.util.jar.Manifest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.runtime.engine.Language;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.classes.Releases;
import quarry.runtime.sandbox.classes.UnpackedJar;

/** Makes the one jar that a job travels as. Its bytes depend only on its {@link Contents}. */
final class JobJar {
  private static final int MAX_BYTES = 60 << 20;
  private static final int MAX_FILES_IN_FOLDER = 20_000;
  private static final Attributes.Name PER_TASK = new Attributes.Name("Quarry-Per-Task");
  private static final Pattern VERSIONED = Pattern.compile("META-INF/versions/(\\d{1,9})/(.+)");
  private static final LocalDateTime FIXED_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

  private final NavigableMap<String, byte[]> classes = new TreeMap<>();
  private int roomBytes = MAX_BYTES;

  /** The class files by their names in a jar, and the {@link PerTaskClasses} by binary name. */
  record Contents(
      Map<String, byte[]> classes, String mainClass, Set<String> perTask, boolean stillClock) {
    Contents(Map<String, byte[]> classes, String mainClass) {
      this(classes, mainClass, Set.of(), false);
    }

    byte @Nullable [] find(String className) {
      return classes.get(className.replace('.', '/') + ".class");
    }
  }

  private JobJar() {}

  /** Reads what {@link #build} made. Another language's code has no classes. */
  static Contents read(byte[] jar) {
    if (Language.of(jar).isPresent()) {
      return new Contents(Map.of(), "");
    }
    try (JarInputStream in = new JarInputStream(new ByteArrayInputStream(jar))) {
      Map<String, byte[]> classes = new TreeMap<>();
      for (ZipEntry entry; (entry = in.getNextEntry()) != null; ) {
        classes.put(entry.getName(), in.readAllBytes());
      }
      Attributes manifest = in.getManifest().getMainAttributes();
      return new Contents(
          classes,
          manifest.getValue(Attributes.Name.MAIN_CLASS),
          perTaskIn(manifest),
          hasStillClock(manifest));
    } catch (IOException e) {
      throw new UncheckedIOException("reading from memory", e);
    }
  }

  private static boolean hasStillClock(Attributes manifest) {
    return "still".equals(manifest.getValue(UnpackedJar.CLOCK_ATTRIBUTE));
  }

  private static Set<String> perTaskIn(Attributes manifest) {
    String names = Objects.requireNonNullElse(manifest.getValue(PER_TASK), "");
    return Pattern.compile(" ").splitAsStream(names).filter(it -> !it.isEmpty()).collect(toSet());
  }

  static byte[] build(Path job, JarCache cache) throws RefusedJob, IOException {
    return build(job, String.valueOf(job.toAbsolutePath().normalize().getFileName()), cache);
  }

  /** {@code name} is the file's or the folder's as its user has it, and picks the root task. */
  static byte[] build(Path job, String name, JarCache cache) throws RefusedJob, IOException {
    for (Language language : Language.ALL) {
      if (Files.exists(job) && language.builds(job)) {
        try {
          return language.build(job);
        } catch (Refusal e) {
          throw new RefusedJob(String.valueOf(e.getMessage()));
        }
      }
    }
    if (Files.isDirectory(job)) {
      List<Path> files = filesIn(job);
      List<Path> sources = endingIn(".java", files);
      return fromSources(name, sources, buildsLast(endingIn(".jar", files), sources), cache);
    } else if (!Files.exists(job)) {
      throw new RefusedJob("there is no file " + job);
    } else if (job.toString().endsWith(".java")) {
      return fromSources(name, List.of(job), List.of(), cache);
    } else if (job.toString().endsWith(".jar")) {
      return fromJar(job);
    }
    throw new RefusedJob(
        job
            + " is not a job: give a .java, .py, .c, .cpp or .rs file, a folder of sources, a .jar or a .wasm");
  }

  /** Notebooks, editors and macOS keep hidden copies of sources, so nothing hidden is entered. */
  private static List<Path> filesIn(Path job) throws RefusedJob, IOException {
    List<Path> files = new ArrayList<>();
    Deque<Path> folders = new ArrayDeque<>(List.of(job));
    while (!folders.isEmpty()) {
      try (DirectoryStream<Path> visible = Files.newDirectoryStream(folders.pop(), "[!.]*")) {
        for (Path file : visible) {
          files.add(file);
          if (files.size() > MAX_FILES_IN_FOLDER) {
            throw new RefusedJob(job + " holds more than 20,000 files; is it the job's folder?");
          }
          if (Files.isDirectory(file, LinkOption.NOFOLLOW_LINKS)) {
            folders.push(file);
          }
        }
      }
    }
    return files.stream().sorted().toList();
  }

  private static List<Path> endingIn(String suffix, List<Path> files) {
    return files.stream()
        .filter(file -> file.toString().endsWith(suffix) && Files.isRegularFile(file))
        .toList();
  }

  /** A build has its libraries as they were then, and one of these sources is surely stale. */
  private static List<Path> buildsLast(List<Path> jars, List<Path> sources)
      throws RefusedJob, IOException {
    Map<Path, Integer> ranks = new TreeMap<>();
    for (Path jar : jars) {
      String main = Objects.toString(manifestOf(jar).getValue(Attributes.Name.MAIN_CLASS), "");
      String file = "/" + main.strip().replace('.', '/') + ".java";
      boolean isOwn = sources.stream().anyMatch(it -> it.toUri().getPath().endsWith(file));
      ranks.put(jar, (isBuild(jar) ? 2 : 0) + (isOwn ? 1 : 0));
    }
    return jars.stream().sorted(Comparator.comparing(ranks::get)).toList();
  }

  private static boolean isBuild(Path jar) throws IOException {
    try (JarFile zip = new JarFile(jar.toFile(), false)) {
      return zip.stream().allMatch(it -> FIXED_TIME.equals(it.getTimeLocal()));
    }
  }

  private static byte[] fromSources(
      String name, List<Path> sources, List<Path> jars, JarCache cache)
      throws RefusedJob, IOException {
    if (sources.isEmpty()) {
      throw new RefusedJob(name + " holds no .java file");
    }
    JobJar jar = new JobJar();
    Hasher key = Hasher.of("compiled job").add(JobPackage.RUNTIME.getBytes(UTF_8));
    key.add(Runtime.version().toString().getBytes(UTF_8)).add(name.getBytes(UTF_8));
    Map<Path, byte[]> texts = new TreeMap<>();
    for (Path file : Stream.concat(sources.stream(), jars.stream()).toList()) {
      try (InputStream in = Files.newInputStream(file)) {
        byte[] bytes = jar.readBounded(in);
        key.add(file.getFileName().toString().getBytes(UTF_8)).add(bytes);
        texts.put(file, bytes);
      }
    }
    Hash id = key.hash();
    byte[] cached = cache.get(id);
    if (cached != null) {
      return cached;
    }
    jars.forEach(texts::remove);
    for (Path library : jars) {
      jar.addClasses(library);
    }
    Contents compiled = SourceCompiler.compile(texts, jar.classes, name);
    jar.classes.putAll(compiled.classes());
    byte[] bytes = write(new Contents(jar.classes, compiled.mainClass()));
    cache.put(id, bytes);
    return bytes;
  }

  private static byte[] fromJar(Path file) throws RefusedJob, IOException {
    JobJar jar = new JobJar();
    jar.addClasses(file);
    Attributes manifest = manifestOf(file);
    String main = manifest.getValue(Attributes.Name.MAIN_CLASS);
    if (main == null) {
      throw new RefusedJob(file + " names no Main-Class: set it to the root task's record");
    }
    for (Path library : libraries(file, manifest)) {
      if (!Files.isRegularFile(library)) {
        throw new RefusedJob(file + " needs the library " + library + ", which is not there");
      }
      jar.addClasses(library);
    }
    return PerTaskClasses.mark(
        write(new Contents(jar.classes, main.strip())),
        new JobFlags(perTaskIn(manifest), hasStillClock(manifest)));
  }

  /** An uploaded jar may not pull other files of this machine into the job. */
  static void requireLibrariesWithin(Path jar, Path folder) throws RefusedJob {
    for (Path library : libraries(jar, manifestOf(jar))) {
      if (!library.normalize().startsWith(folder)) {
        throw new RefusedJob(jar + " needs the library " + library + ", which was not sent");
      }
    }
  }

  private static Attributes manifestOf(Path jar) throws RefusedJob {
    try (JarFile in = new JarFile(jar.toFile(), false)) {
      return in.getManifest() == null ? new Attributes() : in.getManifest().getMainAttributes();
    } catch (IOException e) {
      throw new RefusedJob(jar + " is not a sound jar: " + e.getMessage());
    }
  }

  private static List<Path> libraries(Path jar, Attributes manifest) throws RefusedJob {
    List<Path> libraries = new ArrayList<>();
    String classPath = manifest.getValue(Attributes.Name.CLASS_PATH);
    for (String url : classPath == null ? new String[0] : classPath.strip().split(" +", 0)) {
      try {
        libraries.add(jar.resolveSibling(URLDecoder.decode(url.replace("+", "%2B"), UTF_8)));
      } catch (IllegalArgumentException e) {
        throw new RefusedJob(jar + " has " + url + " in its Class-Path, which is no file's URL");
      }
    }
    // Some editors name the jar's own folder in every manifest.
    libraries.removeAll(List.of(jar.resolveSibling(""), jar.resolveSibling(".")));
    return libraries;
  }

  /**
   * As on a class path, the first class of each name wins, and a multi-release jar gives the newest
   * that a job may run. Every peer has the API already.
   */
  private void addClasses(Path jar) throws RefusedJob, IOException {
    try (JarFile zip = new JarFile(jar.toFile(), false)) {
      Map<String, NavigableMap<Integer, Map<String, byte[]>>> packages = new TreeMap<>();
      for (ZipEntry entry : zip.stream().toList()) {
        Matcher path = VERSIONED.matcher(entry.getName());
        boolean isVersioned = zip.isMultiRelease() && path.matches();
        int release = isVersioned ? Integer.parseInt(path.group(1)) : Releases.BASE;
        String name = isVersioned ? path.group(2) : entry.getName();
        if (release <= Runtime.version().feature()
            && name.endsWith(".class")
            && !name.endsWith("-info.class")
            && !name.startsWith("META-INF/")
            && !name.startsWith("quarry/api/")) {
          packages
              .computeIfAbsent(name.substring(0, name.lastIndexOf('/') + 1), _ -> new TreeMap<>())
              .computeIfAbsent(release, _ -> new TreeMap<>())
              .putIfAbsent(name, readBounded(zip.getInputStream(entry)));
        }
      }
      packages.values().forEach(it -> Releases.newestAllowed(it).forEach(classes::putIfAbsent));
    } catch (ZipException | EOFException | IllegalArgumentException e) {
      throw new RefusedJob(jar + " is not a sound jar: " + e.getMessage());
    }
  }

  private byte[] readBounded(InputStream in) throws RefusedJob, IOException {
    byte[] bytes = in.readNBytes(roomBytes + 1);
    roomBytes -= bytes.length;
    if (roomBytes < 0) {
      throw new RefusedJob("the job's code takes more than 60 MiB; ship data with --input");
    }
    return bytes;
  }

  static byte[] write(Contents contents) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.MAIN_CLASS, contents.mainClass);
    if (!contents.perTask.isEmpty()) {
      manifest.getMainAttributes().put(PER_TASK, String.join(" ", new TreeSet<>(contents.perTask)));
    }
    if (contents.stillClock) {
      manifest.getMainAttributes().putValue(UnpackedJar.CLOCK_ATTRIBUTE, "still");
    }
    ByteArrayOutputStream manifestBytes = new ByteArrayOutputStream();
    manifest.write(manifestBytes);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      store(zip, JarFile.MANIFEST_NAME, manifestBytes.toByteArray());
      for (Map.Entry<String, byte[]> entry : contents.classes.entrySet()) {
        store(zip, entry.getKey(), entry.getValue());
      }
    }
    return bytes.toByteArray();
  }

  /** Not compressed, because builds of zlib compress differently. */
  private static void store(ZipOutputStream zip, String name, byte[] bytes) throws IOException {
    CRC32 crc = new CRC32();
    crc.update(bytes);
    ZipEntry entry = new ZipEntry(name);
    entry.setMethod(ZipEntry.STORED);
    entry.setSize(bytes.length);
    entry.setCrc(crc.getValue());
    entry.setTimeLocal(FIXED_TIME);
    zip.putNextEntry(entry);
    zip.write(bytes);
  }
}
