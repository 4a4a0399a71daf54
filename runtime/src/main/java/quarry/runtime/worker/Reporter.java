package quarry.runtime.worker;

import java.util.function.Consumer;
import quarry.model.Cuts;
import quarry.wire.FromWorker;

/**
 * Sends a run's reports, several at once where it can: waking the peer costs many times what a
 * report does. A subtree of long tasks is then hidden from thieves for about as long as a step of
 * short ones hides its own.
 */
final class Reporter {
  /** Until a run has lasted this long, others may be waiting for its tasks. */
  private static final long SETTLED_FUEL = 4 * Cuts.SLICE_FUEL;

  private static final int MAX_HELD_BYTES = 64 << 10;

  private final long run;
  private final Consumer<FromWorker> peer;
  private final FromWorker.Reports.Builder held = FromWorker.Reports.newBuilder();
  private long runFuel;
  private long heldFuel;
  private long heldBytes;
  private int openGraphs;
  private boolean isChecking;

  /** How many of the open graphs the peer has heard of, and so may have lent from. */
  private int knownGraphs;

  Reporter(long run, Consumer<FromWorker> peer) {
    this.run = run;
    this.peer = peer;
  }

  /** {@code openGraphs} is how many the step that follows lies within; 0 if none follows. */
  void add(FromWorker.Report.Builder report, int openGraphs) {
    add(report, openGraphs, false);
  }

  /** A witness's check is meant to be short, so the report before it waits for it. */
  void addBeforeCheck(FromWorker.Report.Builder report, int openGraphs) {
    add(report, openGraphs, true);
  }

  private void add(FromWorker.Report.Builder report, int openGraphs, boolean checkFollows) {
    this.openGraphs = openGraphs;
    isChecking = checkFollows;
    runFuel += report.getReport().getFuel();
    heldFuel += report.getReport().getFuel();
    heldBytes += report.build().getSerializedSize();
    boolean withinSmallSubtree =
        openGraphs > knownGraphs && runFuel >= SETTLED_FUEL && heldFuel < Cuts.SLICE_FUEL;
    if ((checkFollows || withinSmallSubtree) && heldBytes <= MAX_HELD_BYTES) {
      report.getReportBuilder().setHeld(true);
      held.addReports(report);
    } else {
      held.addReports(report);
      flush();
    }
  }

  /**
   * A task that takes long must not hold up the reports before it. First called after some 6 ms.
   */
  void running(long taskFuel) {
    if (isChecking || taskFuel >= Cuts.SLICE_FUEL) {
      flush();
    }
  }

  void flush() {
    if (held.getReportsCount() > 0) {
      peer.accept(FromWorker.newBuilder().setReports(held.setRun(run)).build());
      held.clear();
      heldFuel = 0;
      heldBytes = 0;
      knownGraphs = openGraphs;
    }
  }
}
