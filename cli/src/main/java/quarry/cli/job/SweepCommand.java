package quarry.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
import quarry.cli.Spreadsheet;
import quarry.cli.Startup;
import quarry.cli.TableOptions;
import quarry.core.client.JobStatus;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.model.inputs.InputPacker;
import quarry.peer.client.Draft;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.JobJson;
import quarry.peer.client.JobOptions;
import quarry.peer.client.PartialResult;
import quarry.peer.client.Ticket;
import quarry.peer.keys.WholeFiles;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.RefusedJob;
import quarry.wire.JobRecord;
import quarry.wire.Submission;

/** {@code quarry sweep}. */
@Command(
    description =
        "Run a job for each row of a table, and write the values as they come."
            + " The same command goes on with a sweep that was interrupted.",
    showEndOfOptionsDelimiterInUsageHelp = true)
public final class SweepCommand implements Callable<Integer> {
  private static final String AGAIN = "To go on, run the same command again.";
  private static final long READ_GAP_NANOS = Duration.ofSeconds(2).toNanos();

  @Mixin private JobSource source;

  @Option(
      names = "--table",
      paramLabel = "FILE",
      required = true,
      description =
          "A CSV table whose header names the root task's components. ARGS give the rest.")
  private Path tableFile;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      required = true,
      description = "Gets the table's rows, with the further columns value and error.")
  private Path outputFile;

  @Mixin private TableOptions tableOptions;
  @Mixin private CellOptions cellOptions;
  @Mixin private JobSettings settings;
  @Mixin private ConvictedOption convicted;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  private long nextReadNanos = System.nanoTime() + READ_GAP_NANOS;

  @Override
  public Integer call() throws IOException, InterruptedException, RefusedJob {
    JobOptions options = settings.options(null);
    ResultCommand.requireFolderOf(outputFile);
    if (Files.isDirectory(outputFile)
        || (Files.exists(outputFile) && Files.isSameFile(tableFile, outputFile))) {
      throw Problem.usage("--output must be a file, and another than the table");
    }
    requireNoSourceAsOutput();
    try (GridClient client = grid.connect(output);
        SweepFolder folder = new SweepFolder(outputFile);
        SweepTable table = new SweepTable(tableFile, folder.table, tableOptions, cellOptions)) {
      client.warm();
      int collusion = requireNonNullElse(options.collusion(), Draft.DEFAULT_COLLUSION);
      InputPacker inputs = settings.files(source, file -> !folder.owns(file), output);
      EarlierRows earlier =
          new EarlierRows(
              outputFile, addResults(inputs, folder, client), collusion, client, output);
      JobPackage job = source.prepareSweep(inputs, table, earlier, folder.tasks, output);
      output.note(table.inWords() + " This is " + job.title() + ".");
      earlier.tell();
      client.deduct(Startup.elapsed());
      try (var _ = new OnInterrupt(() -> output.note("\nThe grid keeps working. " + AGAIN))) {
        Hash sweep = earlier.wholeSweep();
        Draft draft = options.draft(job, client).withSources(earlier.sources()).keepingFiles();
        Hash id = save(draft, sweep, folder, client);
        folder.markSaved(sweep);
        output.note("Saved as " + id.hex());
        return follow(
            id, new Failures.Code(job.jar(), job.inputs()), table, folder, earlier, client);
      } catch (GridException.NoAnswer e) {
        throw new Problem(Exit.NO_ANSWER, e.getMessage() + ". " + AGAIN);
      }
    } catch (CsvParseException e) {
      throw Spreadsheet.badQuotes(tableFile, e);
    }
  }

  /**
   * Gives what stands for all the inputs. That has a result's job, and not its place in the tree,
   * which changes when that job ends.
   */
  private Hash addResults(InputPacker files, SweepFolder folder, GridClient client)
      throws IOException, RefusedJob {
    Hasher all = Hasher.of("sweep inputs 1");
    try (ProgressBar bar = new ProgressBar("Reading", output)) {
      all.add(files.pack(bar).tree());
    } catch (Malformed changed) {
      throw new RefusedJob(String.valueOf(changed.getMessage()));
    }
    settings
        .addResults(files, client, it -> folder.input(it, client.resolve(it)), folder.awaited())
        .forEach((name, job) -> all.add(name.getBytes(UTF_8)).add(job));
    return all.hash();
  }

  /** The output may lie among the job's files, but may replace only an earlier output there. */
  private void requireNoSourceAsOutput() throws IOException {
    if (!Files.isRegularFile(outputFile)) {
      return;
    }
    for (Path path : source.paths()) {
      if (Files.exists(path)
          && (Files.isSameFile(path, outputFile)
              || (outputFile.toRealPath().startsWith(path.toRealPath())
                  && !SweepOutput.isOne(outputFile)))) {
        throw Problem.usage(
            "--output would overwrite " + outputFile + ", which is among the job's code or inputs");
      }
    }
  }

  /** Takes up the job of an earlier command if it is the same, and resumes one that broke off. */
  private Hash save(Draft draft, Hash sweep, SweepFolder folder, GridClient client)
      throws IOException {
    JobRecord earlier = folder.signed();
    if (earlier == null) {
      return saveNew(draft, folder, client);
    }
    Hash id = Job.idOf(earlier.getSubmission().getBody());
    Submission.Body had = earlier.getSubmission().getBody();
    if (!had.getOwnerKey().equals(grid.profile(output).identity().owner().bytes())) {
      output.note("The last sweep, " + id + ", is another member's, so this is a new one.");
      return saveNew(draft, folder, client);
    } else if (!hasSameTasks(had, draft.body())) {
      // Known values are part of a job, and others may be to be had by now.
      if (folder.isSaved(sweep) && hasSameSettings(had, draft.body()) && goesOn(id, client)) {
        output.note("Going on with the sweep " + id);
        return id;
      }
      output.note(
          "The job, the table or the release has changed, so this is a new sweep. To stop the last: quarry cancel "
              + id);
      return saveNew(draft, folder, client);
    }
    try {
      send(new Ticket(earlier, draft.chunks(), draft.inputs()), client);
    } catch (GridException.Refused gone) {
      output.note("This is a new sweep, since the grid refuses the last: " + gone.getMessage());
      return saveNew(draft, folder, client);
    }
    output.note("Going on with the sweep " + id);
    cancelReplaced(folder, client);
    JobStatus status = client.status(id);
    Draft wanted = draft.body().getName().isEmpty() ? draft.withName(had.getName()) : draft;
    Submission.Body asked = wanted.body();
    boolean isRenamed = !asked.getName().equals(had.getName());
    if (status.hasValue()) {
      // A signed job keeps its name, and one that has its value cannot be resumed.
      return isRenamed ? saveNew(wanted, folder, client) : id;
    }
    if (!status.chain().hasEnded()) {
      if (hasSameSettings(had, asked)) {
        return id;
      }
      output.note(
          "Its name, priority or memory has changed, so a new job takes over its work, and then it is cancelled.");
    }
    Draft resumed =
        client
            .successor(status, wanted)
            .withName(asked.getName())
            .withPriority(asked.getPriority())
            .withMemoryMib(asked.getMemoryMib());
    Hash successor = saveNew(resumed, folder, client);
    cancelReplaced(folder, client);
    return successor;
  }

  /** Call it once the folder's job is saved. The command that saved it may have ended before. */
  private void cancelReplaced(SweepFolder folder, GridClient client) throws IOException {
    ByteString replaced = requireNonNull(folder.signed()).getSubmission().getBody().getResumes();
    if (replaced.isEmpty()) {
      return;
    }
    try {
      client.cancel(Hash.from(replaced));
    } catch (GridException e) {
      output.note(
          "The job that this one replaces may still run (%s). To stop it: quarry cancel %s"
              .formatted(e.getMessage(), Hash.from(replaced)));
    }
  }

  private static boolean goesOn(Hash id, GridClient client) throws IOException {
    try {
      JobStatus status = client.status(id);
      return status.hasValue() || !status.chain().hasEnded();
    } catch (GridException forgotten) {
      return false;
    }
  }

  private static boolean hasSameSettings(Submission.Body had, Submission.Body asked) {
    return (asked.getName().isEmpty() || asked.getName().equals(had.getName()))
        && asked.getPriority() == had.getPriority()
        && asked.getMemoryMib() == had.getMemoryMib();
  }

  private static boolean hasSameTasks(Submission.Body one, Submission.Body other) {
    return one.getCode().equals(other.getCode())
        && one.getInputTree().equals(other.getInputTree())
        && one.getRuntime().equals(other.getRuntime())
        && one.getCollusion() == other.getCollusion();
  }

  private Hash saveNew(Draft draft, SweepFolder folder, GridClient client) throws IOException {
    try (ProgressBar bar = new ProgressBar("Sending", output)) {
      return client.submit(draft, ticket -> folder.keep(ticket.record()), bar);
    }
  }

  private void send(Ticket ticket, GridClient client) throws IOException {
    try (ProgressBar bar = new ProgressBar("Sending", output)) {
      client.retry(ticket, bar);
    }
  }

  /** {@code early} counts the rows that were written before the job had its outcome. */
  private record Written(PartialResult rest, int early, int rows, int errors, int firstFailed) {}

  private int follow(
      Hash id,
      Failures.Code code,
      SweepTable table,
      SweepFolder folder,
      EarlierRows earlier,
      GridClient client)
      throws IOException, InterruptedException {
    Path file = folder.rowsSoFar();
    if (!file.equals(outputFile)) {
      output.note(
          "%s stays until all new rows are there. They go to %s.".formatted(outputFile, file));
    }
    Written written;
    try (SweepOutput rows = new SweepOutput(file, table)) {
      Follower follower = new Follower(client, output);
      JobStatus end =
          convicted.applyTo(
              follower.await(id, AGAIN, status -> addRows(status, rows, follower, client)));
      if (end.isWithheld()) {
        if (end.chain().hasEnded()) {
          folder.forget();
        }
        return withhold(end, file);
      }
      written = finish(rows, file, end, client);
    }
    JobStatus end = written.rest().status();
    boolean isWhole = end.hasValue();
    if (isWhole && written.early() > 0 && WholeFiles.isReplaceable(file)) {
      // A part that was read early may have been done again since, after a lie was proven.
      file = folder.rows;
      try (SweepOutput rows = new SweepOutput(file, table)) {
        written = finish(rows, file, end, client);
      }
    }
    if (isWhole && !file.equals(outputFile)) {
      if (written.errors() > 0) {
        folder
            .saveLostValues()
            .ifPresent(copy ->
                output.note(
                    "Rows have failed that had not before, so the earlier output is kept as "
                        + copy
                        + "."));
      }
      folder.publishRows();
      file = outputFile;
    }
    if (written.errors() > 0) {
      String how = Failures.describeRowQuickly(code, written.firstFailed());
      output.note(
          "The first row that failed is number %1$d%2$s\nTo run it here, as it is or with mended code: quarry replay %3$s --row %1$d [--with JOB]"
              .formatted(written.firstFailed() + 1, how.isEmpty() ? "." : ": " + how, id));
    }
    int status = report(written, file);
    // Last, since a command that is killed before it has reported will be run again.
    if (end.hasValue() && end.chain().hasEnded()) {
      folder.forget();
      earlier.remember(id);
      if (written.errors() == 0) {
        dropFiles(end, client);
      }
    }
    return status;
  }

  /** They were kept in case a row failed. */
  private void dropFiles(JobStatus end, GridClient client) throws IOException {
    try {
      client.dropFiles(end.chain());
    } catch (GridException e) {
      output.note(
          "The grid may still keep this sweep's files (%s). To free their room: quarry cancel --drop-files %s"
              .formatted(e.getMessage(), end.chain().id()));
    }
  }

  private int withhold(JobStatus end, Path file) {
    ConvictedOption.warn(end, output);
    output.note("Any rows in " + file + " were written before that was known.");
    output.answerScripts(JobJson.result(end));
    return Exit.CONVICTED;
  }

  private static Written finish(SweepOutput rows, Path file, JobStatus end, GridClient client)
      throws IOException {
    int early = rows.written();
    PartialResult rest = client.partial(end, early, Integer.MAX_VALUE);
    rows.finish(rest);
    if (!rows.isOnDisk()) {
      throw Problem.usage(
          "another program has changed "
              + file
              + ", so it may lack rows. To write it anew, run the same command again.");
    }
    return new Written(rest, early, rows.written(), rows.errors(), rows.firstFailed());
  }

  private void addRows(JobStatus status, SweepOutput rows, Follower follower, GridClient client) {
    long startNanos = System.nanoTime();
    if (startNanos - nextReadNanos < 0) {
      return;
    }
    try {
      PartialResult news = client.partial(status, rows.written(), Integer.MAX_VALUE);
      if (news.total() != null) {
        follower.lead(ProgressText.rows(rows.written() + news.finished(), news.total(), status));
      }
      rows.add(news);
    } catch (GridException e) {
      // These rows come with a later read, or with the job's value.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    nextReadNanos = startNanos + Math.max(READ_GAP_NANOS, 4 * (System.nanoTime() - startNanos));
  }

  private int report(Written written, Path file) {
    PartialResult rest = written.rest();
    JobStatus end = rest.status();
    Map<String, @Nullable Object> object = rest.about();
    if (!end.hasValue()) {
      output.note(
          object.containsKey("error")
              ? "The sweep failed as a whole: " + object.get("error")
              : "The sweep "
                  + (end.chain().hasEnded()
                      ? "was " + JobJson.cancelled(end) + ". "
                      : "broke off. ")
                  + AGAIN);
    }
    output.note(Results.assurance(end.chain()));
    ConvictedOption.warn(end, output);
    Results.warnIfNotFinal(end, output);
    object.put("rows", written.rows());
    object.put("errors", written.errors());
    object.put("file", file.toString());
    output.answer(
        object,
        "Rows in %s: %,d with a value, %,d with an error"
            .formatted(file, written.rows() - written.errors(), written.errors()));
    int status = Results.exitStatus(end.chain());
    return status == Exit.OK && written.errors() > 0 ? Exit.FAILED : status;
  }
}
