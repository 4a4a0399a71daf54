package quarry.runtime.confine;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Has the operating system take away what a worker process does not need, in case job code gets
 * past the bytecode check or the JVM's verifier.
 */
public final class Confinement {
  /** What the JVM reads as it runs: native libraries, and its share of processors and memory. */
  private static final List<String> SYSTEM_PATHS =
      List.of(
          "/lib",
          "/lib64",
          "/usr/lib",
          "/usr/lib64",
          "/etc/ld.so.cache",
          "/dev/random",
          "/dev/urandom",
          "/proc/self",
          "/proc/meminfo",
          "/proc/stat",
          "/sys/fs/cgroup",
          "/sys/devices/system/cpu");

  private static final boolean IS_WINDOWS = System.getProperty("os.name").startsWith("Windows");
  private static final boolean IS_MAC = System.getProperty("os.name").startsWith("Mac");

  private Confinement() {}

  /** Whether this system's confinement has yet to be run on a real machine, so may break a JVM. */
  public static boolean isOnTrial() {
    return IS_WINDOWS || IS_MAC;
  }

  /**
   * Confines this process for good, and says in one line what the system accepted. Call it from the
   * thread that starts the step threads: before Landlock 8, only those inherit its limits on
   * reading.
   *
   * @param unlisted folders whose files it may read, if it knows their names
   */
  public static String apply(Path... unlisted) {
    List<Path> folders = Stream.of(unlisted).filter(Files::exists).toList();
    if (!IS_WINDOWS && !IS_MAC) {
      return applyOnLinux(folders);
    }
    try {
      return IS_WINDOWS ? WindowsLimits.apply() : Seatbelt.restrictTo(programPaths(), folders);
    } catch (IOException | LinkageError e) {
      return "nothing (" + e.getMessage() + ")";
    }
  }

  private static String applyOnLinux(List<Path> unlisted) {
    Optional<Architecture> architecture = Architecture.ofThisLinux();
    if (architecture.isEmpty()) {
      return "none on " + System.getProperty("os.name") + " " + System.getProperty("os.arch");
    }
    var kernel = new Kernel(architecture.get());
    Terminal.leave(kernel);
    String landlock;
    try {
      Stream<Path> system = SYSTEM_PATHS.stream().map(Path::of).filter(Files::exists);
      List<Path> readable = Stream.concat(system, programPaths().stream()).toList();
      landlock = Landlock.restrictReadsTo(kernel, readable, unlisted);
    } catch (IOException e) {
      landlock = "no Landlock, so files can be read (" + e.getMessage() + ")";
    }
    try {
      Seccomp.install(kernel);
      return "seccomp; " + landlock;
    } catch (IOException e) {
      return "no seccomp (" + e.getMessage() + "); " + landlock;
    }
  }

  private static List<Path> programPaths() throws IOException {
    List<Path> paths = new ArrayList<>();
    Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .filter(entry -> !entry.isEmpty())
        .forEach(entry -> paths.add(Path.of(entry)));
    Path jdk = Path.of(System.getProperty("java.home"));
    paths.add(jdk);
    // Linux distributions keep the JDK's configuration under /etc, behind links.
    for (Path folder : Stream.of("conf", "lib").map(jdk::resolve).filter(Files::exists).toList()) {
      try (Stream<Path> files = Files.walk(folder, 2)) {
        files.filter(Files::isSymbolicLink).forEach(paths::add);
      }
    }
    return paths.stream().filter(Files::exists).toList();
  }
}
