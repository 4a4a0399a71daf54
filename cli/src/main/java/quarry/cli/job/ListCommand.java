package quarry.cli.job;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Table;
import quarry.cli.Units;
import quarry.model.Hash;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.client.Overview;
import quarry.wire.JobCard;
import quarry.wire.JobListing;

/** {@code quarry list}. */
@Command(description = "List your jobs, the newest first.")
public final class ListCommand implements Callable<Integer> {
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Option(names = "--all", description = "List every researcher's running jobs instead.")
  private boolean all;

  @Override
  public Integer call() throws IOException {
    try (GridClient client = grid.connect(output)) {
      if (all) {
        show(client.overview());
        return Exit.OK;
      }
      List<JobListing> jobs = client.list();
      Table table = new Table().row("ID", "STATE", "SUBMITTED", "NAME", "JOB");
      for (JobListing job : jobs) {
        JobCard.Body card = job.getCard().getBody();
        table.row(
            Hash.from(card.getJobId()),
            JobJson.state(job.getState()) + (job.getUnverified() ? "?" : ""),
            Units.date(card.getCreatedMs()),
            card.getName(),
            (job.getOfRevokedKey() ? "(revoked key) " : "") + card.getTitle());
      }
      if (jobs.stream().anyMatch(JobListing::getUnverified)) {
        output.note("A state with ? is only what peers say. List again to verify more of them.");
      }
      output.answer(
          Map.of("jobs", jobs.stream().map(JobJson::listing).toList()),
          jobs.isEmpty() ? "You have no jobs on the grid under this membership." : table);
      return Exit.OK;
    }
  }

  private void show(Overview overview) {
    List<Overview.Job> jobs = overview.jobs();
    Table table = new Table().row("ID", "RESEARCHER", "CORES", "SUBMITTED", "NAME", "JOB");
    for (Overview.Job job : jobs) {
      table.row(
          job.id(),
          job.researcher(),
          job.cores() + (job.confirmed() ? "" : "?"),
          Units.date(job.submittedMs()),
          job.name(),
          job.title());
    }
    if (!jobs.stream().allMatch(Overview.Job::confirmed)) {
      output.note(
          "Too few keepers name a job with ?, so it may have ended. `quarry status` knows.");
    }
    Map<String, Object> json = overview.json();
    json.remove("alarms");
    output.answer(
        json,
        "%s\n\n%s A job's cores leave out its checks.\n%s"
            .formatted(
                jobs.isEmpty() ? "No job is running." : table, overview.cores(), overview.note()));
  }
}
