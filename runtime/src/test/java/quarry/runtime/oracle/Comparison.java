package quarry.runtime.oracle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.TestJobs;

/** How the runtime's end of a job stands to the {@link Oracle}'s. */
public record Comparison(Agreement agreement, Ending underOracle) {
  private static final int MAX_ORDERS = 500;

  public enum Agreement {
    /** It has the same value, or throws the same class of exception. */
    SAME,
    /** The oracle's own end changes from run to run, as one that shows an address does. */
    OPEN,
    /** It is the same once some {@code any} tries another task first. */
    REORDERED,
    DIFFERS
  }

  /**
   * Java leaves the order of a hash table open, so the oracle tries the JDK's and the manual's. If
   * the jar has marked fields, it must be compiled from {@link Marks#lifted} sources. A job in
   * which no two tasks use one class's marked fields must also end as it does without its marks.
   */
  public static Comparison of(Ending underRun, byte[] jar) {
    var way = new Oracle.Way(false, false);
    Comparison marked = of(underRun, jar, way);
    if (marked.agreement != Agreement.SAME
        || !way.statics().wereUsed()
        || way.statics().marksMatter()) {
      return marked;
    }
    // The oracle shares the meaning of a mark with the runtime, and plain Java does not.
    return of(underRun, jar, new Oracle.Way(false, true));
  }

  private static Comparison of(Ending underRun, byte[] jar, Oracle.Way way) {
    Ending plain = Oracle.endOf(jar, way);
    if (agree(underRun, plain)
        || agree(underRun, Oracle.endOf(jar, new Oracle.Way(true, way.ignoresMarks())))) {
      return new Comparison(Agreement.SAME, plain);
    } else if (!agree(plain, Oracle.endOf(jar, new Oracle.Way(false, way.ignoresMarks())))) {
      return new Comparison(Agreement.OPEN, plain);
    }
    boolean isEndless = agree(plain, new Ending.Failure(StackOverflowError.class.getName(), ""));
    for (int i = 0; i < MAX_ORDERS && !isEndless && way.orders().advance(); i++) {
      if (agree(underRun, Oracle.endOf(jar, way))) {
        return new Comparison(Agreement.REORDERED, plain);
      }
    }
    return new Comparison(Agreement.DIFFERS, plain);
  }

  private static boolean agree(Ending one, Ending other) {
    return one.equals(other)
        || (one instanceof Ending.Failure first
            && other instanceof Ending.Failure second
            && first.kind().equals(second.kind()));
  }

  /** The oracle's jar for a source file, a folder or a jar. */
  public static byte[] jarForOracle(Path job) throws IOException, RefusedJob {
    if (job.toString().endsWith(".jar")) {
      return TestJobs.jarOf(job);
    }
    Path copy = TestJobs.newFolder().resolve(job.getFileName());
    try (Stream<Path> files = Files.walk(job)) {
      for (Path file : files.toList()) {
        Path to = copy.resolve(job.relativize(file));
        if (file.toString().endsWith(".java")) {
          Files.writeString(to, Marks.lifted(Files.readString(file)));
        } else {
          Files.copy(file, to);
        }
      }
    }
    return TestJobs.jarOf(copy);
  }
}
