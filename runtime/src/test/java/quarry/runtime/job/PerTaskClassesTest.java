package quarry.runtime.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PerTaskClassesTest {
  private static final String LIBRARY =
      """
      package lib;
      public class Ids {
        static int last;
        public static int next() { return ++last + Inner.next(); }
        static class Inner { static int last = 10; static int next() { return ++last; } }
      }
      """;
  private static final String MAIN =
      """
      import quarry.api.*;
      public record Main() implements Task<String> {
        public Step<String> run() { return Step.done(lib.Ids.next()).then(one -> Step.done(one + " " + lib.Ids.next())); }
      }
      """;

  @TempDir Path job;
  @TempDir Path cache;

  @BeforeEach
  void write() throws IOException {
    Files.writeString(job.resolve("Ids.java"), LIBRARY);
    Files.writeString(job.resolve("Main.java"), MAIN);
  }

  @Test
  void eachMarkedClassStartsAfreshInEachTask() throws Exception {
    assertThat(TestJobs.answerOf(prepare(job, "lib.Ids", "lib.Ids.Inner"))).isEqualTo("12 12");
    assertThat(SequentialRun.run(prepare(job, "lib.Ids"), TestJobs.SILENT).outcome().getFailure())
        .asString()
        .contains("Ids.java:5", "--per-task");
  }

  @Test
  void theNameOfAnEnumStandsForItsOtherStaticFields() throws Exception {
    Files.writeString(
        job.resolve("Ids.java"),
        "package lib; public enum Ids { A; static int last = 4; public static int next() { return ++last; } }");
    assertThat(TestJobs.answerOf(prepare(job, "lib.Ids"))).isEqualTo("5 5");
  }

  @Test
  void theSameClassesGiveTheSameJarHoweverTheyAreWritten() throws Exception {
    assertThat(prepare(job, "lib.Ids$Inner", "lib.Ids", "lib.Ids").jar())
        .isEqualTo(prepare(job, "lib.Ids", "lib.Ids.Inner").jar())
        .isNotEqualTo(prepare(job).jar());
  }

  @Test
  void aJarKeepsTheMarksOfItsManifest() throws Exception {
    Path jar = Files.write(cache.resolve("job.jar"), prepare(job, "lib.Ids").jar());
    assertThat(TestJobs.answerOf(prepare(jar, "lib.Ids.Inner"))).isEqualTo("12 12");
  }

  @Test
  void mendedCodeKeepsTheMarksOfTheClassesThatItStillHas() throws Exception {
    byte[] failed = prepare(job, "lib.Ids", "lib.Ids.Inner").jar();
    Files.writeString(job.resolve("Ids.java"), LIBRARY.replace("Inner", "Other"));
    assertThat(
            JobJar.read(MendedRun.compile(job, new JobFlags(List.of("Main"), false), failed, cache))
                .perTask())
        .isEqualTo(Set.of("lib.Ids", "Main"));
  }

  @ParameterizedTest
  @CsvSource({
    "Ids, did you mean lib.Ids?",
    "Inner, did you mean lib.Ids.Inner?",
    "lib/Ids, with its package",
    "lib.Ids.last, with its package",
    "'lib.Ids Main', with its package",
    "java.util.HashMap, with its package",
    "'', with its package"
  })
  void aNameThatMatchesNoClassIsRefused(String name, String advice) {
    assertThatThrownBy(() -> prepare(job, name))
        .isInstanceOf(RefusedJob.class)
        .hasMessageContainingAll("cannot mark '" + name + "'", advice);
  }

  private JobPackage prepare(Path code, String... perTask) throws RefusedJob, IOException {
    return JobPackage.prepare(
        code, List.of(), List.of(), new JobFlags(List.of(perTask), false), cache);
  }
}
