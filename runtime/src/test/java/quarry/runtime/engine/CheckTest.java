package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.runtime.job.TestJobs.answerOf;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import quarry.api.Witnessed;
import quarry.runtime.codec.Style;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.TestJobs;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** A CHECK step's input comes from a peer that may lie. */
class CheckTest {
  private static Program program;
  private static Graph graph;

  @BeforeAll
  static void spawnACheckedTask() throws Exception {
    JobPackage job =
        TestJobs.source(
            """
            public record Job() implements CheckedTask<List<Long>, Integer> {
              public Step<Witnessed<List<Long>, Integer>> solve() {
                return Step.done(new Witnessed<>(List.of(6L, 7L), 1));
              }
              public boolean check(List<Long> value, Integer divisor) {
                boolean right = value.toString().equals("[6, 7]") && 1 / divisor == 1;
                value.clear();
                return right;
              }
            }
            """);
    program = TestJobs.load(job);
    graph = step(job.root()).getGraph();
  }

  private static StepReport step(Task task) throws Exception {
    return TestJobs.with(program, _ -> TestHost.step(program, task, Limits.STANDARD));
  }

  private static StepReport check(ByteString input) throws Exception {
    return step(graph.getVertices(1).getTask().toBuilder().setInput(input).build());
  }

  private static ByteString claim(Object value, Object witness) {
    return program.codec().encode(new Witnessed<>(value, witness), Style.VALUE);
  }

  @Test
  void theSolversValueIsVouchedForAsItWasBeforeTheCheck() throws Exception {
    assertThat(graph.getVerticesList())
        .extracting(Vertex::getKind)
        .containsExactly(Vertex.Kind.SPAWN, Vertex.Kind.CHECK, Vertex.Kind.THEN);
    assertThat(graph.getVertices(2).getProofreads()).isTrue();
    StepReport solved = step(graph.getVertices(0).getTask());
    assertThat(solved.getVouched()).isFalse();
    StepReport checked = check(solved.getOutcome().getValue());
    assertThat(checked.getVouched()).isTrue();
    assertThat(answerOf(checked.getOutcome())).isEqualTo(List.of(6L, 7L));
  }

  @Test
  void aRejectedValuePassesOnWithoutAVoucher() throws Exception {
    StepReport wrong = check(claim(List.of(6L, 8L), 1));
    assertThat(wrong.getVouched()).isFalse();
    assertThat(answerOf(wrong.getOutcome())).isEqualTo(List.of(6L, 8L));
    StepReport throwing = check(claim(List.of(6L, 7L), 0));
    assertThat(throwing.getVouched()).isFalse();
    assertThat(answerOf(throwing.getOutcome())).isEqualTo(List.of(6L, 7L));
  }

  @Test
  void aValueOfTheWrongTypeIsNotVouchedForEvenIfTheCheckWouldAcceptIt() throws Exception {
    assertThat(check(claim(List.of(6, 7), 1)).getVouched()).isFalse();
    assertThat(check(claim(List.of("6, 7"), 1)).getVouched()).isFalse();
    assertThat(check(claim("[6, 7]", 1)).getVouched()).isFalse();
  }

  @Test
  @SuppressWarnings("JdkObsolete")
  void noChangeToTheBytesIsVouchedForButAnotherKindOfList() throws Exception {
    ByteString honest = claim(List.of(6L, 7L), 1);
    Outcome right = check(honest).getOutcome();
    // A solver may give any list, and these are one bit away.
    List<ByteString> alsoHonest =
        List.of(claim(Arrays.asList(6L, 7L), 1), claim(new LinkedList<>(List.of(6L, 7L)), 1));
    assertThat(check(honest.concat(ByteString.copyFrom(new byte[1]))).getVouched()).isFalse();
    for (int i = 0; i < honest.size(); i++) {
      assertThat(check(honest.substring(0, i)).getVouched()).isFalse();
      for (int bit = 0; bit < 8; bit++) {
        byte[] changed = honest.toByteArray();
        changed[i] ^= (byte) (1 << bit);
        StepReport report = check(ByteString.copyFrom(changed));
        assertThat(report.getVouched())
            .isEqualTo(alsoHonest.contains(ByteString.copyFrom(changed)));
        assertThat(!report.getVouched() || report.getOutcome().equals(right)).isTrue();
      }
    }
  }

  @Test
  void anotherSpellingOfTheRightClaimIsNotVouchedFor() throws Exception {
    ByteString contents =
        program.codec().encode(new Witnessed<>(List.of(6L, 7L), 1), Style.CONTENTS);
    StepReport report = check(contents);
    assertThat(answerOf(report.getOutcome())).isEqualTo(List.of(6L, 7L));
    assertThat(report.getVouched()).isFalse();
  }

  @Test
  void aLiarCannotChooseTheKindOfAList() throws Exception {
    StepReport mutable = check(claim(new ArrayList<>(List.of(6L, 7L)), 1));
    assertThat(mutable.getVouched()).isTrue();
    assertThat(mutable.getOutcome()).isEqualTo(check(claim(List.of(6L, 7L), 1)).getOutcome());
  }
}
