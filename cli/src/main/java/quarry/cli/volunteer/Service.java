package quarry.cli.volunteer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import quarry.cli.Errors;
import quarry.cli.Patience;
import quarry.cli.Quarry;
import quarry.cli.UserFolders;
import quarry.model.Hasher;
import quarry.peer.DataFolder;
import quarry.peer.JvmFlags;
import quarry.peer.disk.FolderLock;
import quarry.peer.disk.NativeLibraries;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;
import quarry.peer.update.KeptWorkers;
import quarry.peer.volunteer.Volunteer;
import quarry.runtime.worker.ClassPath;

/**
 * A profile's peer as a service. It runs its own copy of the program, which no rebuild disturbs.
 */
final class Service {
  private static final String NAME_PREFIX = "org.quarrycommons.peer.";
  private static final String FOLDER_NAME = "service";
  private static final String JAR_NAME = "quarry.jar";
  private static final String ARCHIVE_NAME = "quarry.jsa";
  private static final String OPTIONS_NAME = "options-1.txt";
  private static final Duration START_TIME = Duration.ofSeconds(60);

  /** A peer opens its HTTP port after its first status, and that too can fail. */
  private static final Duration SETTLE_TIME = Duration.ofMillis(1500);

  private final ServiceManager manager;
  private final Path profile;
  private final Path folder;
  private final String name;
  private final Path file;

  Service(ServiceManager manager, Path profile) throws IOException {
    this.manager = manager;
    this.profile = profile.toRealPath();
    folder = this.profile.resolve(FOLDER_NAME);
    // A user may have several profiles, and on Windows all users share one list of tasks.
    Hasher place = Hasher.of("service 1").add(this.profile.toString().getBytes(UTF_8));
    name = NAME_PREFIX + place.hash().hex().substring(0, 6);
    file = manager.file(folder, name);
  }

  static boolean isInstalled(Path profile) {
    return Files.exists(profile.resolve(FOLDER_NAME).resolve(JAR_NAME));
  }

  /** Also true of the options that a failed install has kept. */
  static boolean hasFiles(Path profile) {
    return isInstalled(profile) || Files.exists(profile.resolve(FOLDER_NAME).resolve(OPTIONS_NAME));
  }

  String name() {
    return name;
  }

  Path file() {
    return file;
  }

  /** Those that it was installed with, if it is. */
  List<String> peerOptions() throws IOException {
    Path options = folder.resolve(OPTIONS_NAME);
    return Presence.exists(options) ? PrivateFiles.read(options).lines().toList() : List.of();
  }

  String definition(List<String> peerOptions) {
    List<String> command = new ArrayList<>();
    command.add(java());
    command.addAll(JvmFlags.forPeer());
    command.add("-XX:SharedArchiveFile=" + folder.resolve(ARCHIVE_NAME));
    command.add("-Djava.library.path=" + folder);
    command.addAll(List.of("-cp", folder.resolve(JAR_NAME).toString(), Quarry.class.getName()));
    command.addAll(List.of("peer", "--profile", profile.toString()));
    command.addAll(peerOptions);
    return manager.definition(name, command);
  }

  /**
   * Replaces any earlier service, and returns once the peer runs. Otherwise it leaves none, but
   * keeps the earlier one's options for the next try.
   */
  void install(List<String> peerOptions) throws IOException, InterruptedException {
    List<String> earlier = peerOptions();
    remove();
    try {
      PrivateFiles.createFolder(folder);
      Path jar = ClassPath.of(Quarry.class);
      // The archive of classes fits only a jar with the same time of change.
      Files.copy(jar, folder.resolve(JAR_NAME), StandardCopyOption.COPY_ATTRIBUTES);
      for (String each : besideTheJar()) {
        Path source =
            each.equals(ARCHIVE_NAME)
                ? jar.resolveSibling(each)
                : NativeLibraries.folder().resolve(each);
        if (Files.exists(source)) {
          Files.copy(source, folder.resolve(each));
        }
      }
      PrivateFiles.write(folder.resolve(OPTIONS_NAME), String.join("\n", peerOptions));
      PrivateFiles.write(file, definition(peerOptions));
      start();
    } catch (IOException e) {
      remove();
      if (!earlier.isEmpty()) {
        PrivateFiles.write(folder.resolve(OPTIONS_NAME), String.join("\n", earlier));
      }
      throw new IOException("no service is installed now: " + e.getMessage(), e);
    }
  }

  /** Whether it is installed with this very Java and this release. */
  boolean runsThisProgram() throws IOException {
    return isInstalled(profile)
        && Presence.exists(file)
        && PrivateFiles.read(file).equals(definition(peerOptions()))
        && Files.mismatch(ClassPath.of(Quarry.class), folder.resolve(JAR_NAME)) < 0;
  }

