package quarry.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.Script;
import quarry.core.facts.Certified;
import quarry.core.facts.CopyRoom;
import quarry.core.facts.Derivation;
import quarry.core.facts.OwnEvidence;
import quarry.core.facts.RemainingGraph;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.model.Attempts;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.wire.Fact;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.StepReport;
import quarry.wire.Submission;
import quarry.wire.Task;
import quarry.wire.Vertex;

/** Each of many users waits for its own list of the same rows, whose values travel in place. */
class ManyWaitersTest {
  private static final Task TOP = Script.task("top", 0);
  private static final Outcome ROW = Script.value("r".repeat(4000));
  private static final Outcome SUM = Script.value("s");
  private static final int ROWS = 32;

  private final Script script = new Script();
  private final List<Task> placed = new ArrayList<>();
  private long roomBytes = Long.MAX_VALUE;
  private boolean isHeapFull;
  private int rowCount = ROWS;
  private int finished;
  private Job job;
  private TaskGraph graph;
  private Node top;

  @Test
  void listsShareTheirRowsThoughTheyNameAPayload() {
    start("java-25.5", 1, 4000);
    Piece payload = new Piece(Piece.Role.STORED, 1, () -> ByteString.copyFromUtf8("p"), null);
    ByteString row = new Rope.Builder().add(ROW.getValue()).add(payload).build().wire();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    finish(placed.removeFirst(), Outcome.newBuilder().setValue(row).build());
    finishPlaced(ROW);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(128 << 20);
    assertThat(placed).as("their inputs are hashed a few at a time").hasSizeBetween(1, 200);
  }

  @Test
  void listsWaitForMemoryAndNothingRunsTwice() {
    start("java-25.5", 1, 3000);
    roomBytes = 3 * graph.heapBytes();
    int tasks = finishPlaced(ROW);
    assertThat(graph.heapBytes()).isLessThan(roomBytes);
    tasks += finishAll();
    assertThat(top.lacksMemory()).isTrue();

    roomBytes = Long.MAX_VALUE;
    graph.resumeJoins();
    assertThat(tasks + finishAll()).isEqualTo(ROWS + 3000);
    assertThat(top.outcome()).isNotNull();
    graph.release(top.root(), false);
    assertThat(graph.heapBytes()).isZero();
  }

  @Test
  void aShortcutHoldsEachRowOnce() {
    start("java-25.5", 1, 4000);
    assertThat(RemainingGraph.bytesOf(firstShortcut().fact().getGraph())).isLessThan(1 << 20);
  }

  @Test
  void aPeerGoesOnFromItsOwnShortcutWithNoCollusion() {
    start("java-25.5", 0, 1100);
    OwnEvidence claim = firstShortcut();
    roomBytes = 0;
    graph.acceptProof(top, claim, script.certified(TOP, claim.fact().toBuilder()));
    assertThat(placed.contains(TOP)).isFalse();
    assertThat(top.lacksMemory()).isTrue();
    roomBytes = Long.MAX_VALUE;
    graph.resumeJoins();
    assertThat(finishAll()).isLessThan(1100);
    assertThat(top.outcome()).isNotNull();
  }

  @Test
  void aDerivationMakesOnlySoManyLists() {
    Graph.Builder lists = Graph.newBuilder();
    lists.addVerticesBuilder().setOutcome(Script.value("r".repeat(250)));
    Vertex.Builder all = Vertex.newBuilder().setKind(Vertex.Kind.ALL);
    for (int v = 1; v <= 1000; v++) {
      lists
          .addVerticesBuilder()
          .setKind(Vertex.Kind.ALL)
          .addAllInputs(Collections.nCopies(1000, 0));
      all.addInputs(v);
    }
    Derivation derivation = new Derivation(script.job, TOP, List.of(), List.of());
    derivation.know(script.certified(TOP, Fact.newBuilder().setGraph(lists.addVertices(all))));
    AtomicLong listBytes = new AtomicLong();
    derivation.limitCopies(CopyRoom.ofChecker(0), bytes -> listBytes.addAndGet(bytes) <= 144 << 20);
    derivation.advance();
    assertThat(derivation.result().getOutcome().getFailure().getKind())
        .isEqualTo(Attempts.NO_MEMORY);
  }

  @Test
  void aGraphWithMoreListsThanOneCheckMakesEndsInSeveral() {
    start("java-25.5", 1, 600, 1000);
    roomBytes = 256 << 20;
    finishPlaced(Script.value("r".repeat(240)));
    assertThat(foldedOutcome()).isEqualTo(top.outcome()).matches(Outcome::hasValue);
    assertThat(finished).isEqualTo(ROWS + 600);
  }

