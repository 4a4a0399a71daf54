package quarry.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.Script;
import quarry.core.facts.Certified;
import quarry.core.facts.Evidence;
import quarry.core.facts.OwnEvidence;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Timings;
import quarry.model.Values;
import quarry.wire.Fact;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** A graph whose steps, hints and certificates come by script. */
class TaskGraphTest {
  private static final Task TOP = Script.task("top", 0);
  private static final Task LEFT = Script.task("left", 1);
  private static final Task RIGHT = Script.task("right", 1);
  private static final Task SHARED = Script.task("shared", 2);
  private static final Outcome X = Script.value("x");
  private static final Outcome Y = Script.value("y");

  private final Script script = new Script();
  private final List<Task> placed = new ArrayList<>();
  private final List<PeerId> overturned = new ArrayList<>();
  private final TaskGraph graph = new TaskGraph(script.job, script.env.clock(), _ -> true);
  private final Node top = start();

  @Test
  void aHintGoesUpAtOnceButNothingOnItCanBeSigned() {
    spawn(TOP, Vertex.Kind.ALL, LEFT, RIGHT);
    step(LEFT, StepReport.newBuilder().setOutcome(X));
    graph.hint(node(RIGHT), Evidence.Hinted.of(X, script.id(1)));
    assertThat(top.outcome()).isEqualTo(list(X, X));
    assertThat(top.evidence()).isInstanceOf(Evidence.Hinted.class);
    assertThat(top.sound().fact().hasGraph()).isTrue();

    graph.accept(node(RIGHT), script.certified(RIGHT, Fact.newBuilder().setOutcome(Y)));
    assertThat(overturned).containsExactly(script.id(1));
    OwnEvidence own = (OwnEvidence) top.evidence();
    assertThat(own.fact().getOutcome()).isEqualTo(list(X, Y));
    assertThat(own.item().getStepsCount()).as("the small step is folded in").isEqualTo(2);
    assertThat(own.item().getFactsCount()).isOne();
    assertThat(node(LEFT)).isNull();
  }

  @Test
  void aStepThatWasKeptForItsCheckGoesOnIfItsParentComesBack() {
    Node kept = graph.hold(LEFT, true, () -> {}).node();
    spawn(LEFT, Vertex.Kind.ALL, SHARED);
    graph.handOnChildren(kept);
    assertThat(node(SHARED)).isNull();

    spawn(TOP, Vertex.Kind.ALL, LEFT);
    assertThat(node(SHARED)).isNotNull();
    step(SHARED, StepReport.newBuilder().setOutcome(X));
    assertThat(top.outcome()).isEqualTo(list(list(X)));
  }

  @Test
  void aQuickJoinOfLargeValuesIsWorthItsOwnCertificate() {
    Payload large = Payload.newBuilder().setHash(node(TOP).id().bytes()).setSize(4 << 20).build();
    spawn(TOP, Vertex.Kind.ALL, LEFT);
    Outcome value = X.toBuilder().addPayloads(large).build();
    graph.accept(node(LEFT), script.certified(LEFT, Fact.newBuilder().setOutcome(value)));
    assertThat(((OwnEvidence) top.evidence()).weight()).isGreaterThan(Timings.CRUMB_MICROS);
  }

  @Test
  void theTasksOfAHugeGraphArePlacedAFewAtATime() {
    Task[] children = new Task[20_000];
    Arrays.setAll(children, i -> Script.task("child " + i, 1));
    spawn(TOP, Vertex.Kind.ALL, children);
    assertThat(placed).hasSizeLessThan(100);

    while (top.outcome() == null) {
      graph.widen(100, true);
      assertThat(placed).hasSizeBetween(1, 200);
      List<Task> lot = List.copyOf(placed);
      placed.clear();
      lot.forEach(task -> step(task, StepReport.newBuilder().setOutcome(X)));
    }
    Outcome[] values = new Outcome[children.length];
    Arrays.fill(values, X);
    assertThat(top.outcome()).isEqualTo(list(values));
  }

