package quarry.runtime.oracle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.TestJobs;

/**
 * Compares a folder of jobs under the {@link Oracle}, under {@code quarry run}, and cut in many
 * ways. Each job is a source file, or a folder of sources and library jars, and takes no arguments.
 * {@code scripts/compare-jobs} starts it.
 */
public final class Compare {
  private enum Finding {
    /** It has the oracle's value, or throws the oracle's exception. */
    SAME,
    /** The runtime stops or refuses it, and names a line. */
    STOPS,
    STOPS_AT_NO_LINE,
    /** It has no one value in plain Java. */
    OPEN,
    /** It has plain Java's value only if some {@code any} tries another task first. */
    REORDERED,
    /** It has another value than under the oracle, or throws what the oracle does not. */
    DIFFERS,
    /** Its end depends on how it is cut, on the analyses, or on the JVM. */
    UNSTEADY,
    /** It does not compile, or a worker could not confirm a step. */
    BROKEN
  }

  private record Line(Finding finding, String detail) {}

  private Compare() {}

  /** Exits with 1 unless each job is the same or stops at a line. */
  static void main(String[] folders) throws IOException, InterruptedException {
    Map<Finding, Integer> counts = new EnumMap<>(Finding.class);
    for (String folder : folders) {
      for (Path job : jobsIn(Path.of(folder))) {
        Line line = compare(job);
        counts.merge(line.finding, 1, Integer::sum);
        System.out.println(line.finding + " " + job.getFileName() + ": " + line.detail);
      }
    }
    System.out.println(counts);
    System.exit(List.of(Finding.SAME, Finding.STOPS).containsAll(counts.keySet()) ? 0 : 1);
  }

  private static List<Path> jobsIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.isDirectory(folder) ? Files.list(folder) : Stream.of(folder)) {
      return all.filter(it -> Files.isDirectory(it) || it.toString().matches(".*\\.(java|jar)"))
          .sorted()
          .toList();
    }
  }

  private static Line compare(Path job) throws IOException, InterruptedException {
    try {
      Runs runs = Runs.of(TestJobs.jarOf(job), Runs.Ways.MANY);
      // A mark that is refused may have no meaning, so a stopped job is shown beside plain Java.
      Comparison comparison =
          runs.isStopped()
              ? new Comparison(
                  Comparison.Agreement.DIFFERS,
                  Oracle.endOf(TestJobs.jarOf(job), new Oracle.Way(false, true)))
              : Comparison.of(runs.underRun(), Comparison.jarForOracle(job));
      String both = runs.underRun() + "\n    oracle: " + comparison.underOracle();
      String elsewhere = SecondJvm.endOf(TestJobs.jarOf(job));
      if (!elsewhere.equals(runs.underRun().toString())) {
        return new Line(Finding.UNSTEADY, both + "\n    second JVM: " + elsewhere);
      } else if (!runs.otherwise().isEmpty()) {
        return new Line(Finding.UNSTEADY, both + "\n    " + runs.otherwise());
      } else if (!runs.isStopped()) {
        return switch (comparison.agreement()) {
          case SAME -> new Line(Finding.SAME, runs.underRun().toString());
          case OPEN -> new Line(Finding.OPEN, both);
          case REORDERED -> new Line(Finding.REORDERED, both);
          case DIFFERS -> new Line(Finding.DIFFERS, both);
        };
      }
      return new Line(runs.namesALine() ? Finding.STOPS : Finding.STOPS_AT_NO_LINE, both);
    } catch (RefusedJob | RuntimeException | AssertionError e) {
      return new Line(Finding.BROKEN, e.toString());
    }
  }
}
