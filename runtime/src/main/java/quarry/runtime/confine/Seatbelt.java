package quarry.runtime.confine;

import static java.lang.foreign.ValueLayout.ADDRESS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;

/** The sandbox of macOS, with a profile that denies all that it does not name, on all threads. */
final class Seatbelt {
  private static final NativeLibrary SYSTEM = new NativeLibrary("/usr/lib/libSystem.B.dylib");

  /** Not every sysctl, as some give other processes' arguments and environment. */
  private static final String BASE =
      """
      (version 1)
      (deny default)
      (allow dynamic-code-generation)
      (allow signal (target self))
      (allow process-info* (target self))
      (allow sysctl-read (sysctl-name-prefix "hw.") (sysctl-name-prefix "vm.")
        (sysctl-name-prefix "machdep.cpu.") (sysctl-name-prefix "kern.os"))
      (allow file-read-metadata)
      (allow file-read* (literal "/dev/random") (literal "/dev/urandom"))
      (allow file-read* file-map-executable (subpath "/usr/lib") (subpath "/System/Library"))
      """;

  private Seatbelt() {}

  /** Returns a few words on what the system accepted. */
  static String restrictTo(List<Path> readable, List<Path> unlisted) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment profile = arena.allocateFrom(profile(readable, unlisted));
      return SYSTEM.call("sandbox_init", profile, 0L, arena.allocate(ADDRESS)) == 0
          ? "Seatbelt"
          : "no Seatbelt";
    }
  }

  static String profile(List<Path> readable, List<Path> unlisted) throws IOException {
    StringBuilder profile = new StringBuilder(BASE);
    for (Path path : readable) {
      profile.append("(allow file-read* file-map-executable " + beneath(path) + ")\n");
    }
    for (Path path : unlisted) {
      profile.append(
          "(allow file-read-data (require-all " + beneath(path) + " (vnode-type REGULAR-FILE)))\n");
    }
    return profile.toString();
  }

  /** The kernel matches paths after it has followed their links. */
  private static String beneath(Path path) throws IOException {
    return "(subpath \"" + path.toRealPath().toString().replaceAll("[\\\\\"]", "\\\\$0") + "\")";
  }
}
