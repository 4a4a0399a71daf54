package quarry.core.cores;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.Script;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Timings;
import quarry.core.kernel.Workers;
import quarry.core.payloads.Payloads;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** One slot, and steps that end when the test says. */
class SchedulerTest {
  private static final long LARGE_MICROS = 1_000_000_000;

  private final Script script = new Script();
  private final List<String> log = new ArrayList<>();
  private final Map<String, Consumer<StepReport>> running = new HashMap<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final Scheduler scheduler =
      new Scheduler(
          script
              .env
              .withWorkers(new Scripted())
              .withHeap((use, bytes) -> usedBytes.get() + bytes <= use.limitIn(1 << 30)),
          script.peer.payloads(),
          this::fill);
  private final JobQueue large = open(1, LARGE_MICROS);

  /** If set, each step takes the whole heap. */
  private @Nullable Job whoseTurn;

  @Test
  void aSlotThatFreesBesideAnExpressStepIsFilledAtOnceUnlessThatStepIsLong() {
    QueuedStep step = queue(large, "step", QueuedStep.Kind.ORDINARY, Long.MAX_VALUE);
    fill();
    queue(large, "express", QueuedStep.Kind.URGENT, 1);
    queue(large, "second express", QueuedStep.Kind.URGENT, 1);
    fill();
    assertThat(log).as("one in the slot, and one beside it").containsExactly("step", "express");

    scheduler.cancel(step);
    assertThat(scheduler.slots().free()).isOne();
    script.pass(2 * Timings.EXPRESS_MICROS / 1000);
    assertThat(scheduler.slots().free()).isZero();
  }

  /** A task that has started can no longer be stolen. */
  @Test
  void aTaskThatAnExpressStepHasBegunStillNeedsASlot() {
    queue(large, "long", QueuedStep.Kind.ORDINARY, Long.MAX_VALUE);
    fill();
    queue(large, "express", QueuedStep.Kind.URGENT, 1);
    fill();
    end("express");
    QueuedStep begun = queue(large, "begun", QueuedStep.Kind.ORDINARY, Long.MAX_VALUE);
    scheduler.carryOn(begun);
    assertThat(begun.isRunning()).isFalse();

    end("long");
    assertThat(log).containsExactly("long", "express", "begun");
  }

  @Test
  void urgentStepsGoFirstThenChecksThenTheRest() {
    queue(large, "ordinary", QueuedStep.Kind.ORDINARY, Long.MAX_VALUE);
    queue(large, "check", QueuedStep.Kind.CHECK, 100_000);
    queue(large, "urgent", QueuedStep.Kind.URGENT, Long.MAX_VALUE);
    fill();
    end("urgent");
    end("check");
    assertThat(log).containsExactly("urgent", "check", "ordinary");
  }

  @ParameterizedTest
  @ValueSource(strings = {"012", "021", "102", "120", "201", "210"})
  void theChoiceDoesNotDependOnTheOrderOfArrival(String arrival) {
    List<String> names = List.of("urgent", "plain", "another's");
    List<Job> jobs = List.of(script.job(2, 1, 1), script.job(2, 1, 0), script.job(3, 1, 0));
    List<Long> attainedMicros = List.of(8_000_000L, 3_000_000L, 5_000_000L);
    for (int job : arrival.chars().map(Character::getNumericValue).toArray()) {
      JobQueue jobQueue = scheduler.open(jobs.get(job));
      jobQueue.attained(attainedMicros.get(job));
      queue(jobQueue, names.get(job), QueuedStep.Kind.ORDINARY, Long.MAX_VALUE);
    }
    fill();
    assertThat(log).containsExactly("another's");
  }

  @Test
  void aLongStepPausesForASmallJobAndThenGoesOn() {
    queue(large, "long", QueuedStep.Kind.ORDINARY, Long.MAX_VALUE);
    fill();
    script.pass(2 * Timings.LONG_STEP_MS);
    queue(open(2, 0), "small", QueuedStep.Kind.ORDINARY, Long.MAX_VALUE);
    fill();
    end("small");
    assertThat(log).containsExactly("long", "small", "long pauses", "long goes on");
  }

  @Test
  void aThrottledJobStillHasItsChecksRun() {
    scheduler.throttleBy(large::equals);
    queue(large, "ordinary", QueuedStep.Kind.ORDINARY, Long.MAX_VALUE);
    queue(large, "check", QueuedStep.Kind.CHECK, 100_000);
    fill();
    end("check");
    assertThat(log).containsExactly("check");
  }

  @Test
  void aWorkerThatWasStartedForAResearcherIsUsedUntilTheirTurnEnds() {
    whoseTurn = large.job();
    JobQueue other = open(2, 0);
    queue(large, "first", QueuedStep.Kind.ORDINARY, Long.MAX_VALUE);
    fill();
    queue(other, "other", QueuedStep.Kind.CHECK, 100_000);
    fill();
    queue(large, "second", QueuedStep.Kind.ORDINARY, Long.MAX_VALUE);
    queue(large, "third", QueuedStep.Kind.ORDINARY, Long.MAX_VALUE);
    end("first");
    whoseTurn = script.job(3, 1, 0);
    end("second");
    end("other");
    assertThat(log).containsExactly("first", "second", "other", "third");
  }

