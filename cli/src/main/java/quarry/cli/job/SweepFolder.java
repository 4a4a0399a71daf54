package quarry.cli.job;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import quarry.cli.Problem;
import quarry.peer.keys.Presence;
import quarry.peer.keys.WholeFiles;
import quarry.wire.JobRecord;

/** What an unfinished sweep keeps beside its output. Only its signed job outlasts the command. */
final class SweepFolder implements AutoCloseable {
  /** A copy, since the user may edit the table while its sweep runs. */
  final Path table;

  final Path tasks;
  private final Path output;
  private final Path folder;
  private final Path job;
  private final Path lockFile;
  private final FileChannel lock;

  SweepFolder(Path output) throws IOException {
    this.output = output;
    folder = Files.createDirectories(Path.of(output + ".sweep"));
    table = folder.resolve("table");
    tasks = folder.resolve("tasks");
    job = folder.resolve("job");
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

  /** Call it before any peer gets the job. */
  void keep(JobRecord signed) {
    try {
      WholeFiles.write(job, signed::writeTo);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void forget() throws IOException {
    Files.deleteIfExists(job);
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      Files.deleteIfExists(table);
      Files.deleteIfExists(tasks);
      Files.deleteIfExists(lockFile);
    }
    // This fails while it has a job.
    folder.toFile().delete();
  }
}
