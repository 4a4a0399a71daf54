package quarry.cli.job;

import java.util.ArrayList;
import java.util.List;
import quarry.cli.Table;
import quarry.cli.Units;
import quarry.core.client.JobStatus;
import quarry.core.keepers.record.FaultTolerance;
import quarry.peer.client.JobProfile;
import quarry.peer.client.JobTimes;
import quarry.wire.Progress;

/** A running job's progress in words. */
final class ProgressText {
  private ProgressText() {}

  /** The most telling parts come first, as a narrow terminal cuts the line. */
  static String line(JobStatus status) {
    Progress progress = status.progress();
    List<String> parts = new ArrayList<>();
    if (!progress.getWaitReason().isEmpty()) {
      parts.add("waiting: " + progress.getWaitReason());
    }
    if (progress.getMsSinceProgress() >= JobTimes.STALLED_MS) {
      parts.add("no progress for " + Units.time(progress.getMsSinceProgress()));
    }
    if (!status.bestSoFar().isEmpty()) {
      parts.add("best so far (provisional): " + status.bestSoFar());
    }
    if (!share(status).isEmpty()) {
      parts.add(share(status));
    }
    parts.add(Units.count(progress.getTasksDone(), "task") + " done");
    parts.add(progress.getRunning() + " running on " + peers(progress));
    parts.add("CPU " + time(JobProfile.of(status).totalCpuS()));
    if (progress.getRecoveries() > 0) {
      parts.add(Units.count(progress.getRecoveries(), "loan") + " recovered");
    }
    if (!progress.getSlowReason().isEmpty()) {
      parts.add("slow, as " + progress.getSlowReason());
    }
    return String.join(", ", parts);
  }

  /** The start of a sweep's line. Unless its rows measure their work, all count as equally long. */
  static String rows(long finished, long total, JobStatus status) {
    return rows(
        finished, total, JobTimes.of(status).left() == null ? JobProfile.elapsedMs(status) : 0);
  }

  static String rows(long finished, long total, long elapsedMs) {
    long leftMs = finished == 0 ? 0 : elapsedMs * (total - finished) / finished;
    return "%,d of %,d rows".formatted(finished, total)
        + (leftMs == 0 ? "; " : ", about " + Units.time(leftMs) + " left; ");
  }

  static void addRows(JobStatus status, Table table) {
    Progress progress = status.progress();
    if (!progress.getWaitReason().isEmpty()) {
      table.row("Waiting", progress.getWaitReason());
    }
    if (!progress.getSlowReason().isEmpty()) {
      table.row("Slow, as", progress.getSlowReason());
    }
    if (!share(status).isEmpty()) {
      table.row("Work done", share(status));
    }
    String noEstimateBecause = JobTimes.of(status).noEstimateBecause();
    if (!noEstimateBecause.isEmpty()) {
      table.row("Time left", "unknown, as " + noEstimateBecause);
    }
    JobProfile cost = JobProfile.of(status);
    table
        .row(
            "Tasks",
            "%,d done, %,d running, %,d ready, %,d waiting"
                .formatted(
                    progress.getTasksDone(),
                    progress.getRunning(),
                    progress.getReady(),
                    progress.getWaiting()))
        .row("At work", peers(progress))
        .row("CPU time", time(cost.totalCpuS()))
        .row("  Finished tasks", time(cost.workS() + cost.cancelledS()))
        .row("  Checking", time(cost.checksS()))
        .row(
            "  Rework",
            time(cost.reworkS())
                + ", "
                + Units.count(progress.getRecoveries(), "loan")
                + " recovered")
        .row("  Unfinished", time(cost.unfinishedS()))
        .row("Last progress", Units.time(progress.getMsSinceProgress()) + " ago")
        .row("Keepers", keepers(status));
  }

  private static String keepers(JobStatus status) {
    FaultTolerance shape = status.chain().committee().shape();
    if (status.keepersCatchingUp() > 0) {
      return "%d of %d answer, %d of them still catching up; a decision needs %d votes"
          .formatted(
              status.keepersAnswering(), shape.size(), status.keepersCatchingUp(), shape.quorum());
    }
    return status.keepersAnswering() == shape.size()
        ? "all %d answer".formatted(shape.size())
        : "%d of %d answer; a decision needs %d"
            .formatted(status.keepersAnswering(), shape.size(), shape.quorum());
  }

  private static String time(double seconds) {
    return Units.time(Math.round(1000 * seconds));
  }

  private static String peers(Progress progress) {
    return Units.count(progress.getPeersAtWork(), "peer");
  }

  /** Empty unless the job measures its work. */
  private static String share(JobStatus status) {
    JobTimes times = JobTimes.of(status);
    if (times.fractionDone() == null) {
      return "";
    }
    return Units.percent(times.fractionDone(), 1)
        + (times.left() == null ? "" : ", about " + Units.time(times.left().toMillis()) + " left");
  }
}
