package quarry.core.client;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.core.Script.task;
import static quarry.core.Script.value;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Rope;
import quarry.model.TopJoins;
import quarry.model.Values;
import quarry.wire.Fact;
import quarry.wire.Glance;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** A gateway, a home or a holder may show the reader anything. */
class TopJoinWalkTest {
  private static final Task ROOT = Task.getDefaultInstance();
  private static final Task LEFT = task("left", 1);
  private static final Task RIGHT = task("right", 1);
  private static final Task THIRD = task("third", 2);
  private static final Task FOURTH = task("fourth", 2);

  private final Script script = new Script();
  private final List<Hash> asked = new ArrayList<>();
  private Job job = script.job;

  @Test
  void certifiedPartsGetTheirIndexesAndOnlyLentRangesAreAskedFor() {
    ByteString list = Values.list(Stream.of("a", "b").map(ByteString::copyFromUtf8).toList());
    Fact left =
        outcome(
            LEFT,
            Outcome.newBuilder().setValue(TopJoins.marked(Rope.of(list)).wire()).build(),
            1,
            2);
    assertThat(read(root(1, 2), left, right(1, 2), fourth(1, 2)))
        .containsExactly("0+2 ab", "3+1 d");
    assertThat(asked).containsExactly(job.rootId(), job.taskId(RIGHT));
  }

  @Test
  void aValueOrAGraphThatOneMemberSignedCountsForNothing() {
    assertThat(read(root(1, 2), right(1, 2), fourth(1, 1))).isEmpty();
    assertThat(read(root(1, 2), right(1), fourth(1, 2))).isEmpty();
    assertThat(read(root(1), right(1, 2), fourth(1, 2))).isEmpty();
  }

  @Test
  void forgeriesNeitherChangeNorMoveNorHideAPart() {
    Fact changed = fourth(1, 2).toBuilder().setOutcome(value("lie")).build();
    Fact moved = fourth(1, 2).toBuilder().setTaskId(job.taskId(THIRD).bytes()).build();
    Fact swapped = graph(RIGHT, Vertex.Kind.ALL, FOURTH, THIRD, 1);
    assertThat(read(changed, moved, swapped, root(1, 2), right(1, 2), fourth(1, 2)))
        .containsExactly("3+1 d");
  }

  @Test
  void evenWithNoCollusionAllowedForAGatewayCannotMakeUpAPart() {
    job = script.job(0, 0, 0);
    assertThat(read(root(1, 2), right(1, 2), fourth(1))).isEmpty();
    assertThat(read(root(1, 2), right(1, 2), fourth(1, 2))).containsExactly("3+1 d");
  }

  private List<String> read(Fact... facts) {
    Glance.Seen seen =
        Glance.Seen.newBuilder().addAllFacts(List.of(facts)).addLent(job.taskId(RIGHT).a()).build();
    List<Answer<FinishedParts>> answers = new ArrayList<>();
    new TopJoinWalk(
            job,
            List.of(script.who(1), script.who(2)),
            0,
            4,
            script.env.trust().signatures(),
            (task, done) -> {
              asked.add(task);
              done.accept(new Answer.Got<>(seen));
            },
            answers::add)
        .begin(null);
    assertThat(answers).hasSize(1);
    return ((Answer.Got<FinishedParts>) answers.getFirst())
        .value().between(0, 4).stream()
            .map(it -> it.getFirst() + "+" + it.getCount() + " " + it.getValues().toStringUtf8())
            .toList();
  }

  private Fact root(int... voters) {
    return graph(ROOT, Vertex.Kind.CONCAT, LEFT, RIGHT, voters);
  }

  private Fact right(int... voters) {
    return graph(RIGHT, Vertex.Kind.ALL, THIRD, FOURTH, voters);
  }

  private Fact fourth(int... voters) {
    return outcome(FOURTH, value("d"), voters);
  }

  private Fact graph(Task task, Vertex.Kind gate, Task first, Task second, int... voters) {
    Graph.Builder graph = Graph.newBuilder();
    graph.addVerticesBuilder().setKind(Vertex.Kind.SPAWN).setTask(first);
    graph.addVerticesBuilder().setKind(Vertex.Kind.SPAWN).setTask(second);
    int each = gate == Vertex.Kind.ALL ? 1 : 2;
    graph
        .addVerticesBuilder()
        .setKind(gate)
        .addAllInputs(List.of(0, 1))
        .addAllTopParts(List.of(each, each));
    return signed(task, Fact.newBuilder().setGraph(graph), voters);
  }

  private Fact outcome(Task task, Outcome outcome, int... voters) {
    return signed(task, Fact.newBuilder().setOutcome(outcome), voters);
  }

  private Fact signed(Task task, Fact.Builder fact, int... voters) {
    Fact plain = fact.setTaskId(job.taskId(task).bytes()).build();
    for (int voter : voters) {
      fact.addVotes(script.vote(plain, job.id(), voter));
    }
    return fact.build();
  }
}
