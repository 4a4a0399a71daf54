package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.runtime.job.TestJobs;

/** Right programs that release 0.2.0 ran, and that fail at a line. */
class KnownRefusalsTest {
  @TempDir Path folder;

  @Test
  @ExpectedToFail(value = "a tie could show the key's order", withExceptions = AssertionError.class)
  void aMemoPicksAWinnerFromASetInAnyOrder() throws IOException {
    assertRuns(
        """
        static final Map<Set<String>, String> LONGEST = new HashMap<>();
        static Step<?> go() {
          return Step.done(LONGEST.computeIfAbsent(Set.of("zebra", "ant"), all -> Collections.max(all, Comparator.comparing(String::length))));
        }
        """);
  }

  @Test
  @ExpectedToFail(
      value = "the task might still hold the builder",
      withExceptions = AssertionError.class)
  void anInitialiserUsesABuilderThatTheTaskHasFinishedWith() throws IOException {
    assertRuns(
        """
        static final StringBuilder TEXT = new StringBuilder();
        static String dashes(int n) { TEXT.setLength(0); return TEXT.repeat('-', n).toString(); }
        static class Rule { static final String LINE = dashes(3); }
        static Step<?> go() { return Step.done(dashes(1) + Rule.LINE); }
        """);
  }

  @Test
  @ExpectedToFail(
      value = "a check cannot vouch that it is a copy",
      withExceptions = AssertionError.class)
  void aCheckedValueThatEqualsItsInputIsChanged() throws IOException {
    assertRuns(
        """
        record Copy(int[] a) implements CheckedTask<int[], Integer> {
          public Step<Witnessed<int[], Integer>> solve() { return Step.done(new Witnessed<>(a.clone(), 0)); }
          public boolean check(int[] b, Integer none) { return Arrays.equals(a, b); }
        }
        static Step<?> go() {
          int[] a = {1, 2};
          return Step.forward(new Copy(a)).then(b -> Step.done(++b[0] + a[0]));
        }
        """);
  }

  @Test
  @ExpectedToFail(
      value = "another task might go through it, in another order",
      withExceptions = AssertionError.class)
  void aMemosValueHoldsItsKeyInAnyOrder() throws IOException {
    assertRuns(
        """
        record State(Set<Integer> all) {}
        static final Map<Set<Integer>, State> STATES = new HashMap<>();
        static Step<?> go() { return Step.done(STATES.computeIfAbsent(Set.of(2, 1), State::new).all.size()); }
        """);
  }

  @Test
  @ExpectedToFail(
      value = "a throw might change who draws first",
      withExceptions = AssertionError.class)
  void twoInitialisersShareAGeneratorAndOneIsFirstUsedInATry() throws IOException {
    assertRuns(
        """
        static final Random DICE = new Random(1);
        static class X { static final int V = DICE.nextInt(100); }
        static class Y { static final int V = DICE.nextInt(100); }
        static Step<?> go() {
          int first = 0;
          try { first = Integer.parseInt("1") + X.V; } catch (NumberFormatException e) {}
          return Step.done(first + " " + Y.V);
        }
        """);
  }

