package quarry.cli.job;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.cli.Problem;
import quarry.core.job.AwaitedJobs;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.peer.keys.Presence;
import quarry.peer.keys.WholeFiles;
import quarry.wire.JobRecord;
import quarry.wire.Submission;

/**
 * What an unfinished sweep keeps beside its output. Only its signed job, what that was made from,
 * and rows that are in no output outlast the command.
 */
final class SweepFolder implements AutoCloseable {
  /** A copy, since the user may edit the table while its sweep runs. */
  final Path table;

  final Path tasks;

  /** Takes the rows in place of an output that must stay until they are all there. */
  final Path rows;

  private final Path output;
  private final Path folder;
  private final Path job;
  private final Path results;
  private final Path saved;
  private final Properties resultIds = new Properties();
  private final Path lockFile;
  private final FileChannel lock;

  SweepFolder(Path output) throws IOException {
    this.output = output;
    folder = Files.createDirectories(Path.of(output + ".sweep"));
    table = folder.resolve("table");
    tasks = folder.resolve("tasks");
    rows = folder.resolve("rows.csv");
    job = folder.resolve("job");
    results = folder.resolve("results");
    saved = folder.resolve("saved");
    lockFile = folder.resolve("lock");
    lock = FileChannel.open(lockFile, CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw Problem.usage("another sweep is writing " + output);
    }
  }

  /** Whether the sweep writes that file. It is then no input, even if it lies among them. */
  boolean owns(Path file) throws IOException {
    return file.toRealPath().startsWith(folder.toRealPath())
        || (Files.exists(output) && Files.isSameFile(file, output));
  }

  @Nullable JobRecord signed() throws IOException {
    return Presence.exists(job) ? JobRecord.parseFrom(Files.readAllBytes(job)) : null;
  }

  /** The jobs whose results the unfinished sweep has waited for. */
  List<Hash> awaited() throws IOException {
    JobRecord signed = signed();
    return signed == null ? List.of() : AwaitedJobs.of(signed.getSubmission().getBody());
  }

  /** The job to read for a reference. A name that the sweep itself has taken means what it did. */
  Hash input(String reference, Hash found) throws IOException {
    JobRecord signed = signed();
    Hash id =
        signed != null && hasTaken(signed, reference, found) ? earlierInput(reference) : found;
    resultIds.setProperty(reference, id.hex());
    return id;
  }

  private static boolean hasTaken(JobRecord signed, String name, Hash found) {
    Submission.Body body = signed.getSubmission().getBody();
    return body.getName().equals(name.strip())
        && (Job.idOf(body).equals(found) || body.getResumes().equals(found.bytes()));
  }

  private Hash earlierInput(String name) throws IOException {
    Properties earlier = new Properties();
    if (Presence.exists(results)) {
      earlier.load(new ByteArrayInputStream(Files.readAllBytes(results)));
    }
    String id = earlier.getProperty(name);
    if (id == null) {
      throw Problem.usage(
          name + " now names this sweep itself: give --input-result the ID of its input");
    }
    return Hash.fromHex(id);
  }

  /** Call it before any peer gets the job. */
  void keep(JobRecord signed) {
    try {
      if (!resultIds.isEmpty()) {
        WholeFiles.write(results, out -> resultIds.store(out, null));
      }
      Files.deleteIfExists(saved);
      WholeFiles.write(job, signed::writeTo);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The grid has saved the job, which is the sweep that this hash stands for. */
  void markSaved(Hash sweep) throws IOException {
    WholeFiles.write(saved, out -> out.write(sweep.toArray()));
  }

  boolean isSaved(Hash sweep) throws IOException {
    return Presence.exists(saved) && Arrays.equals(Files.readAllBytes(saved), sweep.toArray());
  }

  /** Where to write rows as they come. An output that has anything in it is not touched yet. */
  Path rowsSoFar() throws IOException {
    Files.deleteIfExists(rows);
    return Files.isRegularFile(output) && Files.size(output) > 0 ? rows : output;
  }

  /** Copies the output if the new rows have errors in place of its values, and says where to. */
  Optional<Path> saveLostValues() throws IOException {
    if (!Files.isRegularFile(output) || !LostValues.between(output, rows)) {
      return Optional.empty();
    }
    Path copy =
        IntStream.iterate(1, it -> it + 1)
            .mapToObj(it -> folder.resolve("earlier-" + it + ".csv"))
            .filter(it -> !Files.exists(it))
            .findFirst()
            .orElseThrow();
    WholeFiles.write(copy, out -> Files.copy(output, out));
    return Optional.of(copy);
  }

  /** Replaces the output in one step. */
  void publishRows() throws IOException {
    WholeFiles.write(output, out -> Files.copy(rows, out));
    Files.delete(rows);
  }

  void forget() throws IOException {
    Files.deleteIfExists(saved);
    Files.deleteIfExists(job);
    Files.deleteIfExists(results);
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      Files.deleteIfExists(table);
      Files.deleteIfExists(tasks);
      Files.deleteIfExists(lockFile);
    }
    // This fails while it has a job or rows.
    folder.toFile().delete();
  }
}
