package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  private void assertRuns(String members) throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          %s
          public Step<String> run() { return go().then(value -> Step.done("" + value)); }
        }
        """
            .formatted(members);
    assertThat(
            PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job"))
        .isEmpty();
  }
}
