package quarry.peer.update;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.peer.disk.SqliteDisk;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;
import quarry.peer.keys.Version;
import quarry.peer.keys.WholeFiles;
import quarry.peer.volunteer.Platform;

/** A profile's folder of releases that came through the grid, each under its version. */
public record Releases(Path profile) {
  private static final String FOLDER_NAME = "releases";
  private static final String PROVEN_NAME = "proven";
  private static final String FORMAT_NAME = "format-before";
  private static final String FAILURE_NAME = "failed.txt";
  private static final String RESTORED_NAME = "restored";
  private static final String DRAFT_NAME = "unpacking";
  private static final String ARCHIVE_NAME = "archive";

  /** That release would run a later one's workers by its own rules, so it must not find them. */
  private static final String WORKER_SUFFIX_OF_0_4 = ".worker";

  private static final String WORKER_SUFFIX = ".start";
  private static final String KEPT_SUFFIX = ".kept";
  private static final long COMMAND_MINUTES = 10;

  /** A root, a drive, a backslash or an escape, or a part that is empty or only dots and spaces. */
  private static final Pattern ODD_NAME = Pattern.compile("[:\\\\]|(^|/)[. ]*/|/[. ]+$");

  /** The long listing of anything but a file or a folder. */
  private static final Pattern ODD_KIND = Pattern.compile("^[^-d]| link to ");

  /** Windows deletes no file of a peer or worker that is still on its way out. */
  private static final int DELETE_TRIES = 50;

  /** Why the last update was given up, and when. */
  public record Failure(String reason, Instant at) {
    /**
     * That release is tried again the next day, or once it is published anew. Others need not wait.
     */
    boolean bars(String version, Instant published, Instant now) {
      return reason.startsWith("Release " + version + " ")
          && !at.isBefore(published)
          && now.isBefore(at.plus(Duration.ofDays(1)));
    }
  }

  /** The newest, if it is newer than this program. */
  public Optional<Version> next() throws IOException {
    return entries().stream()
        .flatMap(it -> Version.parse(nameOf(it)).stream())
        .filter(it -> it.isAfter(Version.CURRENT))
        .max(Comparator.naturalOrder());
  }

  public Optional<Failure> failure() throws IOException {
    Path file = folder().resolve(FAILURE_NAME);
    return Files.exists(file)
        ? Optional.of(
            new Failure(PrivateFiles.read(file), Files.getLastModifiedTime(file).toInstant()))
        : Optional.empty();
  }

  /** Deletes all that a peer has put there. */
  public void erase() throws IOException {
    for (Path entry : entries()) {
      String name = nameOf(entry);
      if (Version.parse(name).isPresent()
          || name.endsWith(WORKER_SUFFIX)
          || name.endsWith(WORKER_SUFFIX_OF_0_4)
          || name.endsWith(KEPT_SUFFIX)
          || List.of(FAILURE_NAME, RESTORED_NAME, DRAFT_NAME).contains(name)) {
        delete(entry);
      }
    }
    // This leaves a folder that holds a user's own files.
    boolean _ = entries().isEmpty() && Files.isDirectory(folder()) && folder().toFile().delete();
  }

  /** That release's {@code quarry} command. */
  ProcessBuilder command(Version version, List<String> arguments) {
    return command(home(version), arguments);
  }

  /** The release gets its name only once it is whole, on the disk, and has said its version. */
  void unpack(Version version, WholeFiles.Content archive)
      throws IOException, InterruptedException {
    Path draft = folder().resolve(DRAFT_NAME);
    try {
      delete(draft);
      PrivateFiles.write(draft.resolve(ARCHIVE_NAME), archive);
      requirePlainEntries(draft);
      // Windows and macOS have a tar too, and theirs also read a zip.
      run(
          new ProcessBuilder("tar", "-xof", ARCHIVE_NAME, "--strip-components=1")
              .directory(draft.toFile()));
      Files.delete(draft.resolve(ARCHIVE_NAME));
      String said = run(command(draft, List.of("--version")));
      if (!said.endsWith(" " + version)) {
        throw new IOException("its command says \"" + said + "\"");
      }
      for (Path file : tree(draft)) {
        if (Files.isRegularFile(file) && Files.isWritable(file)) {
          try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.force(true);
          }
        }
      }
      Files.move(draft, home(version), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      delete(draft);
    }
  }

