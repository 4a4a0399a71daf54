package quarry.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.Script;
import quarry.core.certification.Batcher;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Node;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** Tiny results wait to be checked with their parent, unless they are too many for one item. */
class CrumbsTest extends Stage {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJoinOfTooManyGetsItsChecks(boolean isSpawnCertifiedHalfway) {
    Batcher batcher = newBatcher();
    graph.start(placement, batcher);
    Task task = Script.task("top", 0);
    List<Task> parts = IntStream.range(0, 420).mapToObj(i -> Script.task("" + i, 1)).toList();
    Node top = graph.hold(task, false, () -> {}).node();
    graph.want(top);
    finish(task, spawning(parts));
    var crumb = StepReport.newBuilder().setOutcome(Script.value("x")).setCpuMicros(700).build();

    parts.subList(0, 210).forEach(part -> finish(part, crumb));
    if (isSpawnCertifiedHalfway) {
      graph.accept(
          top, script.certified(task, Fact.newBuilder().setGraph(spawning(parts).getGraph())));
    }
    parts.subList(210, 420).forEach(part -> finish(part, crumb));

    assertThat(batcher.hasQueued()).isTrue();
  }

  private void finish(Task task, StepReport report) {
    graph.widen(Integer.MAX_VALUE, true);
    Hash id = script.job.taskId(task);
    graph.accept(graph.find(id), OwnEvidence.ofStep(script.job, id, task, report));
  }

  /** It is never flushed, and so needs no checkers. */
  private Batcher newBatcher() {
    return new Batcher(script.env, jobContext.jobQueue(), graph, null, null, null, (_, _) -> {});
  }
}
