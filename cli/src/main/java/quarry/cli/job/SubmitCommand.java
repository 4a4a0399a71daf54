package quarry.cli.job;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.OnInterrupt;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.Startup;
import quarry.core.client.JobStatus;
import quarry.model.Hash;
import quarry.model.inputs.InputPacker;
import quarry.peer.client.Draft;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.JobOptions;
import quarry.peer.client.Ticket;
import quarry.peer.keys.Presence;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.RefusedJob;

/** {@code quarry submit}. */
@Command(
    description = "Save a job on the grid and follow it to its result. Ctrl-C leaves it running.",
    showEndOfOptionsDelimiterInUsageHelp = true)
public final class SubmitCommand implements Callable<Integer> {
  /** An upload of this size takes long enough to look like a hang. */
  private static final long NOTICEABLE_BYTES = 10_000_000;

  private static final long LONG_UPLOAD_BYTES = 100_000_000;

  @Mixin private JobSource source;

  @Mixin private JobSettings settings;

  @Option(
      names = "--resume",
      paramLabel = "ID",
      description = "Start from the certified work of a cancelled, failed or stranded job.")
  private @Nullable String resume;

  @Option(names = "--detach", description = "Print the ID once the job is saved, and stop.")
  private boolean detach;

  @Option(
      names = "--retry",
      paramLabel = "ID",
      description = "Settle a submission that got no answer. It stays one job.")
  private @Nullable String retry;

  @Mixin private ConvictedOption convicted;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  /** Signed and sent, but not yet known to be saved. */
  private volatile @Nullable Ticket unsettled;

  @Override
  public Integer call() throws IOException, InterruptedException, RefusedJob {
    JobOptions options = settings.options(resume);
    if (retry != null && (source.isGiven() || settings.hasInputs() || resume != null)) {
      throw Problem.usage(
          "--retry sends the job as it was signed, so it takes no job, inputs or --resume");
    }
    try (GridClient client = grid.connect(output)) {
      client.warm();
      Hash id = save(client, options);
      if (detach) {
        output.answer(Map.of("id", id.hex()), id.hex());
        if (output.isLost()) {
          output.note("Saved as " + id.hex());
        }
        return Exit.OK;
      }
      output.note("Saved as " + id.hex());
      JobStatus end;
      try (var _ =
          new OnInterrupt(
              () -> output.note("\nThe job goes on. To follow it: quarry result --wait " + id))) {
        end = new Follower(client, output).follow(id, Follower.FOR_EVER, _ -> {});
      }
      return Results.show(end, client, grid.profile(output), convicted, output);
    }
  }

  private Hash save(GridClient client, JobOptions options)
      throws IOException, InterruptedException, RefusedJob {
    try (var _ = new OnInterrupt(this::interrupted)) {
      if (retry != null) {
        client.deduct(Startup.elapsed());
        return settle(client, retry.strip());
      }
      Draft draft = draft(client, options);
      client.deduct(Startup.elapsed());
      Hash id;
      try (ProgressBar bar = new ProgressBar("Sending", output)) {
        id = client.submit(draft, this::signed, bar);
      }
      ticketFile(id).toFile().delete();
      return id;
    } catch (GridException.NoAnswer e) {
      Ticket ticket = unsettled;
      if (ticket == null) {
        throw retry == null
            ? new Problem(Exit.NO_ANSWER, e.getMessage() + ". Nothing was saved.")
            : new Problem(Exit.NO_ANSWER, String.valueOf(e.getMessage())).with("id", retry);
      }
      throw new Problem(Exit.NO_ANSWER, e.getMessage() + ". " + keep(ticket))
          .with("id", ticket.id().hex());
    }
  }

  /** A long upload can be resumed even if this process is killed. */
  private void signed(Ticket ticket) {
    unsettled = ticket;
    if (ticket.inputs().tree().getBytes() >= LONG_UPLOAD_BYTES) {
      keep(ticket);
      output.note("If this breaks off: quarry submit --retry " + ticket.id().hex());
    }
  }

  private Draft draft(GridClient client, JobOptions options) throws IOException, RefusedJob {
    boolean isGiven = resume == null || source.isGiven() || settings.hasInputs();
    List<Hash> awaited =
        resume != null && settings.hasInputs() ? client.awaitedBy(resume) : List.of();
    JobPackage job = null;
    if (isGiven) {
      InputPacker inputs = settings.files(source, _ -> true, output);
      settings.addResults(inputs, client, client::resolve, awaited);
      job = source.prepare(inputs, output);
    }
    client.deduct(Startup.elapsed());
    Draft draft = options.draft(job, client);
    long bytes = draft.body().getCode().getSize() + draft.body().getInputTree().getBytes();
    if (bytes >= NOTICEABLE_BYTES) {
      output.note("Sending " + bytes / 1_000_000 + " MB to the job's keepers.");
    }
    return draft;
  }

  private Hash settle(GridClient client, String text) throws IOException {
    Hash id = client.resolve(text);
    Path file = ticketFile(id);
    if (!Presence.exists(file)) {
      return client.retry(id);
    }
    Ticket ticket = Ticket.read(file);
    unsettled = ticket;
    try (ProgressBar bar = new ProgressBar("Sending", output)) {
      client.retry(ticket, bar);
    } catch (GridException.Refused settled) {
      file.toFile().delete();
      throw settled;
    }
    // The answer counts, even if the file has to stay.
    file.toFile().delete();
    return id;
  }

  private void interrupted() {
    Ticket ticket = unsettled;
    if (ticket != null) {
      output.note("\n" + keep(ticket));
    }
  }

  /** Stores what a retry needs, and says how to retry. */
  private String keep(Ticket ticket) {
    String advice =
        "The job may or may not be saved. To settle it: quarry submit --retry " + ticket.id().hex();
    try {
      ticket.write(ticketFile(ticket.id()));
      return advice;
    } catch (IOException e) {
      return "A retry can find the job but not send it again: " + e.getMessage() + ". " + advice;
    }
  }

  private Path ticketFile(Hash id) throws IOException {
    return grid.profile(output).folder().resolve(Ticket.FOLDER_NAME).resolve(id.hex());
  }
}
