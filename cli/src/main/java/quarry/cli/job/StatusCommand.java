package quarry.cli.job;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Table;
import quarry.cli.Units;
import quarry.core.client.JobStatus;
import quarry.core.keepers.record.Chain;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.client.JobTimes;
import quarry.peer.client.Json;
import quarry.runtime.codec.PlainValues;
import quarry.wire.JobCard;
import quarry.wire.JobListing;
import quarry.wire.Outcome;
import quarry.wire.Submission;

/** {@code quarry status}. */
@Command(description = "Show how a job is going, what it costs, and why it waits.")
public final class StatusCommand implements Callable<Integer> {
  private static final int MAX_VALUE_CHARS = 200;
  private static final int MAX_SHOWN_BYTES = 1 << 20;

  @Mixin private JobReference job;
  @Mixin private ConvictedOption convicted;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (GridClient client = grid.connect(output)) {
      JobStatus status = convicted.applyTo(client.statusForProfile(job.resolve(client)));
      if (output.isJson()) {
        output.answerScripts(JobJson.status(client.withValue(status)));
      } else {
        output.answer(
            "", describe(isShown(status.valueBytes()) ? client.withValue(status) : status));
      }
      ConvictedOption.warn(status, output);
      return ConvictedOption.exitStatus(status);
    }
  }

  private static boolean isShown(int valueBytes) {
    return valueBytes <= MAX_SHOWN_BYTES;
  }

  static Table describe(JobStatus status) {
    Chain chain = status.chain();
    Table table = describeEnd(status);
    if (status.stopReason().isPresent()) {
      table.row("", "It was " + JobJson.cancelled(status) + ".");
    }
    if (status.notFinal() != null) {
      table.row("Not final", text(status));
      table.row("", Results.assurance(chain)).row("", Results.NOT_FINAL);
    }
    Duration elapsed = JobTimes.of(status).elapsed();
    if (elapsed != null) {
      table.row(chain.hasEnded() ? "Took" : "Elapsed", Units.time(elapsed.toMillis()));
    }
    if (!status.bestSoFar().isEmpty()) {
      table.row("Best so far", status.bestSoFar() + " (provisional)");
    }
    if (!chain.hasEnded()) {
      ProgressText.addRows(status, table);
    }
    return table;
  }

  static Table describeEnd(JobStatus status) {
    Chain chain = status.chain();
    JobCard.Body card = chain.record().getCard().getBody();
    Table table = new Table().row("Job", card.getTitle()).row("ID", chain.id().hex());
    if (!card.getName().isEmpty()) {
      table.row("Name", card.getName());
    }
    table.row("Submitted", Units.date(card.getCreatedMs()));
    Submission.Body job = chain.job().body();
    if (!job.getResumes().isEmpty()) {
      table.row("Resumes", HexFormat.of().formatHex(job.getResumes().toByteArray()));
    }
    if (job.getPriority() != 0) {
      table.row("Priority", job.getPriority());
    }
    if (job.getMemoryMib() != 0) {
      table.row("Memory", Integer.toUnsignedString(job.getMemoryMib()) + " MiB for a task");
    }
    table.row("State", JobJson.state(chain.state()));
    if (!chain.hasEnded() || chain.state() == JobListing.State.CANCELLED) {
      return table;
    }
    table.row(status.hasValue() ? "Value" : "Error", text(status));
    return chain.hasRunToItsEnd() ? table.row("", Results.assurance(chain)) : table;
  }

  private static String text(JobStatus status) {
    if (status.isWithheld()) {
      return "withheld";
    }
    Outcome outcome = Objects.requireNonNull(status.outcomeFinalOrNot());
    int valueBytes = status.valueBytes();
    if (outcome.hasFailure()) {
      return JobJson.headline(outcome.getFailure());
    } else if (!isShown(valueBytes)) {
      return (valueBytes >> 20) + " MiB";
    }
    Object plain = PlainValues.decode(outcome.getValue());
    String value = plain instanceof String text ? text : Json.start(plain, MAX_VALUE_CHARS);
    return value.length() > MAX_VALUE_CHARS ? value.substring(0, MAX_VALUE_CHARS) + "..." : value;
  }
}