  @Test
  void aCertifiedGraphOfSixteenMiBIsFoldedWithItsTasks() {
    Task large = Script.task("x".repeat(16 << 20), 1);
    Graph.Builder spawned = Graph.newBuilder();
    spawned.addVerticesBuilder().setKind(Vertex.Kind.SPAWN).setTask(large);
    spawned.addVerticesBuilder().setKind(Vertex.Kind.ALL).addInputs(0);
    graph.accept(top, script.certified(TOP, Fact.newBuilder().setGraph(spawned)));
    graph.accept(node(large), script.certified(large, Fact.newBuilder().setOutcome(X)));
    assertThat(top.sound().fact().getOutcome()).isEqualTo(list(X));
  }

  @Test
  void aFalseHintThatEndedASearchBringsItsSiblingsBack() {
    spawn(TOP, Vertex.Kind.ANY, LEFT, RIGHT);
    graph.hint(
        node(LEFT),
        Evidence.Hinted.of(Outcome.newBuilder().setValue(Values.TRUE).build(), script.id(1)));
    assertThat(node(RIGHT)).isNull();
    assertThat(node(LEFT).isWanted()).isTrue();

    Outcome no = Outcome.newBuilder().setValue(Values.FALSE).build();
    graph.accept(node(LEFT), script.certified(LEFT, Fact.newBuilder().setOutcome(no)));
    assertThat(top.outcome()).isNull();
    assertThat(placed).containsExactly(LEFT, RIGHT, RIGHT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHintThatWouldFailAJoinDropsNoneOfItsTasks(boolean isRightDone) {
    spawnRanges();
    if (isRightDone) {
      certify(RIGHT, list(Y));
    }
    graph.hint(node(LEFT), Evidence.Hinted.of(X, script.id(1)));
    assertThat(top.outcome()).isNull();
    assertThat(top.firstUnfinished()).isSameAs(node(LEFT));

    certify(LEFT, list(X));
    if (!isRightDone) {
      certify(RIGHT, list(Y));
    }
    assertThat(placed).containsExactly(LEFT, RIGHT);
    assertThat(top.sound().fact().getOutcome().getValue()).isEqualTo(list(X, Y).getValue());
  }

  @Test
  void norDoesOneThatFailsAJoinFurtherDown() {
    spawn(TOP, Vertex.Kind.ALL, LEFT, RIGHT);
    spawn(LEFT, Vertex.Kind.CONCAT, SHARED);
    graph.hint(node(SHARED), Evidence.Hinted.of(X, script.id(1)));
    assertThat(top.firstUnfinished()).isSameAs(node(SHARED));

    certify(SHARED, list(X));
    assertThat(placed).containsExactly(LEFT, RIGHT, SHARED);
  }

  @Test
  void itsCertificateDoes() {
    spawnRanges();
    graph.hint(node(LEFT), Evidence.Hinted.of(X, script.id(1)));
    certify(LEFT, X);
    assertThat(node(RIGHT)).isNull();
    assertThat(top.sound().fact().getOutcome().hasFailure()).isTrue();
  }

  @Test
  void aTaskWithTwoParentsRunsOnceAndNeedsItsOwnCertificate() {
    spawn(TOP, Vertex.Kind.ALL, LEFT, RIGHT);
    spawn(LEFT, Vertex.Kind.ALL, SHARED);
    spawn(RIGHT, Vertex.Kind.ALL, SHARED);
    step(SHARED, StepReport.newBuilder().setOutcome(X));
    assertThat(placed).containsExactly(LEFT, RIGHT, SHARED);
    assertThat(top.outcome()).isEqualTo(list(list(X), list(X)));
    assertThat(top.evidence()).isInstanceOf(Evidence.Hinted.class);

    graph.accept(node(SHARED), script.certified(SHARED, Fact.newBuilder().setOutcome(X)));
    assertThat(top.evidence()).isInstanceOf(OwnEvidence.class);
    assertThat(node(SHARED)).isNull();
  }

  @Test
  void aSharedTaskOutlivesTheFirstOfItsParents() {
    spawn(TOP, Vertex.Kind.ALL, LEFT, RIGHT);
    spawn(LEFT, Vertex.Kind.ALL, SHARED);
    spawn(RIGHT, Vertex.Kind.ALL, SHARED);
    graph.accept(node(LEFT), script.certified(LEFT, Fact.newBuilder().setOutcome(list(X))));
    step(SHARED, StepReport.newBuilder().setOutcome(X));
    assertThat(((OwnEvidence) top.evidence()).fact().getOutcome())
        .isEqualTo(list(list(X), list(X)));
  }

  @Test
  void aStepThatIsTooLongToCheckWithItsParentIsNotFolded() {
    spawn(TOP, Vertex.Kind.ALL, LEFT);
    step(LEFT, StepReport.newBuilder().setOutcome(X).setCpuMicros(2 * Timings.BATCH_MICROS));
    assertThat(top.outcome()).isEqualTo(list(X));
    assertThat(top.evidence()).isInstanceOf(Evidence.Hinted.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"ALL", "ANY"})
  void equalTasksCostInStepWithTheirNumber(Vertex.Kind gate) {
    Task[] children = new Task[2000];
    Arrays.setAll(children, i -> i % 2 == 0 ? LEFT : RIGHT);
    Outcome no = Outcome.newBuilder().setValue(Values.FALSE).build();
    spawn(TOP, gate, children);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    spawn(TOP, gate, Arrays.copyOf(children, children.length - 1));
    step(LEFT, StepReport.newBuilder().setOutcome(no));
    step(RIGHT, StepReport.newBuilder().setOutcome(no));

    assertThat(top.outcome()).isNotNull();
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16 << 20);
  }

  private Node start() {
    Stub stub = new Stub();
    graph.start(stub, stub);
    Node root = graph.hold(TOP, false, () -> {}).node();
    graph.want(root);
    return root;
  }

  private Node node(Task task) {
    return graph.find(script.job.taskId(task));
  }

  private void spawn(Task parent, Vertex.Kind gate, Task... children) {
    Graph.Builder spawned = Graph.newBuilder();
    Vertex.Builder last = Vertex.newBuilder().setKind(gate);
    for (Task child : children) {
      last.addInputs(spawned.getVerticesCount());
      spawned.addVerticesBuilder().setKind(Vertex.Kind.SPAWN).setTask(child);
    }
    step(parent, StepReport.newBuilder().setGraph(spawned.addVertices(last)));
  }

  /** A wide join, whose left range is one level further down. */
  private void spawnRanges() {
    Graph.Builder spawned = Graph.newBuilder();
    spawned.addVerticesBuilder().setKind(Vertex.Kind.SPAWN).setTask(LEFT);
    spawned.addVerticesBuilder().setKind(Vertex.Kind.CONCAT).addInputs(0);
    spawned.addVerticesBuilder().setKind(Vertex.Kind.SPAWN).setTask(RIGHT);
    spawned.addVerticesBuilder().setKind(Vertex.Kind.CONCAT).addInputs(1).addInputs(2);
    step(TOP, StepReport.newBuilder().setGraph(spawned));
  }

  private void certify(Task task, Outcome outcome) {
    graph.accept(node(task), script.certified(task, Fact.newBuilder().setOutcome(outcome)));
  }

  private void step(Task task, StepReport.Builder report) {
    graph.accept(
        node(task), OwnEvidence.ofStep(script.job, script.job.taskId(task), task, report.build()));
  }

  private static Outcome list(Outcome... elements) {
    return Outcome.newBuilder()
        .setValue(Values.list(Arrays.stream(elements).map(Outcome::getValue).toList()))
        .build();
  }

  private final class Stub implements Placer, Prover {
    @Override
    public void place(Node node) {
      placed.add(node.task());
    }

    @Override
    public void overturned(PeerId hinter) {
      overturned.add(hinter);
    }

    @Override
    public boolean isAsked(Node node) {
      return false;
    }

    @Override
    public void review(Node node) {}

    @Override
    public void wanted(Node node) {}

    @Override
    public void withdraw(Node node, boolean handedOn) {}

    @Override
    public void withdraw(Node node) {}

    @Override
    public void certified(Node node, Certified outcome) {}

    @Override
    public void prove(Node node) {}
  }
}
