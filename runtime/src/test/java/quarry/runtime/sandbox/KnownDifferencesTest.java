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
      value = "equal lists are taken to act alike",
      withExceptions = AssertionError.class)
  void aMemoTellsEqualKeysApartByTheirClasses(@TempDir Path folder) throws IOException {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          static final Map<List<Integer>, String> ANSWERS = new HashMap<>();
          static String ask(List<Integer> key) {
            try { return "" + key.contains(null); } catch (NullPointerException e) { return "thrown"; }
          }
          static String remembered(List<Integer> list) { return ANSWERS.computeIfAbsent(list, key -> ask(key)); }
          record Part(int i) implements Task<String> {
            public Step<String> run() { return Step.done(remembered(i == 0 ? List.of(1) : Arrays.asList(1))); }
          }
          public Step<String> run() { return Step.all(2, Part::new).then(both -> Step.done("" + both)); }
        }
        """;
    // It throws if the value differs, and gives the message if the job fails at a line.
    Optional<String> _ =
        PlainJava.complaintAbout(Files.writeString(folder.resolve("Job.java"), source), "Job");
  }
}
