package quarry.peer;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quarry.peer.disk.UnreadableDisk;

/**
 * Fails each system call of an episode in turn, with each error and for each spell. The calls are
 * those of the C library, so SQLite's are among them. It needs Linux and gcc.
 */
public final class DiskFaults {
  /** How long the fault lasts. */
  public enum Spell {
    ONCE,
    FOR_A_FEW_CALLS,
    FOR_GOOD,
    FOR_GOOD_ON_THAT_CALL
  }

  public static final int HANG = -1;

  /** For a file in place of the folder, and a page's number in place of the call's. */
  public static final int BAD_SECTOR = -2;

  /**
   * The same, but the page is read as zeros, with no error. On that call alone, only SQLite's kind
   * of read meets them.
   */
  public static final int ZEROS = -3;

  public static final int EVERY_PAGE = -1;

  private static final Map<String, Integer> ERRORS =
      new TreeMap<>(
          Map.of(
              "a short read", 0,
              "ENOENT", 2,
              "EIO", 5,
              "EACCES", 13,
              "EMFILE", 24,
              "ENOSPC", 28,
              "EROFS", 30,
              "ENOLCK", 37,
              "ESTALE", 116,
              "EDQUOT", 122));

  /** Errors that nothing treats apart take turns, unless the environment asks for each in full. */
  private static final List<List<String>> FEW =
      List.of(
          List.of("a short read"),
          List.of("ENOENT"),
          List.of("EIO"),
          List.of("EACCES", "EMFILE", "ENOSPC", "EROFS", "ENOLCK", "ESTALE", "EDQUOT"));

  private static final boolean ALL_ERRORS = System.getenv("ALL_DISK_ERRORS") != null;

  /** A public class, whose constructor takes the folder and fills it. */
  public interface Episode {
    /** Under the fault. It may throw, but what it is told must be true. */
    void act() throws Exception;

    /** On a sound disk again: checks that nothing is lost, and prepares the next act. */
    void verify() throws Exception;
  }

  /** A public class that sets faults by itself. */
  public interface Script {
    void run(Path folder) throws Throwable;
  }

  private DiskFaults() {}

  /** Runs an {@link Episode} or a {@link Script} in a process that can be given faults. */
  public static void run(Class<?> type, Path scratch) throws Exception {
    Path source = Path.of(requireNonNull(DiskFaults.class.getResource("/faults/faults.c")).toURI());
    String library = scratch.resolve("faults.so").toString();
    expectSuccess(
        new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library, source.toString(), "-ldl"));
    Path folder = Files.createDirectory(scratch.resolve("disk")).toRealPath();
    ProcessBuilder java =
        new ProcessBuilder(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                DiskFaults.class.getName(),
                type.getName(),
                folder.toString()));
    java.environment().put("LD_PRELOAD", library);
    System.out.print(expectSuccess(java));
  }

  private static String expectSuccess(ProcessBuilder builder) throws Exception {
    Process process = builder.redirectErrorStream(true).start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as("%s", output).isZero();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] args) {
    try {
      Class<?> type = Class.forName(args[0]);
      Path folder = Path.of(args[1]);
      if (Script.class.isAssignableFrom(type)) {
        ((Script) type.getConstructor().newInstance()).run(folder);
      } else {
        sweep((Episode) type.getConstructor(Path.class).newInstance(folder), folder);
      }
    } catch (Throwable failure) {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
    Runtime.getRuntime().halt(0);
  }

  private static void sweep(Episode episode, Path folder) throws Throwable {
    episode.verify();
    episode.act();
    episode.verify();
    int cases = 0;
    for (List<String> errors : ALL_ERRORS ? ERRORS.keySet().stream().map(List::of).toList() : FEW) {
      for (Spell spell : Spell.values()) {
        if (errors.contains("ENOENT") && spell == Spell.FOR_GOOD_ON_THAT_CALL) {
          // A disk that always denies a file to one call, and shows it to the rest, is a liar.
          continue;
        }
        boolean wasReached = true;
        for (int call = 0; wasReached; call++, cases++) {
          String error = errors.get(call % errors.size());
          try {
            int code = requireNonNull(ERRORS.get(error));
            wasReached = actUnder(episode, folder, call, spell, code) > call;
            episode.verify();
          } catch (Exception | AssertionError e) {
            throw new AssertionError(error + ", " + spell + ", from call " + call, e);
          }
        }
      }
    }
    assertThat(cases).as("faults that were set").isGreaterThan(10 * ERRORS.size());
    System.out.println(episode.getClass().getSimpleName() + ": " + cases + " cases");
  }

  /** Gives the number of calls. */
  private static int actUnder(Episode episode, Path folder, int call, Spell spell, int error)
      throws Throwable {
    arm(folder, call, spell, error);
    try {
      episode.act();
    } catch (IOException | UncheckedIOException | DirectoryIteratorException | UnreadableDisk e) {
      // Saying that the disk fails is always right.
    }
    return disarm();
  }

  /** Counts the calls on files whose paths begin so, and fails them from that one on. */
  @SuppressWarnings("EnumOrdinal") // The library has the same list.
  public static void arm(Path prefix, int call, Spell spell, int error) throws Throwable {
    try (Arena arena = Arena.ofConfined()) {
      Native.ARM.invoke(arena.allocateFrom(prefix.toString()), call, spell.ordinal(), error);
    }
  }

  public static int disarm() throws Throwable {
    return (int) Native.DISARM.invoke();
  }

  /** Loaded only in the process that has the library. */
  private static final class Native {
    static final MethodHandle ARM =
        function("faults_arm", FunctionDescriptor.ofVoid(ADDRESS, JAVA_INT, JAVA_INT, JAVA_INT));
    static final MethodHandle DISARM = function("faults_disarm", FunctionDescriptor.of(JAVA_INT));

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor type) {
      var library =
          java.lang.foreign.SymbolLookup.libraryLookup(
              Path.of(requireNonNull(System.getenv("LD_PRELOAD"))), Arena.global());
      return Linker.nativeLinker().downcallHandle(library.findOrThrow(name), type);
    }
  }
}
