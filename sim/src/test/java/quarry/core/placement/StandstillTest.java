package quarry.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.facts.FactStore;
import quarry.core.facts.OwnEvidence;
import quarry.core.graph.Root;
import quarry.core.kernel.Timings;
import quarry.wire.Fact;
import quarry.wire.LoanMessage;
import quarry.wire.Task;

/** A holder has lent all its four tasks. No deadline is kept here, so only the backstop acts. */
class StandstillTest extends Stage {
  private static final Task TOP = Script.task("top", 0);
  private static final List<Task> PARTS =
      IntStream.range(0, 4).mapToObj(i -> Script.task("part " + i, 1)).toList();

  private Root root;
  private StallWatchdog standstill;

  @BeforeEach
  void lendAll() {
    graph.start(placement, this);
    root = graph.hold(TOP, false, () -> {});
    standstill = new StallWatchdog(placement, root);
    graph.accept(
        root.node(), OwnEvidence.ofStep(script.job, root.node().id(), TOP, spawning(PARTS)));
    PARTS.forEach(_ -> placement.offering().lend(script.who(1), false));
  }

  @Test
  void itTakesTwoTasksBackAndThenWaitsTwiceAsLong() {
    tick(Timings.STANDSTILL_TICKS - 1);
    assertThat(keptHere()).isZero();
    tick(1);
    assertThat(keptHere()).isEqualTo(2);
    assertThat(placement.offering().lend(script.who(1), true)).isFalse();

    tick(2 * Timings.STANDSTILL_TICKS - 1);
    assertThat(keptHere()).isEqualTo(2);
    tick(1);
    assertThat(keptHere()).isEqualTo(4);
  }

  @Test
  void aCertificateStartsTheWaitAgain() {
    tick(Timings.STANDSTILL_TICKS - 1);
    Task done = PARTS.getFirst();
    graph.accept(
        graph.find(script.job.taskId(done)),
        script.certified(done, Fact.newBuilder().setOutcome(Script.value("x"))));
    tick(Timings.STANDSTILL_TICKS);
    assertThat(keptHere()).isZero();
  }

  @Test
  void itForgetsWhomOthersSuspectAndThenWhatLedgersSay() {
    var name = LoanMessage.Suspect.newBuilder().setOwner(script.standing.ownerOf(script.id(2)));
    jobContext.suspects().hear(List.of(name.setBarred(true).setLeftS(100).build()));
    assertThat(jobContext.suspects().bars(script.id(2))).isTrue();
    tick(Timings.STANDSTILL_TICKS);
    assertThat(jobContext.suspects().bars(script.id(2))).isFalse();

    long task = script.job.id().a();
    jobContext.store().addTrouble(task, new FactStore.Trouble("no memory", 0, 0));
    tick(2 * Timings.STANDSTILL_TICKS);
    assertThat(jobContext.store().peek(script.job.id()).trouble()).isNull();
  }

  private void tick(int times) {
    IntStream.range(0, times).forEach(_ -> standstill.tick(root.nodes(), 1));
  }

  private long keptHere() {
    return root.nodes().stream()
        .map(placement::placeOf)
        .filter(place -> place != null && place.staysHere && place.loans.isEmpty())
        .count();
  }
}
