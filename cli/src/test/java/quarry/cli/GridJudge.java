package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.cli.Shell.quarry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.peer.EventLog;

/** What must hold of a grid of honest peers when its tests are over, whatever they were about. */
final class GridJudge {
  private static final Pattern ID = Pattern.compile("\\b\\p{XDigit}{64}\\b");
  private static final Pattern ALARM =
      Pattern.compile("^\\S+ (peer_bugs|peer_stop_failed|keepers_unfit_outcomes|lies_proven) ");

  /** The profile through which each job was saved. */
  private static final Map<String, Path> SAVED = new ConcurrentHashMap<>();

  private GridJudge() {}

  /** Remembers the job, if this command saved one. */
  static void note(List<String> args, Shell shell) {
    int profile = args.indexOf("--profile") + 1;
    if (args.indexOf("submit") == 0 && profile > 0 && shell.status() <= Exit.FAILED) {
      ID.matcher(shell.out() + shell.err())
          .results()
          .findFirst()
          .ifPresent(id -> SAVED.put(id.group(), Path.of(args.get(profile))));
    }
  }

  /** Reads every job that was saved on the grid, takes the grid down, and reads its logs. */
  static void down(Path dir) throws IOException {
    try {
      readJobs(dir);
    } finally {
      quarry("grid", "down", "--dir", dir).expect(Exit.OK);
    }
    readLogs(dir);
  }

  /** Each job is read once. A value is fetched whole. */
  static void readJobs(Path dir) {
    SAVED.forEach((id, profile) -> {
      if (profile.startsWith(dir) && SAVED.remove(id, profile)) {
        Shell reading = quarry("result", id, "--profile", profile, "--json");
        assertThat(reading.status())
            .as("the last reading of %s: %s", id, reading.err())
            .isIn(Exit.OK, Exit.FAILED, Exit.RUNNING);
        assertThat(reading.text("id")).isEqualTo(id);
      }
    });
  }

  /** No peer has swallowed an exception, or shunned a member. */
  static void readLogs(Path dir) throws IOException {
    try (Stream<Path> files = Files.walk(dir)) {
      for (Path file : files.toList()) {
        if (file.getFileName().toString().startsWith(EventLog.FILE_NAME)) {
          assertThat(Files.readAllLines(file).stream().filter(ALARM.asPredicate()))
              .as("%s", file)
              .isEmpty();
        }
      }
    }
  }
}