  /** Keeps the service's files, from which this process may be running. */
  void restart() throws IOException, InterruptedException {
    stop();
    start();
  }

  /** Returns what to tell the user. A server may have no place for a shortcut, and needs none. */
  String addShortcut() throws InterruptedException {
    try {
      Shortcut shortcut = shortcut();
      String jar = folder.resolve(JAR_NAME).toString();
      List<String> command = new ArrayList<>(List.of(java(), "--enable-native-access=ALL-UNNAMED"));
      command.addAll(
          List.of("-cp", jar, Quarry.class.getName(), "open", "--profile", profile.toString()));
      shortcut.add(command);
      return "To see its page again, open \"" + shortcut.title() + "\" among your applications.";
    } catch (IOException e) {
      return "No shortcut to its page could be made: " + Errors.reason(e) + ".";
    }
  }

  private Shortcut shortcut() throws IOException {
    Path usual = UserFolders.home().resolve(".config/quarry");
    boolean isUsual = Files.exists(usual) && Files.isSameFile(usual, profile);
    String title = "Quarry Commons" + (isUsual ? "" : " " + name.substring(NAME_PREFIX.length()));
    return new Shortcut(manager, Shortcut.folderOf(manager), name, title);
  }

  private String java() {
    return Path.of(System.getProperty("java.home"), "bin", manager.javaName()).toString();
  }

  private void stop() throws IOException, InterruptedException {
    try {
      run(new ProcessBuilder(manager.probeCommand()));
    } catch (IOException e) {
      throw new IOException(
          e.getMessage()
              + "\nRun this in a login of your own, not under su or sudo."
              + " `quarry peer` runs a peer without a service.",
          e);
    }
    Optional<ProcessHandle> peer =
        FolderLock.isHeld(profile)
            ? ProcessHandle.of(Volunteer.lastStatus(profile).getProcessId())
            : Optional.empty();
    DataFolder.stopPeer(profile);
    // Windows deletes no jar while a process has it open.
    Patience.await(Duration.ofSeconds(5), () -> peer.filter(ProcessHandle::isAlive).isEmpty());
    for (List<String> command : manager.removeCommands(file, name)) {
      new ProcessBuilder(command)
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start()
          .waitFor();
    }
  }

  /** As {@link #discard}, but keeps an earlier runtime for the profile's next peer. */
  void remove() throws IOException, InterruptedException {
    if (isInstalled(profile)) {
      KeptWorkers.rescue(profile, folder.resolve(JAR_NAME));
    }
    discard();
  }

  /** Has any peer of the profile hand over and stop. */
  void discard() throws IOException, InterruptedException {
    stop();
    shortcut().remove();
    Files.deleteIfExists(file);
    if (Files.isDirectory(folder)) {
      // A copied profile also holds the definition of the original's service.
      String own =
          String.join(
              ",", JAR_NAME, String.join(",", besideTheJar()), OPTIONS_NAME, NAME_PREFIX + "*");
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "{" + own + "}")) {
        for (Path each : files) {
          // On Windows an updated peer's launcher has these open for a moment after the peer.
          Patience.await(Duration.ofSeconds(5), () -> each.toFile().delete());
          Files.deleteIfExists(each);
        }
      }
    }
    // This leaves a folder that holds a user's own files.
    boolean _ = folder.toFile().delete();
  }

  private static List<String> besideTheJar() {
    return Stream.concat(Stream.of(ARCHIVE_NAME), NativeLibraries.fileNames().stream()).toList();
  }

  private void start() throws IOException, InterruptedException {
    DataFolder.clearStartFailure(profile);
    long earlierMs = Volunteer.lastStatus(profile).getUpdatedMs();
    for (List<String> command : manager.startCommands(file, name)) {
      run(new ProcessBuilder(command));
    }
    Patience.await(
        START_TIME,
        () ->
            Volunteer.lastStatus(profile).getUpdatedMs() != earlierMs
                || DataFolder.startFailure(profile).isPresent());
    Thread.sleep(SETTLE_TIME);
    if (!FolderLock.isHeld(profile)) {
      throw new IOException(
          DataFolder.startFailure(profile)
              .orElse("the peer did not start; `quarry peer` in a terminal shows why"));
    }
  }

  static void run(ProcessBuilder command) throws IOException, InterruptedException {
    Process process = command.redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.waitFor() != 0) {
      throw new IOException("`" + String.join(" ", command.command()) + "` failed: " + said);
    }
  }
}
