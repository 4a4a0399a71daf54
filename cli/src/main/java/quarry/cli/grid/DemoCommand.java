package quarry.cli.grid;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.cli.Output;
import quarry.cli.job.ConvictedOption;
import quarry.cli.job.Follower;
import quarry.cli.job.Results;
import quarry.core.client.JobStatus;
import quarry.model.Hash;
import quarry.peer.client.Draft;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.http.Access;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.RefusedJob;
import quarry.wire.PeerListing;

/** {@code quarry demo}. A long job fills a fixed time, so that the page is alive on any machine. */
@Command(description = "Run jobs on a local grid while peers die and lie, and clean up.")
public final class DemoCommand implements Callable<Integer> {
  private static final int PEERS = 10;
  private static final int QUEENS = 16;
  private static final int VICTIMS = 2;
  private static final List<String> LONG_JOB = List.of("binary", "4096", "50");
  private static final Duration TIME_TO_OPEN_PAGE = Duration.ofSeconds(16);
  private static final Duration LONG_JOB_TIME = Duration.ofSeconds(24);
  private static final Duration TIME_TO_SEE_RESULT = Duration.ofSeconds(4);

  @Mixin private Output output;

  private boolean hasKilled;

  @Override
  public Integer call() throws IOException, InterruptedException, RefusedJob {
    try (Scratch scratch = new Scratch("quarry-demo")) {
      Path folder = scratch.folder();
      Draft tree = draft("Tree", LONG_JOB, "long", folder);
      Draft queens = draft("Queens", List.of("" + QUEENS), "queens", folder);
      output.note("Starting " + PEERS + " peers on this machine, each of a different member.");
      LocalGrid grid = LocalGrid.up(folder, PEERS, 1);
      for (DemoLiar liar : ServiceLoader.load(DemoLiar.class)) {
        output.note("Adding a peer that always lies.");
        grid.admit(liar);
      }
      output.note("\n    Watch it live: " + Access.read(grid.researcher()).page() + "\n");
      Profile profile = Profile.open(grid.researcher());
      // The first peer serves the page, so the jobs go to the second, which dies.
      List<Contact> gateways = profile.contacts().stream().skip(1).toList();
      try (GridClient client = new GridClient(profile, gateways)) {
        int exit =
            Results.show(
                run(tree, queens, grid, client), client, profile, new ConvictedOption(), output);
        Thread.sleep(TIME_TO_SEE_RESULT);
        return exit;
      }
    }
  }

  private static Draft draft(String example, List<String> args, String name, Path folder)
      throws IOException, RefusedJob {
    JobPackage job = JobPackage.prepare(Examples.extract(example, folder), args, List.of(), folder);
    return Draft.of(job, name, Draft.DEFAULT_COLLUSION);
  }

  private JobStatus run(Draft tree, Draft queens, LocalGrid grid, GridClient client)
      throws IOException {
    Follower follower = new Follower(client, output);
    output.note("A long job keeps the grid busy while you open the page.");
    Hash longJob = client.submit(tree, _ -> {});
    follower.follow(longJob, TIME_TO_OPEN_PAGE, _ -> {});
    output.note("A second job: in how many ways can " + QUEENS + " queens share a board in peace?");
    Hash id = client.submit(queens, _ -> {});
    output.note("Saved as " + id.hex());
    Consumer<JobStatus> killer = status -> killOnce(status, grid, follower);
    follower.follow(id, LONG_JOB_TIME, killer);
    output.note("The long job is " + JobJson.state(client.cancel(longJob).chain().state()) + ".");
    JobStatus end = follower.follow(id, Follower.FOR_EVER, killer);
    if (client.peers().stream().anyMatch(PeerListing::getShunned)) {
      output.note("The liar was caught, and the grid shuns it.");
    }
    return end;
  }

  private void killOnce(JobStatus status, LocalGrid grid, Follower follower) {
    if (!hasKilled && status.progress().getPeersAtWork() > 0) {
      hasKilled = true;
      grid.peers().stream()
          .skip(1)
          .limit(VICTIMS)
          .flatMap(peer -> peer.process().stream())
          .forEach(JavaProcess::kill);
      follower.note("Killed two peers, among them the one that the job was sent to.");
    }
  }
}
