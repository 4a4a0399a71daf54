package quarry.lab.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.MAP;

import org.junit.jupiter.api.Test;
import quarry.sim.history.Report;

/** One step of 10 s with no checks, and each way in which it comes to run twice. */
class ReworkTallyTest {
  private static final long S = 1_000_000;
  private static final int LIAR = 9;

  private final ReworkTally tally = new ReworkTally(0, peer -> peer != LIAR);

  @Test
  void aBackupOfALongStepIsNoRework() {
    host(0, 0, 10, true);
    host(1, 6, 10, false);
    expect("backups", 0.4, 0);
  }

  @Test
  void twoRunsThatBothEndAreRework() {
    host(0, 0, 10, true);
    host(1, 6, 16, true);
    expect("other", 1, 1);
  }

  @Test
  void aStepThatIsDroppedAndBegunAgainIsRework() {
    host(0, 0, 5, false);
    host(1, 6, 16, true);
    expect("other", 0.5, 0.5);
  }

  @Test
  void aPausedHostLosesAtMostTheStep() {
    tally.stopped(0, 2 * S, 0);
    host(1, 6, 16, true);
    host(0, 0, 600, false);
    expect("lost_hosts", 1, 1);
  }

  @Test
  void aBackupOfALiarIsRework() {
    host(LIAR, 0, 10, true);
    host(1, 6, 10, false);
    expect("liars", 0.4, 0.4);
  }

  @Test
  void whatDiesWithItsPeerIsRework() {
    tally.stopped(0, 3 * S, 3 * S);
    host(1, 6, 16, true);
    expect("killed", 0.3, 0.3);
  }

  private void host(int peer, long fromS, long toS, boolean finished) {
    long us = (toS - fromS) * S;
    tally.add(peer, new Entry.Run(toS * S, new Entry.Step(1, 1, 1, true), us, us, finished));
  }

  private void expect(String cause, double repeated, double rework) {
    Report report = new Report("test", 2, 1);
    tally.addTo(report);
    assertThat(report.number("repeated_work")).isEqualTo(repeated);
    assertThat(report.number("rework")).isEqualTo(rework);
    assertThat(report.toMap().get("repeated_work_by_cause"))
        .asInstanceOf(MAP)
        .containsEntry(cause, repeated);
  }
}