  @Test
  @ExpectedToFail(value = "the clone might show spare room", withExceptions = AssertionError.class)
  void aLibrarysListIsClearedAndCloned() throws IOException, URISyntaxException {
    addFastutil();
    write(
        """
        static final it.unimi.dsi.fastutil.ints.IntArrayList ALL = new it.unimi.dsi.fastutil.ints.IntArrayList();
        static int last(int n) { ALL.clear(); for (int k = 0; k <= n; k++) ALL.add(k); return ALL.clone().getInt(n); }
        static Step<?> go() { return Step.done(last(40)).then(n -> Step.done(last(n / 2))); }
        """);
    assertThat(PlainJava.complaintAbout(folder, "Job")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "the stream might hold those arrays",
      withExceptions = AssertionError.class)
  void aSearchHoldsAMemosArraysAndCallsDistinct() throws IOException {
    Path job =
        write(
            """
            static final Map<Integer, int[]> NEXT = new HashMap<>();
            static int[] next(int at) { return NEXT.computeIfAbsent(at, k -> new int[] {k + 1, k + 2}); }
            record Node(int at, int steps, int[] next) {}
            record Walk() implements BranchAndBound<Node> {
              public boolean isSolution(Node n) { return n.at >= 6; }
              public double bound(Node n) { return n.steps; }
              public List<Node> branches(Node n) {
                return Arrays.stream(n.next).boxed().distinct().map(at -> new Node(at, n.steps + 1, next(at))).toList();
              }
            }
            static Step<?> go() { return Step.minimum(new Walk(), new Node(0, 0, next(0))).then(best -> Step.done(best.get().cost())); }
            """);
    assertThat(PlainJava.complaintAbout(job, "Job", "3.0")).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "each such task counts twice", withExceptions = AssertionError.class)
  void sharedTasksPassAListDownSixtyThousandLevels() throws IOException {
    Path job =
        write(
            """
            record Down(List<Integer> list, int left) implements SharedTask<List<Integer>> {
              public Step<List<Integer>> run() { return left == 0 ? Step.done(list) : Step.forward(new Down(list, left - 1)); }
            }
            static Step<?> go() { return Step.forward(new Down(List.of(1), 60_000)); }
            """);
    assertThatCode(() -> TestJobs.answerOf(TestJobs.prepare(job))).doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "the lists might hold such objects",
      withExceptions = AssertionError.class)
  void aLibrarysSetOfListsIsClearedBesideAnUnrelatedHashCode()
      throws IOException, URISyntaxException {
    addFastutil();
    write(
        """
        static final class Unrelated { public int hashCode() { return 1; } }
        static final Set<List<Integer>> ALL = new it.unimi.dsi.fastutil.objects.ObjectOpenHashSet<>();
        static int count(int n) { ALL.clear(); for (int k = 0; k < n; k++) ALL.add(List.of(k)); return ALL.size(); }
        static Step<?> go() { return Step.done(count(100)).then(n -> Step.done(count(n) + new Unrelated().hashCode())); }
        """);
    assertThat(PlainJava.complaintAbout(folder, "Job")).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "a value might be below 0 too", withExceptions = AssertionError.class)
  void aMemoTakesAnyNegativeEntryForItsMark() throws IOException {
    assertRuns(
        """
        static final int[] MEMO = new int[20];
        static int fib(int n) {
          if (MEMO[n] > 0) return MEMO[n];
          if (MEMO[n] < 0) throw new IllegalStateException("a cycle");
          MEMO[n] = -1;
          return MEMO[n] = n < 2 ? 1 : fib(n - 1) + fib(n - 2);
        }
        static Step<?> go() { return Step.done(0).then(_ -> Step.done(fib(9))); }
        """);
  }

  @Test
  @ExpectedToFail(
      value = "the two objects might be told apart",
      withExceptions = AssertionError.class)
  void aMemoStoresOneRecordAndReturnsItsLike() throws IOException {
    assertRuns(
        """
        record Size(int n) {}
        static final Map<Integer, Size> MEMO = new HashMap<>();
        static Size size(int n) { if (MEMO.containsKey(n)) return MEMO.get(n); MEMO.put(n, new Size(n)); return new Size(n); }
        static Step<?> go() { return Step.done(0).then(_ -> Step.done(size(9))); }
        """);
  }

  private void addFastutil() throws IOException, URISyntaxException {
    var library = IntArrayList.class.getProtectionDomain().getCodeSource().getLocation().toURI();
    Files.copy(Path.of(library), folder.resolve("fastutil.jar"));
  }

  private void assertRuns(String members) throws IOException {
    assertThat(PlainJava.complaintAbout(write(members), "Job")).isEmpty();
  }

  private Path write(String members) throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          %s
          public Step<String> run() { return go().then(value -> Step.done("" + value)); }
        }
        """
            .formatted(members);
    return Files.writeString(folder.resolve("Job.java"), source);
  }
}
