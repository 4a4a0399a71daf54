package quarry.core.cores;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Timings;
import quarry.core.kernel.Workers;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** A check is given an earlier run's report only if its own run would have made the same. */
class LongStepsTest {
  private static final long FUEL = 1L << 40;
  private static final StepOrder HOSTED =
      StepOrder.newBuilder().setTask(Script.task("a", 0)).build();
  private static final StepOrder CHECK = HOSTED.toBuilder().setMaxFuel(FUEL).build();
  private static final StepReport REPORT =
      StepReport.newBuilder().setOutcome(Script.value("v")).setFuel(FUEL).build();

  private final Script script = new Script();
  private final List<String> log = new ArrayList<>();
  private final List<Consumer<StepReport>> started = new ArrayList<>();
  private final List<StepReport> heard = new ArrayList<>();
  private final Workers workers = new LongSteps(new Scripted(), script.env.clock());

  @Test
  void aCheckTakesUpACancelledRun() {
    runLong().cancel();
    workers.run(script.job, CHECK, heard::add);
    started.getFirst().accept(REPORT);
    assertThat(log).containsExactly("run", "pause", "go on");
    assertThat(heard).containsExactly(REPORT);
  }

  @Test
  void soDoesAHostWhoseLoanComesBack() {
    runLong().cancel();
    script.pass(10_000);
    workers.run(script.job, HOSTED, heard::add);
    script.pass(60_000);
    assertThat(log).containsExactly("run", "pause", "go on");
  }

  @Test
  void aRunThatNobodyTakesUpEndsAndAShortOneDoesAtOnce() {
    runLong().cancel();
    script.pass(30_000);
    workers.run(script.job, HOSTED, heard::add).cancel();
    assertThat(log).containsExactly("run", "pause", "cancel", "run", "cancel");
  }

  @Test
  void aCheckThatTheRunTurnsOutNotToAnswerGetsItsOwn() {
    runLong().cancel();
    workers.run(script.job, CHECK, heard::add);
    started.getFirst().accept(REPORT.toBuilder().setCut(ByteString.copyFromUtf8("x")).build());
    assertThat(heard).isEmpty();
    started.get(1).accept(REPORT);
    assertThat(heard).containsExactly(REPORT);
  }

  @Test
  void anEndedRunAnswersOnlyTheSameCheckInTheSameJob() {
    runLong();
    started.getFirst().accept(REPORT);
    ByteString other = ByteString.copyFromUtf8("x");
    List.of(
            CHECK.toBuilder().setCut(other),
            CHECK.toBuilder().setAdvice(other),
            CHECK.toBuilder().setMaxFuel(FUEL - 1),
            CHECK.toBuilder().setTask(Script.task("b", 0)),
            HOSTED.toBuilder())
        .forEach(order -> workers.run(script.job, order.build(), heard::add));
    workers.run(script.job(1, 1, 0), CHECK, heard::add);
    workers.run(script.job, CHECK, heard::add);
    script.pass(1);
    assertThat(started).hasSize(7);
    assertThat(heard).containsExactly(REPORT);
  }

  private Workers.Step runLong() {
    Workers.Step step = workers.run(script.job, HOSTED, _ -> {});
    script.pass(Timings.VERY_LONG_STEP_MS + 1000);
    return step;
  }

  private final class Scripted extends ForwardingWorkers {
    Scripted() {
      super(script.env.workers());
    }

    @Override
    public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
      log.add("run");
      started.add(done);
      return new Step() {
        @Override
        public void setPaused(boolean paused) {
          log.add(paused ? "pause" : "go on");
        }

        @Override
        public void hurry() {}

        @Override
        public void cancel() {
          log.add("cancel");
        }
      };
    }
  }
}
