package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import quarry.runtime.engine.Limits;
import quarry.runtime.engine.Program;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.sandbox.support.Meter;
import quarry.wire.Outcome;

/**
 * No method of the allow-list shows a job whether its task ran inline, was cut, or was decoded.
 * {@code -Dinlining.rounds=N} tries each method on more graphs of objects.
 */
class InliningTest {
  private static final int ROUNDS = Integer.getInteger("inlining.rounds", 1);
  private static final int CALLS_PER_JOB = 12;
  private static final long TASK_FUEL = 2 * Meter.FUEL_PER_MILLI;
  private static final Limits INLINE = new Limits(Long.MAX_VALUE, TASK_FUEL);
  private static final Limits DECODED = new Limits(1, TASK_FUEL);
  private static final ProbeSource SOURCE = new ProbeSource();
  private static Program program;

  /** {@code fuel} is what the running task had used each time that it printed. */
  private record Seen(Outcome outcome, List<Long> fuel) {}

  @BeforeAll
  static void load() throws Exception {
    program = TestJobs.load(TestJobs.source(SOURCE.text(), "0", "0", "0"));
  }

  @Test
  void everyAllowedMethodSeesTheSameAndCostsTheSame() throws Exception {
    Random cuts = new Random(1);
    long seed = 0;
    int values = 0;
    for (int round = 0; round < ROUNDS; round++) {
      for (int first = 0; first < SOURCE.calls.size(); first += CALLS_PER_JOB) {
        values += compare(++seed, first, cuts).hasValue() ? 1 : 0;
        // With such a seed the tasks share their objects.
        if (seed % 4 != 0) {
          compare(4 * seed, first, cuts);
        }
      }
    }
    assertThat(SOURCE.calls).hasSizeGreaterThan(2000);
    assertThat((double) values / seed).isGreaterThan(0.8);
  }

  @Test
  void noAllowedMethodWritesToAnArrayThatASiblingHolds() throws Exception {
    assertThat(SOURCE.onArrays).hasSizeGreaterThan(100);
    int untouched = 0;
    for (int call = 0; call < SOURCE.onArrays.size(); call++) {
      Outcome outcome = run(TestJobs.record(program, "Job", 0L, call, 0), INLINE).outcome;
      // A method that is known to write gets a copy, and its task then fails.
      if (!outcome.getFailure().getMessage().contains("that another task holds too")) {
        assertThat(TestJobs.answerOf(outcome))
            .as("%s", SOURCE.onArrays.get(call))
            .isEqualTo("true");
        untouched++;
      }
    }
    assertThat(untouched).isGreaterThan(SOURCE.onArrays.size() * 3 / 4);
  }

  private static Outcome compare(long seed, int first, Random cuts) throws Exception {
    Object job = TestJobs.record(program, "Job", seed, first, CALLS_PER_JOB);
    Limits cut = new Limits(2 + cuts.nextInt(8), TASK_FUEL);
    Seen inline = run(job, INLINE);
    assertThat(List.of(run(job, DECODED), run(job, cut)))
        .as("seed %d, from %s on", seed, SOURCE.calls.get(first))
        .containsOnly(inline);
    return inline.outcome;
  }

  private static Seen run(Object job, Limits limits) throws Exception {
    List<Long> fuel = new ArrayList<>();
    PrintStream noted =
        new PrintStream(OutputStream.nullOutputStream()) {
          @Override
          public void print(String text) {
            fuel.add(Meter.current().used());
          }
        };
    return new Seen(
        TestJobs.with(program, _ -> SequentialRun.run(program, program.root(job), limits, noted))
            .outcome(),
        fuel);
  }
}
