package quarry.peer.workers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** This JVM's child processes on Linux. The JDK gives only the start of a long command line. */
final class Children {
  private Children() {}

  static List<ProcessHandle> with(String... words) {
    return ProcessHandle.current()
        .children()
        .filter(child -> Stream.of(words).allMatch(commandOf(child)::contains))
        .toList();
  }

  private static String commandOf(ProcessHandle process) {
    return textOf(Path.of("/proc/" + process.pid() + "/cmdline"));
  }

  /** Empty if the file has gone, as those of a process do. */
  static String textOf(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException gone) {
      return "";
    }
  }
}
