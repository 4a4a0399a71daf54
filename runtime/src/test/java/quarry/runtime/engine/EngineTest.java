package quarry.runtime.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.runtime.job.TestJobs.SILENT;
import static quarry.runtime.job.TestJobs.answerOf;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.Replay;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.sandbox.support.Meter;
import quarry.wire.Failure;
import quarry.wire.Outcome;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

class EngineTest {
  private static final long TASK_FUEL = 500 * Meter.FUEL_PER_MILLI;
  private static final Limits INLINING = new Limits(Long.MAX_VALUE, TASK_FUEL);
  private static final Limits NO_INLINING = new Limits(1, TASK_FUEL);

  private static JobPackage job(String name, int n) throws Exception {
    return TestJobs.resource("Cases", name, String.valueOf(n));
  }

  private static Outcome run(String name, int n) throws Exception {
    JobPackage job = job(name, n);
    Outcome outcome = SequentialRun.run(job, INLINING, SILENT).outcome();
    assertThat(SequentialRun.run(job, NO_INLINING, SILENT).outcome()).isEqualTo(outcome);
    return outcome;
  }

  private static StepReport step(Program program, Task task, Limits limits) throws Exception {
    return TestJobs.with(program, _ -> TestHost.step(program, task, limits));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          unfilled    | mistake | slot "total" is never filled
          twice       | mistake | slot "total" is filled twice
          cycle       | mistake | slot "total" waits for itself
          capture     | mistake | java.util.Random (captured by the lambda at Cases.java:35) cannot travel between machines: pass on a seed
          captureSlot | mistake | quarry.api.Slot (captured by the lambda at Cases.java:37) cannot travel
          ownList     | mistake | Cases$Digits (in Numeral.digits at Cases.java:91) cannot travel between machines: copy it into
          null        | mistake | a step is null
          noInput     | mistake | no input named "data.csv"
          selfHolding | limit   | holds itself
          hugeJoin    | limit   | the values of one join
          endless     | limit   | split it into smaller tasks
          recursion   | limit   | endless recursion
          """)
  void aMistakeOrALimitIsNamed(String name, String kind, String message) throws Exception {
    Failure failure = run(name, 0).getFailure();
    assertThat(failure.getMessage()).contains(message);
    assertThat(failure.getKind()).isEqualTo(kind);
    assertThat(failure.getPathList()).containsExactly("Cases[name=" + name + ", n=0]");
  }

  @Test
  void aDeepFailureHasItsPathAndReplaysWithItsStackTrace() throws Exception {
    Failure failure = run("forwards", 36).getFailure();
    assertThat(failure.getKind()).isEqualTo("java.lang.IllegalArgumentException");
    assertThat(failure.getMessage()).isEqualTo("bad leaf -1");
    assertThat(failure.getPathList())
        .hasSize(38)
        .startsWith("Cases[name=forwards, n=36]")
        .endsWith("Cases[name=forwards, n=0]", "Leaf[n=-1]");
    JobPackage job = job("forwards", 36);
    Replay replay = Replay.run(job.jar(), job.inputs(), failure.getTask(), SILENT);
    assertThat(replay.thrown().getFirst().message()).isEqualTo("bad leaf -1");
    assertThat(replay.thrown().getFirst().frames())
        .singleElement()
        .asString()
        .contains("Cases.java:");
  }

  @Test
  void aMessageThatTheJvmMadeIsKept() throws Exception {
    Failure failure = run("divide", 0).getFailure();
    assertThat(failure.getKind()).isEqualTo("java.lang.ArithmeticException");
    assertThat(failure.getMessage()).isEqualTo("/ by zero");
  }

  @Test
  void tasksNestDeeplyButNotForEver() throws Exception {
    assertThat(run("forwards", 3000).getFailure().getPathList()).hasSize(200);
    Outcome tooDeep = SequentialRun.run(job("forwards", 200_000), SILENT).outcome();
    assertThat(tooDeep.getFailure().getMessage()).contains("100,000 deep");
  }

  @Test
  void gatesIgnoreWhatTheyDoNotNeed() throws Exception {
    assertThat(answerOf(run("anyPastFailure", 0))).isEqualTo(true);
    assertThat(run("anyFails", 0).getFailure().getMessage()).isEqualTo("bad leaf -1");
    assertThat(answerOf(run("needless", 0))).isEqualTo(true);
    assertThat(answerOf(run("first", 5000))).isEqualTo(699);
    assertThat(answerOf(run("first", 699))).isNull();
    assertThat(answerOf(run("firstOf", 7))).isEqualTo(7);
  }

  @Test
  void aChangeThatASiblingWouldMissFailsTheTask() throws Exception {
    assertThat(run("aliasing", 0).getFailure().getMessage()).contains("another task holds too");
  }

  @ParameterizedTest
  @ValueSource(strings = {"listed", "indexed"})
  void aWideJoinKeepsItsOrderAndItsGraphsNarrow(String form) throws Exception {
    for (int width : new int[] {1, 32, 33, 1025, 10_000}) {
      assertThat(answerOf(run(form, width))).as("%d wide", width).isEqualTo(true);
    }
    JobPackage million = job(form, 1_000_000);
    SequentialRun.Result result = SequentialRun.run(million, SILENT);
    assertThat(answerOf(result.outcome())).isEqualTo(true);
    assertThat(result.tasks()).isEqualTo(1_000_002);
    List<Vertex> top =
        step(TestJobs.load(million), million.root(), NO_INLINING).getGraph().getVerticesList();
    assertThat(top).hasSizeBetween(2, 34).filteredOn(Vertex::hasTask).isNotEmpty();
    assertThat(top).filteredOn(Vertex::hasTask).allMatch(v -> v.getTask().getDepth() == 1);
  }

  @Test
  void printingWorksInTheSequentialRun() throws Exception {
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    SequentialRun.run(job("a task", 0), new PrintStream(printed, true, UTF_8));
    assertThat(printed.toString(UTF_8)).isEqualTo("hello from a task\n");
  }

  @Test
  void garbageForATaskGivesAReportAndTheSameOneAgain() throws Exception {
    JobPackage job = job("indexed", 100);
    Program program = TestJobs.load(job);
    List<Vertex> real = step(program, job.root(), NO_INLINING).getGraph().getVerticesList();
    Random random = new Random(1);
    for (int i = 0; i < 500; i++) {
      byte[] body = real.get(random.nextInt(real.size())).getTask().getBody().toByteArray();
      if (body.length > 0) {
        body[random.nextInt(body.length)] = (byte) random.nextInt(i % 2 == 0 ? 256 : 30);
      }
      Task task = Task.newBuilder().setBody(ByteString.copyFrom(body)).build();
      StepReport report = step(program, task, NO_INLINING);
      assertThat(report.hasOutcome() || report.hasGraph()).isTrue();
      assertThat(step(program, task, NO_INLINING)).isEqualTo(report);
    }
  }
}
