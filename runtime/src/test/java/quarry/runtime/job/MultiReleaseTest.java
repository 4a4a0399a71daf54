package quarry.runtime.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MultiReleaseTest {
  @TempDir Path folder;

  @Test
  void aLibraryRunsItsNewestClasses() throws Exception {
    assertThat(versionWhenTheNewestRuns("")).isEqualTo(17);
  }

  @Test
  void classesThatAddAForbiddenCallGiveWayToOlderOnes() throws Exception {
    assertThat(
            versionWhenTheNewestRuns(
                "java.lang.invoke.MethodHandles.arrayElementVarHandle(int[].class);"))
        .isEqualTo(11);
  }

  private Object versionWhenTheNewestRuns(String statement) throws Exception {
    for (int release : new int[] {11, 17}) {
      Path source =
          Files.writeString(
              folder.resolve("Version.java"),
              "package lib; public class Version { public static int number() { %s return %d; } }"
                  .formatted(release == 17 ? statement : "", release));
      run("javac", "--release", release, "-d", folder.resolve("" + release), source);
    }
    Path job = Files.createDirectory(folder.resolve("job"));
    run(
        "jar",
        "-cf",
        job.resolve("lib.jar"),
        "-C",
        folder.resolve("11"),
        ".",
        "--release",
        17,
        "-C",
        folder.resolve("17"),
        ".");
    Files.writeString(
        job.resolve("Job.java"),
        """
        import quarry.api.*;
        public record Job() implements Task<Integer> {
          public Step<Integer> run() { return Step.done(lib.Version.number()); }
        }
        """);
    return TestJobs.answerOf(TestJobs.prepare(job));
  }

  private static void run(String tool, Object... arguments) {
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, words))
        .isZero();
  }
}