  @Test
  void aListThatNoTaskCanBeGivenFailsItsGraph() {
    start("java-25.5", 1, 1, 12_500);
    finishPlaced(ROW);
    assertThat(foldedOutcome().getFailure().getKind()).isEqualTo(Attempts.NO_MEMORY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoMoreWaitingValuesThanACheckHolds(boolean isFirstRowSlow) {
    rowCount = 16_000;
    start("java-25.5", 1, 1, rowCount);
    if (isFirstRowSlow) {
      placed.removeFirst();
    }
    while (graph.widen(4000, true) || !placed.isEmpty()) {
      finishPlaced(ROW);
    }
    assertThat(foldedOutcome().getFailure().getKind()).isEqualTo(Attempts.NO_MEMORY);
  }

  /** As in a tiled graph, all the rows come before the tasks that use them up. */
  @Test
  void valuesThatAreUsedUpInGroupsNeverFillACheck() {
    rowCount = 16_000;
    start("java-25.5", 1, 500, 32);
    while (graph.widen(4000, true) || !placed.isEmpty()) {
      finishPlaced(ROW);
    }
    assertThat(foldedOutcome()).isEqualTo(top.outcome()).matches(Outcome::hasValue);
  }

  @Test
  void evenASmallGraphWaitsWhileTheHeapIsFull() {
    start("java-25.5", 1, 10);
    isHeapFull = true;
    finishPlaced(ROW);
    assertThat(finishAll()).isZero();
    isHeapFull = false;
    assertThat(finishAll()).isEqualTo(10);
  }

  @Test
  void listsAndResultsLeaveTheShareToDeeperGraphs() {
    start("java-25.5", 1, 3000);
    long opened = graph.openBytes();
    finishPlaced(ROW);
    assertThat(graph.openBytes()).isEqualTo(opened);
    assertThat(graph.heapBytes()).isGreaterThan(2 * opened);
  }

  private void start(String runtime, int collusion, int users) {
    start(runtime, collusion, users, ROWS);
  }

  /** The lists go through the rows one after another, again and again. */
  private void start(String runtime, int collusion, int users, int listLength) {
    Submission.Builder submission = script.job.submission().toBuilder();
    submission.getBodyBuilder().setRuntime(runtime).setCollusion(collusion);
    job = new Job(script.job.id(), script.job.owner(), submission.build(), script.job.scope());
    Stub stub = new Stub();
    graph = new TaskGraph(job, script.env.clock(), stub);
    graph.start(stub, stub);
    top = graph.hold(TOP, false, () -> {}).node();
    graph.want(top);

    Graph.Builder spawned = Graph.newBuilder();

    for (int row = 0; row < rowCount; row++) {
      spawned.addVerticesBuilder().setKind(Vertex.Kind.SPAWN).setTask(Script.task("row" + row, 1));
    }
    Vertex.Builder sums = Vertex.newBuilder().setKind(Vertex.Kind.ALL);
    for (int user = 0; user < users; user++) {
      List<Integer> rows =
          IntStream.range(user * listLength, (user + 1) * listLength)
              .mapToObj(i -> i % rowCount)
              .toList();
      int list = spawned.getVerticesCount();
      spawned.addVerticesBuilder().setKind(Vertex.Kind.ALL).addAllInputs(rows);
      Task task = Script.task("user" + user, 1);
      spawned.addVerticesBuilder().setKind(Vertex.Kind.THEN).addInputs(list).setTask(task);
      sums.addInputs(list + 1);
    }
    StepReport report = StepReport.newBuilder().setGraph(spawned.addVertices(sums)).build();
    graph.accept(top, OwnEvidence.ofStep(job, top.id(), TOP, report));
  }

  private OwnEvidence firstShortcut() {
    finishPlaced(ROW);
    Folding.Shortcut shortcut = null;
    while (shortcut == null) {
      assertThat(finishPlaced(SUM)).isPositive();
      graph.widen(100, true);
      shortcut = Folding.compacted(job, top, _ -> false);
    }
    return shortcut.claim();
  }

  /**
   * Certifies each smaller graph that the holder comes to ask for, until it can claim an outcome.
   */
  private Outcome foldedOutcome() {
    // One check takes the facts of about a thousand rows.
    for (int i = 0; i < 5 + rowCount / 1000 && !top.sound().fact().hasOutcome(); i++) {
      finishAll();
      script.pass(10_000);
      graph.resumeJoins();
      Folding.Shortcut next = Folding.compacted(job, top, _ -> false);
      if (next != null) {
        graph.acceptProof(
            top, next.claim(), script.certified(TOP, next.claim().fact().toBuilder()));
      }
    }
    return top.sound().fact().getOutcome();
  }

  private int finishAll() {
    int tasks = 0;
    while (graph.widen(100, true) || !placed.isEmpty()) {
      tasks += finishPlaced(SUM);
    }
    return tasks;
  }

  private int finishPlaced(Outcome outcome) {
    List<Task> lot = List.copyOf(placed);
    placed.clear();
    finished += lot.size();
    lot.forEach(task -> finish(task, outcome));
    return lot.size();
  }

  private void finish(Task task, Outcome outcome) {
    Certified fact = script.certified(task, Fact.newBuilder().setOutcome(outcome));
    graph.accept(graph.find(fact.taskId()), fact);
  }

  private final class Stub implements Placer, Prover, ValueRoom {
    @Override
    public boolean fits(long bytes) {
      return graph.heapBytes() + bytes <= roomBytes;
    }

    @Override
    public boolean fitsSmallGraphs() {
      return !isHeapFull;
    }

    @Override
    public void place(Node node) {
      placed.add(node.task());
    }

    @Override
    public void overturned(PeerId hinter) {}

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
