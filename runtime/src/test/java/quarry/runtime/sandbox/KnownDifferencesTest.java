package quarry.runtime.sandbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Programs that neither have their plain value nor fail at a line. */
class KnownDifferencesTest {
  @TempDir Path folder;

  @Test
  @ExpectedToFail(value = "a tree arrives balanced anew", withExceptions = AssertionError.class)
  void aTreeWithAToleranceTravels() throws IOException {
    String source =
        """
        import java.util.*; import java.util.stream.*; import quarry.api.*;
        public record Job() implements Task<String> {
          public Step<String> run() {
            var all = new TreeSet<Double>((x, y) -> Math.abs(x - y) < 0.6 ? 0 : Double.compare(x, y));
            for (int i = 0; i < 20; i++) all.add((double) i);
            return Step.done(0).then(_ -> Step.done("" + IntStream.range(0, 19).mapToObj(i -> all.floor(i + 0.5)).toList()));
          }
        }
        """;
    var _ = PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }

  @Test
  @ExpectedToFail(
      value = "a cached hash code does not say where it came from",
      withExceptions = AssertionError.class)
  void aCachedIdentityHashOfAMemosObjectIsAskedFor() throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<Integer> {
          static final Map<Integer, Object> NODES = new HashMap<>();
          static Object node(int n) { return NODES.computeIfAbsent(n, _ -> new Object()); }
          static final class Key { final int hash; Key(Object node) { hash = node.hashCode(); } public int hashCode() { return hash; } }
          record Part(int i) implements Task<Integer> {
            public Step<Integer> run() { node(i); return Step.done(new Key(node(0)).hashCode()); }
          }
          public Step<Integer> run() { return Step.all(2, Part::new).then(all -> Step.done(new HashSet<>(all).size())); }
        }
        """;
    var _ = PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }

  @Test
  @ExpectedToFail(value = "a box's class is not followed", withExceptions = AssertionError.class)
  void aMissStoresANumberInAnotherBoxThanItReturns() throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          static final Map<Integer, Object> MEMO = new HashMap<>();
          static Object letter(int n) { Object known = MEMO.get(n); if (known != null) return known; char c = (char) ('a' + n); MEMO.put(n, (int) c); return c; }
          record Part(int i) implements Task<String> { public Step<String> run() { return Step.done("" + letter(0)); } }
          public Step<String> run() { return Step.all(2, Part::new).then(all -> Step.done("" + all)); }
        }
        """;
    var _ = PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }

  @Test
  @ExpectedToFail(
      value = "the JDK's throws are not followed",
      withExceptions = AssertionError.class)
  void onlyAHitHasTheJdkCheckItsValue() throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          static final int[] MEMO = new int[20];
          static int times(int n) { if (MEMO[n] != 0) { Objects.checkIndex(MEMO[n], 50); return MEMO[n]; } return MEMO[n] = n * 7; }
          record Part(int i) implements Task<Integer> {
            public Step<Integer> run() { try { return Step.done(times(9)); } catch (RuntimeException e) { return Step.done(-1); } }
          }
          public Step<String> run() { return Step.all(2, Part::new).then(all -> Step.done("" + all)); }
        }
        """;
    var _ = PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }

  @Test
  @ExpectedToFail(
      value = "two like calls count as one value",
      withExceptions = AssertionError.class)
  void aKeyHasOnlyOneOfTwoDrawsFromTheJobsOwnGenerator() throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          static final long[] MEMO = new long[20];
          static final class Draws { int next = 2; final int step; Draws(int step) { this.step = step; } int draw() { next += step; return next - step; } }
          static long pair(int step) { var draws = new Draws(step); int a = draws.draw(), b = draws.draw(); if (MEMO[a] == 0) MEMO[a] = a * 100 + b; return MEMO[a]; }
          record Part(int i) implements Task<Long> { public Step<Long> run() { return Step.done(pair(i)); } }
          public Step<String> run() { return Step.all(2, Part::new).then(all -> Step.done("" + all)); }
        }
        """;
    var _ = PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }
}
