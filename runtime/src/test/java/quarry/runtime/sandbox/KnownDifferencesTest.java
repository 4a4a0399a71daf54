package quarry.runtime.sandbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Programs that still have another value than in plain Java. */
class KnownDifferencesTest {
  @Test
  @ExpectedToFail(
      value = "a least double is taken to be the same in any order",
      withExceptions = AssertionError.class)
  void aMemosLoopMeetsBothZerosInTheOrderOfItsKey(@TempDir Path folder) throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          static final Map<Set<Integer>, String> LEAST = new HashMap<>();
          static String least(Set<Integer> key) {
            double best = 1;
            for (int x : key) { double cost = 0.0 * x; if (cost < best) best = cost; }
            return "" + best;
          }
          record Part(int x) implements Task<String> {
            public Step<String> run() {
              return Step.done(LEAST.computeIfAbsent(new LinkedHashSet<>(List.of(x, -x)), key -> least(key)));
            }
          }
          public Step<String> run() { return Step.all(List.of(new Part(1), new Part(-1))).then(both -> Step.done("" + both)); }
        }
        """;
    // It throws if the value differs, and gives the message if the job fails at a line.
    Optional<String> _ =
        PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }
}
