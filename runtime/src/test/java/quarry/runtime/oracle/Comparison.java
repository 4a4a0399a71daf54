package quarry.runtime.oracle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import quarry.runtime.job.RefusedJob;
import quarry.runtime.job.TestJobs;

/** How the runtime's end of a job stands to the {@link Oracle}'s. */
public record Comparison(Agreement agreement, Ending underOracle) {
  public enum Agreement {
    /** It has the same value, or throws the same class of exception. */
    SAME,
    /** The oracle's own end changes from run to run, as one that shows an address does. */
    OPEN,
    DIFFERS
  }

  /**
   * Java leaves the order of a hash table open, so the oracle tries the JDK's and the manual's. If
   * the jar has marked fields, it must be compiled from {@link Marks#lifted} sources.
   */
  public static Comparison of(Ending underRun, byte[] jar) {
    Ending plain = Oracle.endOf(jar, false);
    if (agree(underRun, plain) || agree(underRun, Oracle.endOf(jar, true))) {
      return new Comparison(Agreement.SAME, plain);
    }
    boolean isSteady = agree(plain, Oracle.endOf(jar, false));
    return new Comparison(isSteady ? Agreement.DIFFERS : Agreement.OPEN, plain);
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
