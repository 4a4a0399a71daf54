package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.wire.Vertex;

/** An {@code any} keeps an order if its tasks change shared data, and not if they change copies. */
class CopyingStylesTest {
  static List<String> copies() throws IOException {
    return part(1).strip().lines().toList();
  }

  static List<String> writes() throws IOException {
    return part(2).strip().lines().toList();
  }

  @ParameterizedTest
  @MethodSource("copies")
  void aChangeToACopyHoldsNoTrueTaskUp(String statements) throws Exception {
    JobPackage job = job(statements);
    var report =
        TestJobs.with(
            TestJobs.load(job),
            it -> TestHost.step(it, job.root(), new Limits(1, Limits.STANDARD.taskFuel())));
    assertThat(report.getGraph().getVerticesList())
        .as(statements)
        .extracting(Vertex::getKind)
        .contains(Vertex.Kind.ANY)
        .doesNotContain(Vertex.Kind.FIRST);
  }

  @ParameterizedTest
  @MethodSource("writes")
  void aChangeToSharedDataIsNotHidden(String statements) throws Exception {
    assertThat(SequentialRun.run(job(statements), TestJobs.SILENT).outcome().toString())
        .as(statements)
        .containsPattern("a task changes|read-only");
  }

  private static JobPackage job(String statements) throws Exception {
    return TestJobs.source(part(0).replace("STATEMENTS", statements));
  }

  private static String part(int index) throws IOException {
    return Files.readString(TestJobs.ROOT.resolve("runtime/src/test/resources/jobs/copies.txt"))
        .split("(?m)^==.*$", -1)[index];
  }
}
