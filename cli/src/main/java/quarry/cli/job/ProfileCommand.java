package quarry.cli.job;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.Table;
import quarry.cli.Units;
import quarry.core.client.JobStatus;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.client.JobProfile;

/** {@code quarry profile}. */
@Command(description = "Show what a running or ended job cost, and where its time went.")
public final class ProfileCommand implements Callable<Integer> {
  @Mixin private JobReference job;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (GridClient client = grid.connect(output)) {
      JobStatus status = client.statusForProfile(job.resolve(client));
      if (!JobProfile.isKept(status)) {
        throw Problem.usage(JobProfile.NOT_KEPT);
      }
      String heading =
          status.chain().job().body().getTitle() + ": " + JobJson.state(status.chain().state());
      output.answer(JobJson.profile(status), heading + "\n" + describe(JobProfile.of(status)));
      return Results.exitStatus(status.chain());
    }
  }

  private static Table describe(JobProfile profile) {
    JobProfile.Waits waits = profile.waits();
    return new Table()
        .row("Elapsed", time(profile.elapsedS()), "from its first submission")
        .row("Work", time(profile.workS()), "of CPU, in " + Units.count(profile.tasks(), "task"))
        .row("Span", time(profile.spanS()), "of CPU, in its longest chain of tasks")
        .row(
            "Parallelism", ratio(profile.parallelism()), "work / span: the cores that it could use")
        .row("Speed-up", ratio(profile.speedup()), "work / elapsed: the cores that it did use")
        .row("Longest step", time(profile.longestStepS()))
        .row("Data moved", String.format(Locale.ROOT, "%,.1f MB", profile.bytesMoved() / 1e6))
        .row("")
        .row("All CPU time", time(profile.totalCpuS()), "its work, and:")
        .row("  checks", time(profile.checksS()), ofWork(profile.checksS(), profile))
        .row(
            "  cancelled speculation",
            time(profile.cancelledS()),
            ofWork(profile.cancelledS(), profile))
        .row("  rework", time(profile.reworkS()), ofWork(profile.reworkS(), profile))
        .row("  unfinished", time(profile.unfinishedS()), "runs with no result so far")
        .row("")
        .row("Its critical path waited")
        .row("  for a core", time(waits.coreS()))
        .row("  in travel", time(waits.travelS()))
        .row("  for data", time(waits.dataS()))
        .row("  for checks", time(waits.checkS()))
        .row("  for recovery", time(waits.recoveryS()))
        .row(
            "  for the rest",
            time(waits.otherS()),
            "saving, ending, busy machines, and unfinished runs");
  }

  private static String time(double seconds) {
    long ms = Math.round(seconds * 1000);
    return ms < 1000 ? ms + " ms" : Units.time(ms);
  }

  private static String ratio(double ratio) {
    return String.format(Locale.ROOT, "%,.1f", ratio);
  }

  private static String ofWork(double seconds, JobProfile profile) {
    return Units.percent(seconds, profile.workS()) + " of its work";
  }
}
