package quarry.runtime.confine;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Denies all use of files, but for reading the given ones. */
final class Landlock {
  private static final long ASK_VERSION = 1;
  private static final long RULE_PATH_BENEATH = 1;
  private static final long READ_FILE = 1 << 2;
  private static final long READ_DIR = 1 << 3;

  /** Every right over files that the first version knows. Seccomp denies what later ones add. */
  private static final long ALL_FILE_RIGHTS = (1 << 13) - 1;

  private static final long FIRST_VERSION_WITH_TSYNC = 8;
  private static final long TSYNC = 1 << 3;
  private static final long O_PATH = 0x200000;

  private Landlock() {}

  /** Returns a few words on what it applied. */
  static String restrictReadsTo(Kernel kernel, List<Path> readable, List<Path> unlisted)
      throws IOException {
    long version = kernel.call(SystemCall.LANDLOCK_CREATE_RULESET, 0, 0, ASK_VERSION);
    boolean allThreads = version >= FIRST_VERSION_WITH_TSYNC;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment handled = arena.allocateFrom(JAVA_LONG, ALL_FILE_RIGHTS);
      long ruleset =
          kernel.call(SystemCall.LANDLOCK_CREATE_RULESET, handled.address(), handled.byteSize());
      for (Path path : Stream.concat(readable.stream(), unlisted.stream()).toList()) {
        long file = kernel.open(path.toString(), O_PATH);
        long rights =
            Files.isDirectory(path) && !unlisted.contains(path) ? READ_FILE | READ_DIR : READ_FILE;
        // The kernel reads a long and then an int, which on these processors is a long's low half.
        long rule = arena.allocateFrom(JAVA_LONG, rights, file).address();
        kernel.call(SystemCall.LANDLOCK_ADD_RULE, ruleset, RULE_PATH_BENEATH, rule);
        kernel.call(SystemCall.CLOSE, file);
      }
      kernel.renounceNewPrivileges();
      kernel.call(SystemCall.LANDLOCK_RESTRICT_SELF, ruleset, allThreads ? TSYNC : 0);
      kernel.call(SystemCall.CLOSE, ruleset);
    }
    return "Landlock " + version + (allThreads ? " on all threads" : " on new threads");
  }
}