  /** Each tar guards in its own way against names and links that lead outside, so none may. */
  private static void requirePlainEntries(Path draft) throws IOException, InterruptedException {
    List<String> names = listing(draft, "-tf");
    String top = names.isEmpty() ? "" : names.getFirst().split("/", -1)[0] + "/";
    Optional<String> odd =
        Stream.concat(
                names.stream().filter(it -> !it.startsWith(top) || ODD_NAME.matcher(it).find()),
                listing(draft, "-tvf").stream().filter(ODD_KIND.asPredicate()))
            .findFirst();
    if (odd.isPresent()) {
      throw new IOException(
          "an archive may hold only plain files and folders within one folder, and it has "
              + odd.get());
    }
  }

  private static List<String> listing(Path draft, String options)
      throws IOException, InterruptedException {
    Path file = draft.resolve("listing");
    run(
        new ProcessBuilder("tar", options, ARCHIVE_NAME)
            .directory(draft.toFile())
            .redirectOutput(file.toFile()));
    List<String> lines = Files.readAllLines(file, ISO_8859_1);
    Files.delete(file);
    return lines;
  }

  boolean isProven(Version version) throws IOException {
    return Presence.exists(home(version).resolve(PROVEN_NAME), profile);
  }

  /** From now on there is no way back, so earlier releases go unless a kept worker lies in them. */
  void prove(Version version, List<Path> needed) throws IOException {
    PrivateFiles.write(home(version).resolve(PROVEN_NAME), "");
    Files.deleteIfExists(folder().resolve(FAILURE_NAME));
    for (Path entry : entries()) {
      Path real = entry.toRealPath();
      if (Version.parse(nameOf(entry)).filter(version::isAfter).isPresent()
          && needed.stream().noneMatch(it -> it.startsWith(real))) {
        delete(entry);
      }
    }
  }

  /** Before a release first runs. */
  void noteFormat(Version version) throws IOException {
    Path note = home(version).resolve(FORMAT_NAME);
    if (!isProven(version) && !Presence.exists(note, profile)) {
      PrivateFiles.write(note, String.valueOf(SqliteDisk.formatOf(profile)));
    }
  }

  /** Whether the release has left a database that the one before it would refuse. */
  boolean hasRaisedFormat(Version version) throws IOException {
    Path note = home(version).resolve(FORMAT_NAME);
    return Presence.exists(note, profile)
        && SqliteDisk.formatOf(profile) > Long.parseLong(PrivateFiles.read(note).strip());
  }

  /** When a database of that lineage was first seen here, or 0 if it was never restored. */
  long restoredMs(long lineage, long nowMs) throws IOException {
    if (lineage == 0) {
      return 0;
    }
    Path note = folder().resolve(RESTORED_NAME);
    String noted = Presence.exists(note, profile) ? PrivateFiles.read(note) : "";
    if (noted.matches(lineage + " \\d{1,18}")) {
      return Long.parseLong(noted.substring(noted.indexOf(' ') + 1));
    }
    PrivateFiles.write(note, lineage + " " + nowMs);
    return nowMs;
  }

  void giveUp(Version version, String reason) throws IOException {
    delete(home(version));
    PrivateFiles.write(
        folder().resolve(FAILURE_NAME), "Release " + version + " was given up: " + reason);
  }

