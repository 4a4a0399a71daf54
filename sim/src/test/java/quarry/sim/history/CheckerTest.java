package quarry.sim.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.sim.history.History.Attempt;
import quarry.sim.history.History.Cancel;
import quarry.sim.history.History.Plan;
import quarry.sim.history.History.Reply;
import quarry.sim.history.History.Sighting;
import quarry.sim.history.History.State;
import quarry.sim.history.Violation.Kind;

class CheckerTest {
  private final History history = History.empty();

  @BeforeEach
  void planOneJob() {
    history.plans().add(new Plan("sum", "a", State.DONE, "42", 1, 8000, 100, 0));
  }

  private void attempt(long atMs, Reply reply) {
    history.attempts().add(new Attempt("sum", atMs, atMs + 100, reply, "id"));
  }

  private void see(long atMs, State state, String result) {
    history.sightings().add(new Sighting("id", atMs - 10, atMs, state, result));
  }

  private List<Kind> broken() {
    return new Checker(history).violations().stream().map(Violation::kind).toList();
  }

  @Test
  void aRetriedJobWithTheRightResultIsClean() {
    attempt(0, Reply.UNKNOWN);
    see(150, State.NO_SUCH_JOB, "");
    attempt(200, Reply.SAVED);
    see(500, State.RUNNING, "");
    see(900, State.DONE, "42");
    see(999, State.DONE, "42");
    assertThat(broken()).isEmpty();
  }

  @Test
  void anotherValueIsWrong() {
    attempt(0, Reply.SAVED);
    see(900, State.DONE, "43");
    assertThat(broken()).containsExactly(Kind.WRONG);
  }

  @Test
  void anOutcomeThatIsNotFinalIsNoEndAndMustBeRightToo() {
    attempt(0, Reply.SAVED);
    see(500, State.NOT_FINAL, "42");
    assertThat(broken()).containsExactly(Kind.LOST);
    history.cancels().add(new Cancel("id", 600));
    see(900, State.CANCELLED, "");
    assertThat(broken()).isEmpty();
    see(700, State.NOT_FINAL, "43");
    assertThat(broken()).containsExactly(Kind.WRONG);
  }

  @Test
  void aFailureInPlaceOfTheValueIsWrong() {
    attempt(0, Reply.SAVED);
    see(900, State.FAILED, "42");
    assertThat(broken()).containsExactly(Kind.WRONG);
  }

  @Test
  void aCancellationIsRightOnlyAfterItWasAskedFor() {
    attempt(0, Reply.SAVED);
    see(900, State.CANCELLED, "");
    history.cancels().add(new Cancel("id", 950));
    assertThat(broken()).containsExactly(Kind.WRONG);
    history.cancels().add(new Cancel("id", 500));
    assertThat(broken()).isEmpty();
  }

  @Test
  void twoEndsThatAreEachAllowedAreAChange() {
    attempt(0, Reply.SAVED);
    history.cancels().add(new Cancel("id", 500));
    see(900, State.CANCELLED, "");
    see(999, State.DONE, "42");
    assertThat(broken()).containsExactly(Kind.CHANGED);
  }

  @Test
  void aSavedJobWithNoEndIsLost() {
    attempt(0, Reply.SAVED);
    assertThat(broken()).containsExactly(Kind.LOST);
  }

  @Test
  void anUnsettledSubmissionIsLostOnlyIfItWasSeenRunning() {
    attempt(0, Reply.UNKNOWN);
    assertThat(broken()).isEmpty();
    see(500, State.RUNNING, "");
    assertThat(broken()).containsExactly(Kind.LOST);
  }

  @Test
  void aResultThatVanishesIsLost() {
    attempt(0, Reply.SAVED);
    see(900, State.DONE, "42");
    see(5000, State.NO_SUCH_JOB, "");
    assertThat(broken()).containsExactly(Kind.LOST);
  }

  @Test
  void aJobThatIsDeniedOnceIsLostThoughItComesBack() {
    attempt(0, Reply.SAVED);
    see(500, State.NO_SUCH_JOB, "");
    see(900, State.DONE, "42");
    assertThat(broken()).containsExactly(Kind.LOST);
  }

  @Test
  void aBusyReplyMeansThatNothingRuns() {
    attempt(0, Reply.BUSY);
    see(500, State.NO_SUCH_JOB, "");
    assertThat(broken()).isEmpty();
    history.ran().add("id");
    assertThat(broken()).containsExactly(Kind.BUSY_BUT_RAN);
  }

  @Test
  void aSlowOrMissingAnswerIsLate() {
    history.attempts().add(new Attempt("sum", 0, 10_001, Reply.BUSY, null));
    history.attempts().add(new Attempt("sum", 20_000, 99_000, Reply.NONE, null));
    assertThat(broken()).containsExactly(Kind.LATE, Kind.LATE);
  }

  @Test
  void goodputAndSlowdownCountFromTheFirstAttempt() {
    history.attempts().add(new Attempt("sum", 0, 100, Reply.BUSY, null));
    attempt(1000, Reply.SAVED);
    see(4000, State.DONE, "42");
    Report report = new Report("test", 4, 0).check(history);
    report.measure(history, (fromMs, toMs) -> 4.0 * (toMs - fromMs));
    assertThat(report.ok()).isTrue();
    assertThat(report.number("refused")).isEqualTo(1);
    assertThat(report.number("goodput")).isEqualTo(0.5);
    // Two runs of 8 s on four cores, and half a second.
    assertThat(report.spread("slowdown").max()).isCloseTo(4 / 4.5, within(1e-4));
  }

  @Test
  void anAnswerMayBeLaterByTheTimeToCarryLargeFiles() {
    long bytes = (1 << 20) + 2_500_000;
    history.attempts().add(new Attempt("sum", 0, 20_000, Reply.BUSY, null, bytes));
    history.attempts().add(new Attempt("sum", 0, 20_001, Reply.BUSY, null, bytes));
    assertThat(new Checker(history).violations()).hasSize(1);
  }
}
