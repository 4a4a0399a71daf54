package quarry.runtime.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.runtime.job.TestJobs;
import quarry.runtime.oracle.Ending;
import quarry.runtime.oracle.Runs;

/**
 * Runs part of the corpus through {@code ./quarry run}, which tests in one JVM go around. Each job
 * runs twice, and the second run must take its classes from the cache. {@code scripts/compare-jobs
 * --corpus} starts it.
 */
final class CorpusByCommand {
  private static final List<String> FILES =
      List.of("arrivals", "language", "libraries", "memos", "plain-classes", "statics");
  private static final int JOBS_FROM_EACH = 2;

  private CorpusByCommand() {}

  static void main() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(TestJobs.ROOT.resolve("runtime/target"), "corpus");
    for (String file : FILES) {
      Corpus corpus = new Corpus(Jobs.resource(file + ".java.txt"));
      List<String> names = List.copyOf(corpus.comments().keySet());
      for (String name : spreadOver(names)) {
        check(corpus.jar(name), Files.createDirectory(folder.resolve(file + "-" + name)));
      }
    }
    System.exit(0);
  }

  private static List<String> spreadOver(List<String> names) {
    return IntStream.range(0, JOBS_FROM_EACH)
        .mapToObj(i -> names.get(i * (names.size() - 1) / (JOBS_FROM_EACH - 1)))
        .toList();
  }

  private static void check(byte[] jar, Path folder) throws IOException, InterruptedException {
    Runs runs = Runs.of(jar, Runs.Ways.FEW);
    Path job = Files.write(folder.resolve("job.jar"), jar);
    String first = run(job, runs);
    Map<Path, FileTime> cached = filesIn(folder);
    assertThat(run(job, runs)).as("the second run of %s", job).isEqualTo(first);
    assertThat(filesIn(folder)).as("the cache of %s", job).isEqualTo(cached);
    if (runs.underRun() instanceof Ending.Value(String value)) {
      assertThat(first).as("%s", job).isEqualTo(value + "\n");
      assertThat(cached).as("%s and its cache", job).hasSizeGreaterThan(1);
    } else {
      assertThat(first).as("%s", job).contains(runs.complaint().orElseThrow().lines().toList());
    }
    System.out.println("SAME " + folder.getFileName());
  }

  private static String run(Path job, Runs expected) throws IOException, InterruptedException {
    var command = new ProcessBuilder("" + TestJobs.ROOT.resolve("quarry"), "run", "" + job);
    command.environment().put("XDG_CACHE_HOME", "" + job.resolveSibling("cache"));
    boolean hasValue = expected.complaint().isEmpty();
    command.redirectErrorStream(!hasValue).redirectError(ProcessBuilder.Redirect.INHERIT);
    Process process = command.start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor() == 0).as("whether %s has a value", job).isEqualTo(hasValue);
    return printed;
  }

  private static Map<Path, FileTime> filesIn(Path folder) throws IOException {
    Map<Path, FileTime> written = new HashMap<>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        written.put(file, Files.getLastModifiedTime(file));
      }
    }
    return written;
  }
}