  @Test
  void aRestingStepGivesUpItsSlot() {
    QueuedStep orphan = queue(large, "orphan", QueuedStep.Kind.ORDINARY, Long.MAX_VALUE);
    queue(large, "next", QueuedStep.Kind.ORDINARY, Long.MAX_VALUE);
    fill();
    scheduler.setResting(orphan, true);
    fill();
    assertThat(log).containsExactly("orphan", "next", "orphan pauses");
  }

  @Test
  void graphsThatFillOneResearchersPartLeaveRoomForOthersAndForTheirOwnSmallSteps() {
    JobQueue other = open(2, 0);
    long firstBytes = fillWithGraphs(large);
    long secondBytes = fillWithGraphs(other);
    assertThat(secondBytes).isGreaterThan(64 << 20);
    assertThat(firstBytes + secondBytes).isLessThan(400 << 20);
    assertThat(List.of(large, other, open(3, 0)))
        .allMatch(account -> scheduler.hasRoomForGraph(account, 500_000));
  }

  @Test
  void valuesCountBesideAllElseInTheHeapAndLeaveOtherResearchersRoom() {
    usedBytes.set(200 << 20);
    assertThat(fillWithValues(large)).isGreaterThan(300 << 20);
    assertThat(fillWithValues(open(2, 0))).isGreaterThan(60 << 20);
    assertThat(usedBytes).hasValueLessThan(640 << 20);
    assertThat(scheduler.hasRoomForGraph(large, 30 << 20)).isFalse();

    usedBytes.addAndGet(200 << 20);
    assertThat(scheduler.valueRoomOf(large).fitsSmallGraphs()).isFalse();
    assertThat(scheduler.hasRoomForGraph(open(3, 0), 500_000)).isTrue();
  }

  @Test
  void aJobThatGaveWayGrowsAgainOnceTheOtherHasLongHadEnough() {
    List<JobQueue> both = List.of(large, open(2, 0));
    both.forEach(this::fillWithValues);
    JobQueue loser =
        both.stream().filter(scheduler.standoffs()::givesWay).findFirst().orElseThrow();
    both.forEach(it -> it.weighBy(() -> 0, () -> 1));
    usedBytes.set(0);
    assertThat(scheduler.hasRoomForGraph(loser, 30 << 20)).isFalse();
    script.pass(Timings.LAST_RETRY_MS + 1);
    assertThat(scheduler.hasRoomForGraph(loser, 30 << 20)).isTrue();
  }

  private long fillWithValues(JobQueue jobQueue) {
    AtomicLong bytes = new AtomicLong();
    jobQueue.weighBy(() -> 0, bytes::get);
    while (scheduler.valueRoomOf(jobQueue).fits(2 << 20)) {
      bytes.addAndGet(2 << 20);
      usedBytes.addAndGet(2 << 20);
    }
    return bytes.get();
  }

  /** Gives what they take. */
  private long fillWithGraphs(JobQueue jobQueue) {
    AtomicLong bytes = new AtomicLong();
    jobQueue.weighBy(bytes::get, bytes::get);
    for (int i = 0; i < 1000 && scheduler.hasRoomForGraph(jobQueue, 2 << 20); i++) {
      bytes.addAndGet(2 << 20);
    }
    return bytes.get();
  }

  private JobQueue open(int owner, long attainedMicros) {
    scheduler.slots().setCount(1);
    JobQueue jobQueue = scheduler.open(script.job(owner, 1, 0));
    jobQueue.attained(attainedMicros);
    return jobQueue;
  }

  private void fill() {
    scheduler.fill();
  }

  private void end(String name) {
    running.remove(name).accept(StepReport.getDefaultInstance());
  }

  private QueuedStep queue(JobQueue jobQueue, String name, QueuedStep.Kind kind, long micros) {
    QueuedStep.Errand errand =
        new QueuedStep.Errand() {
          @Override
          public void fetched(Payloads.Fetched fetched) {}

          @Override
          public StepOrder start() {
            return StepOrder.newBuilder().setTask(Script.task(name, 0)).build();
          }

          @Override
          public void done(StepReport report) {}
        };
    return scheduler.queue(new QueuedStep(jobQueue, kind, 0, micros, List.of(), errand));
  }

  private final class Scripted extends ForwardingWorkers {
    Scripted() {
      super(script.env.workers());
    }

    @Override
    public boolean hasRoom(Job job) {
      return whoseTurn == null || running.isEmpty();
    }

    @Override
    public boolean takesRoom(Job job) {
      return whoseTurn != null;
    }

    @Override
    public boolean hasTurn(Job job) {
      return job.equals(whoseTurn);
    }

    @Override
    public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
      return SchedulerTest.this.run(order, done);
    }
  }

  private Workers.Step run(StepOrder order, Consumer<StepReport> done) {
    String name = order.getTask().getBody().toStringUtf8();
    log.add(name);
    running.put(name, done);
    return new Workers.Step() {
      @Override
      public void setPaused(boolean paused) {
        log.add(name + (paused ? " pauses" : " goes on"));
      }

      @Override
      public void hurry() {}

      @Override
      public void cancel() {}
    };
  }
}
