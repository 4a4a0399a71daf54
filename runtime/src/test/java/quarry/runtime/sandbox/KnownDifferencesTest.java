package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Programs that still have another value than in plain Java, or fail although they are right. */
class KnownDifferencesTest {
  @TempDir Path folder;

  @Test
  @ExpectedToFail(
      value = "a set's order is no part of a key",
      withExceptions = AssertionError.class)
  void aMemoSeesTheOrderOfTheSetThatIsItsKey() throws IOException {
    Optional<String> _ =
        complaintAbout(
            """
            static final Map<Set<Integer>, Integer> FIRST = new HashMap<>();
            static Object f(int i) {
              Set<Integer> set = new HashSet<>();
              set.add(i % 2 * 16);
              set.add(16 - i % 2 * 16);
              return FIRST.computeIfAbsent(set, key -> key.iterator().next());
            }
            """);
  }

  @Test
  @ExpectedToFail(value = "it is taken for backtracking", withExceptions = AssertionError.class)
  void scratchSpaceThatEndsWithAFixedStoreRuns() throws IOException {
    assertThat(
            complaintAbout(
                """
                static final boolean[] PRIME = new boolean[50];
                static Object f(int n) {
                  for (int i = 0; i < 50; i++) PRIME[i] = true;
                  for (int i = 2; i < n + 3; i++) if (PRIME[i]) for (int j = 2 * i; j < 50; j += i) PRIME[j] = false;
                  PRIME[0] = false;
                  PRIME[1] = false;
                  int count = 0;
                  for (boolean prime : PRIME) if (prime) count++;
                  return count;
                }
                """))
        .isEmpty();
  }

  @Test
  @ExpectedToFail(value = "any getClass could see the view", withExceptions = AssertionError.class)
  void aViewTravelsInAJobThatAsksOtherObjectsTheirClass() throws IOException {
    assertThat(
            complaintAbout(
                """
                record Kinds(List<Object> all) implements Task<Integer> {
                  public Step<Integer> run() { return Step.done((int) all.stream().map(Object::getClass).distinct().count()); }
                }
                static Object f(int i) { return i; }
                """,
                "Step.forward(new Kinds(new ArrayList<Object>(List.of(1, \"a\", 2)).subList(0, 2)))"))
        .isEmpty();
  }

  private Optional<String> complaintAbout(String members) throws IOException {
    return complaintAbout(members, "Step.all(5, Part::new)");
  }

  private Optional<String> complaintAbout(String members, String step) throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          %s
          record Part(int i) implements Task<String> { public Step<String> run() { return Step.done("" + f(i)); } }
          public Step<String> run() { return %s.then(value -> Step.done("" + value)); }
        }
        """
            .formatted(members, step);
    return PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }
}