  /** Copies a runtime's program here, and deletes all but the {@code most} latest such copies. */
  Path keepProgram(String runtime, Path jar, int most) throws IOException {
    Path home = folder().resolve(runtime + KEPT_SUFFIX);
    Path copy = home.resolve(nameOf(jar));
    PrivateFiles.write(copy, out -> Files.copy(jar, out));
    PrivateFiles.syncName(copy);
    for (Path old :
        latestFirst(KEPT_SUFFIX).stream().filter(it -> !it.equals(home)).skip(most - 1L).toList()) {
      delete(old);
    }
    return copy;
  }

  void forget(Version version) throws IOException {
    delete(home(version));
  }

  Path workerFile(String runtime) {
    return folder().resolve(runtime + WORKER_SUFFIX);
  }

  /** The latest first. */
  List<Path> workerFiles() throws IOException {
    return latestFirst(WORKER_SUFFIX, WORKER_SUFFIX_OF_0_4);
  }

  /** Turns paths in the folder of releases that held that file into paths in this one. */
  UnaryOperator<String> moveFrom(Path file) throws IOException {
    for (Path above = file.getParent(); above != null; above = above.getParent()) {
      if (nameOf(above).equals(FOLDER_NAME)
          && Files.exists(folder().resolve(above.relativize(file)))) {
        String from = above.toString();
        String to = folder().toRealPath().toString();
        return word -> word.replace(from, to);
      }
    }
    return UnaryOperator.identity();
  }

  private List<Path> latestFirst(String... suffixes) throws IOException {
    return entries().stream()
        .filter(it -> Stream.of(suffixes).anyMatch(nameOf(it)::endsWith))
        .sorted(Comparator.comparingLong(it -> -it.toFile().lastModified()))
        .toList();
  }

  private Path folder() {
    return profile.toAbsolutePath().resolve(FOLDER_NAME);
  }

  private Path home(Version version) {
    return folder().resolve(version.toString());
  }

  /** A user's own folder may be named like a version too, but has no {@code quarry} command. */
  private static boolean isUsers(Path entry) {
    return Version.parse(nameOf(entry)).isPresent()
        && Stream.of("bin/quarry", "bin/quarry.cmd").map(entry::resolve).noneMatch(Files::exists);
  }

  private List<Path> entries() throws IOException {
    try (Stream<Path> entries =
        Files.isDirectory(folder()) ? Files.list(folder()) : Stream.empty()) {
      return entries.filter(it -> !isUsers(it)).toList();
    }
  }

  private static ProcessBuilder command(Path home, List<String> arguments) {
    String script = Platform.current() == Platform.WINDOWS ? "bin/quarry.cmd" : "bin/quarry";
    ProcessBuilder builder = new ProcessBuilder(home.resolve(script).toString());
    builder.command().addAll(arguments);
    // For a portable archive, which has no Java of its own.
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  private static String run(ProcessBuilder command) throws IOException, InterruptedException {
    Process process = command.redirectErrorStream(command.redirectOutput().file() == null).start();
    try {
      if (!process.waitFor(COMMAND_MINUTES, TimeUnit.MINUTES)) {
        throw new IOException(command.command().getFirst() + " does not end");
      }
      InputStream words =
          command.redirectErrorStream() ? process.getInputStream() : process.getErrorStream();
      String said = new String(words.readNBytes(1000), UTF_8).strip();
      if (process.exitValue() != 0) {
        throw new IOException(command.command().getFirst() + " failed: " + said);
      }
      return said;
    } finally {
      process.destroyForcibly();
    }
  }

  private static String nameOf(Path entry) {
    return String.valueOf(entry.getFileName());
  }

  private static List<Path> tree(Path root) throws IOException {
    try (Stream<Path> files = Files.exists(root) ? Files.walk(root) : Stream.empty()) {
      return files.toList();
    }
  }

  private static void delete(Path root) throws IOException {
    for (Path file : tree(root).reversed()) {
      // Unlike Files.delete, this takes a read-only file on Windows.
      for (int tries = 1; !file.toFile().delete(); tries++) {
        if (tries == DELETE_TRIES) {
          throw new IOException(file + " cannot be deleted");
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
      }
    }
  }
}
