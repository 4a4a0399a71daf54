package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.runtime.sandbox.classes.Refusal;

/** Programs that neither have their plain value nor fail, and work that takes no fuel. */
class KnownDifferencesTest {
  @TempDir Path folder;

  @Test
  @ExpectedToFail(
      value = "a failed task's changes are dropped",
      withExceptions = AssertionError.class)
  void anAttemptWritesAndThenThrows() throws IOException {
    assertPlainOrStopped(
        """
        int[] count = {0};
        Task<Integer> task = () -> { count[0]++; throw new IllegalStateException(); };
        return Step.attempt(task).then(_ -> Step.done("" + count[0]));
        """);
  }

  @Test
  @ExpectedToFail(
      value = "a table that arrives hashes its keys again",
      withExceptions = AssertionError.class)
  void aTableTravelsWithAChangedKey() throws IOException {
    assertPlainOrStopped(
        """
        List<Integer> key = new ArrayList<>();
        Set<List<Integer>> set = new HashSet<>(List.of(key));
        key.add(1);
        return Step.done(0).then(_ -> Step.done("" + set.contains(key)));
        """);
  }

  @Test
  @ExpectedToFail(value = "tasks draw from one sequence", withExceptions = AssertionError.class)
  void tasksReturnIdentityHashCodes() throws IOException {
    assertPlainOrStopped(
        """
        return Step.<Integer>all(2, _ -> () -> Step.done(new Object().hashCode()))
            .then(codes -> Step.done("" + new HashSet<>(codes).size()));
        """);
  }

  @Test
  @ExpectedToFail(value = "a lock keeps no count", withExceptions = AssertionError.class)
  void aFreeLockIsUnlocked() throws IOException {
    assertPlainOrStopped(
        "new java.util.concurrent.locks.ReentrantLock().unlock(); return Step.done(\"\");");
  }

  @Test
  @ExpectedToFail(
      value = "the JDK's calls to itself are not metered",
      withExceptions = AssertionError.class)
  void deeplySharedListsPayForTheirComparison() throws Refusal {
    String statements =
        """
        Object a = 1, b = 1;
        for (int i = 0; i < 20; i++) { a = List.of(a, a); b = List.of(b, b); }
        return a.equals(b);
        """;
    assertThat(Jobs.run(Jobs.load(statements, ""), "").fuel()).isGreaterThan(1 << 20);
  }

  private void assertPlainOrStopped(String statements) throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> { public Step<String> run() { %s } }
        """
            .formatted(statements);
    var _ = PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }
}
