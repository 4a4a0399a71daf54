package quarry.peer.workers;

import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import quarry.peer.volunteer.Platform;
import quarry.runtime.worker.ClassPath;
import quarry.runtime.worker.HeapTrimmer;
import quarry.runtime.worker.InstalledRuntime;

/** How a peer starts a JVM of the runtime's, which talks to it through its standard streams. */
public final class ChildJvm {
  /** The exit status of {@code -XX:+ExitOnOutOfMemoryError}. */
  public static final int OUT_OF_MEMORY = 3;

  /** That of a JVM which has aborted. */
  static final int CRASHED = 134;

  private static final InstalledRuntime RUNTIME = InstalledRuntime.CURRENT;

  private static final String ARCHIVE = "-XX:SharedArchiveFile=";

  private static final List<String> JVM_FLAGS =
      List.of(
          // The objects in a worker's archive take 3 MB of the old generation.
          "-Xms12m",
          "-XX:NewSize=5m",
          // Or loading the first few jobs would set off a full collection.
          "-XX:MetaspaceSize=64m",
          // Steps would otherwise write the same lines of the card table, and slow each other.
          "-XX:+UseCondCardMark",
          // An archive of classes that is not relocated costs no private memory.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:ArchiveRelocationMode=0",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          "-XX:+DisableAttachMechanism",
          // Standard output is the pipe to the peer.
          "-XX:+DisplayVMOutputToStderr",
          "-XX:+ErrorFileToStderr",
          "-Xlog:disable",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow");

  private static final List<String> REWRITER_FLAGS =
      List.of("-XX:TieredStopAtLevel=1", "-XX:CICompilerCount=1", "--add-modules=java.instrument");

  private ChildJvm() {}

  /** The start of a command: this JVM's program, archive of classes and folders. */
  public static List<String> java() {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(flag -> flag.startsWith(ARCHIVE))
        .forEach(command::add);
    // Windows finds its temporary folder only through the environment, which a worker lacks.
    for (String folder : List.of("java.library.path", "java.io.tmpdir")) {
      command.add("-D" + folder + "=" + System.getProperty(folder));
    }
    return command;
  }

  public static ProcessBuilder builder(InstalledRuntime.Role role, ProcessWorkers.Options options) {
    return builder(role, options, RUNTIME.jvmFlags());
  }

  private static ProcessBuilder builder(
      InstalledRuntime.Role role, ProcessWorkers.Options options, List<String> tuning) {
    List<String> command = java();
    command.add("-Xmx" + options.heapMiB() + "m");
    command.addAll(HeapTrimmer.JVM_FLAGS);
    command.addAll(tuning);
    command.addAll(JVM_FLAGS);
    command.addAll(options.jvmFlags());
    command.addAll(List.of("-cp", RUNTIME.classPath(), RUNTIME.mainClass(role)));
    ProcessBuilder builder = new ProcessBuilder(command);
    // The peer's environment may hold secrets. The JVM needs the locale to find non-ASCII paths.
    builder.environment().keySet().retainAll(Set.of("SystemRoot", "LANG", "LC_ALL", "LC_CTYPE"));
    return builder;
  }

  /** It runs no job code, so the quick compiler is enough. */
  static ProcessBuilder rewriter(ProcessWorkers.Options options) {
    ProcessBuilder builder = builder(InstalledRuntime.Role.REWRITER, options, REWRITER_FLAGS);
    builder.command().replaceAll(ChildJvm::withWorkersArchive);
    return builder;
  }

  /** With the runtime's agent, which makes hash tables repeatable. */
  static ProcessBuilder worker(ProcessWorkers.Options options) throws IOException {
    Path program = ClassPath.of(ChildJvm.class);
    boolean isBuild = RUNTIME.classPath().equals(program.toString());
    Path agent = isBuild ? program : RUNTIME.temporaryAgent();
    // The flag's path ends at its first "=", so the worker starts in the jar's folder.
    String name = String.valueOf(agent.getFileName());
    ProcessBuilder builder = builder(InstalledRuntime.Role.WORKER, options);
    builder.command().add(1, "-javaagent:" + name + (isBuild ? "" : "=" + name));
    builder.command().replaceAll(ChildJvm::withWorkersArchive);
    if (Platform.current() == Platform.LINUX) {
      // The heap grows and shrinks with large arrays, and would take a fault for each 4 KB of them.
      builder.command().add(1, "-XX:+UseTransparentHugePages");
      // Each segment would begin with a huge page of its own.
      builder.command().add(1, "-XX:-SegmentedCodeCache");
    }
    return builder.directory(agent.resolveSibling("").toFile());
  }

  /** A build puts it beside the peer's. It fits only a JVM with the agent's module. */
  private static String withWorkersArchive(String flag) {
    return flag.startsWith(ARCHIVE) ? flag.replaceFirst("quarry\\.jsa$", "worker.jsa") : flag;
  }

  /**
   * Copies the child's errors to this process's, so that job code never holds the user's terminal.
   */
  public static Process start(ProcessBuilder builder) throws IOException {
    Process child = builder.start();
    Thread.ofPlatform().daemon().name("quarry-child-errors").start(() -> copyErrors(child));
    if (Platform.current() == Platform.LINUX) {
      offerToOomKiller(child);
    }
    return child;
  }

  /** When memory runs out, the kernel should end this before any program of the volunteer's. */
  private static void offerToOomKiller(Process child) {
    try {
      Files.writeString(Path.of("/proc/" + child.pid() + "/oom_score_adj"), "1000");
    } catch (IOException hasEnded) {
      // Its pipe reports that.
    }
  }

  private static void copyErrors(Process child) {
    try (InputStream errors = child.getErrorStream()) {
      errors.transferTo(System.err);
    } catch (IOException killed) {
      // Killing a process closes its streams.
    }
  }
}
