package quarry.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.model.Cuts;
import quarry.wire.FromWorker;
import quarry.wire.Outcome;
import quarry.wire.StepReport;

class ReporterTest {
  private static final long LEAF_FUEL = Cuts.SLICE_FUEL * 3 / 10;

  /** For each message, whether each of its reports was held. */
  private final List<List<Boolean>> sent = new ArrayList<>();

  private final Reporter reporter =
      new Reporter(
          1,
          message ->
              sent.add(
                  message.getReports().getReportsList().stream()
                      .map(report -> report.getReport().getHeld())
                      .toList()));

  private void step(long fuel, int openGraphs) {
    add(StepReport.newBuilder().setFuel(fuel), openGraphs);
  }

  private void add(StepReport.Builder report, int openGraphs) {
    reporter.add(FromWorker.Report.newBuilder().setReport(report), openGraphs);
  }

  private void settle() {
    step(10 * Cuts.SLICE_FUEL, 1);
    sent.clear();
  }

  @Test
  void aYoungRunHoldsNothingBack() {
    step(1, 1);
    step(1, 2);
    assertThat(sent).containsExactly(List.of(false), List.of(false));
  }

  @Test
  void aSmallSubtreeGoesInOneMessageBeforeATaskThatMayHaveBeenLent() {
    settle();
    step(1, 2);
    step(LEAF_FUEL, 2);
    step(LEAF_FUEL, 1);
    step(LEAF_FUEL, 1);
    assertThat(sent).containsExactly(List.of(true, true, false), List.of(false));
  }

  @Test
  void aLargeSubtreeShowsItselfAfterASlice() {
    settle();
    step(1, 2);
    for (int leaf = 0; leaf < 5; leaf++) {
      step(LEAF_FUEL, 2);
    }
    assertThat(sent).containsExactly(List.of(true, true, true, true, false), List.of(false));
  }

  @Test
  void aLongTaskDoesNotHideItsSiblings() {
    settle();
    step(1, 2);
    reporter.running(LEAF_FUEL);
    assertThat(sent).isEmpty();
    reporter.running(Cuts.SLICE_FUEL);
    assertThat(sent).containsExactly(List.of(true));
  }

  @Test
  void aSolutionWaitsForItsCheckUnlessThatIsLong() {
    reporter.addBeforeCheck(FromWorker.Report.newBuilder(), 1);
    step(1, 1);
    reporter.addBeforeCheck(FromWorker.Report.newBuilder(), 1);
    assertThat(sent).containsExactly(List.of(true, false));
    reporter.running(Cuts.INLINE_FUEL);
    assertThat(sent).containsExactly(List.of(true, false), List.of(true));
  }

  @Test
  void largeValuesDoNotPileUp() {
    settle();
    Outcome large = Outcome.newBuilder().setValue(ByteString.copyFrom(new byte[40_000])).build();
    add(StepReport.newBuilder().setOutcome(large), 2);
    add(StepReport.newBuilder().setOutcome(large), 2);
    assertThat(sent).containsExactly(List.of(true, false));
  }
}
