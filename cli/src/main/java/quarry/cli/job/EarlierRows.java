package quarry.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.cli.Output;
import quarry.cli.UserFolders;
import quarry.core.client.JobStatus;
import quarry.core.job.SourceJobs;
import quarry.model.Attempts;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Rope;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.PartialResult;
import quarry.runtime.codec.PlainElements;
import quarry.runtime.job.JarCache;
import quarry.runtime.job.Sweep;
import quarry.wire.Stretch;

/**
 * The values of the last sweep that was finished into the same output. The user's cache has only
 * that job's ID and a hash of each row. The values come from its certified result, and so do not
 * depend on what has become of the output.
 */
final class EarlierRows implements Sweep.Memory {
  private static final int MAX_ROWS = 1_000_000;
  private static final long MAX_VALUES_BYTES = 256 << 20;

  /** A sweep names so many before it, so that a client need not find them one after another. */
  private static final int MAX_SOURCES = 16;

  private final JarCache cache = new JarCache(UserFolders.cache(), ".rows");
  private final Hash name;
  private final Hash inputs;
  private final int collusion;
  private final GridClient client;
  private final Output output;
  private final Map<Hash, Integer> indexes = new HashMap<>();
  private final Map<Integer, ByteString> values = new HashMap<>();
  private final ByteArrayOutputStream rows = new ByteArrayOutputStream();
  private final Hasher sweep = Hasher.of("whole sweep 1");

  /** Null if there is none, and once it has been read. */
  private @Nullable Hash unread;

  private int found;
  private List<Hash> sources = List.of();

  EarlierRows(Path outputFile, Hash inputs, int collusion, GridClient client, Output output) {
    String path = outputFile.toAbsolutePath().normalize().toString();
    name = Hasher.of("sweep output 1").add(path.getBytes(UTF_8)).hash();
    this.inputs = inputs;
    this.collusion = collusion;
    this.client = client;
    this.output = output;
    byte[] kept = cache.get(name);
    if (kept != null && kept.length > 0 && !Files.isRegularFile(outputFile)) {
      // This command makes the output anew, and the next must not take it for the deleted one.
      cache.put(name, new byte[0]);
    } else if (kept != null && kept.length > 0) {
      int count = kept.length / Hash.BYTES - 1;
      for (int i = 0; i < count; i++) {
        indexes.put(hashAt(kept, i), i);
      }
      unread = hashAt(kept, count);
      sweep.add(unread);
    }
  }

  private static Hash hashAt(byte[] hashes, int index) {
    return Hash.from(ByteString.copyFrom(hashes, index * Hash.BYTES, Hash.BYTES));
  }

  @Override
  public @Nullable ByteString valueOf(Hash task) throws IOException {
    Hash row = Hasher.of("row with inputs 1").add(task).add(inputs).hash();
    sweep.add(row);
    if (rows.size() < MAX_ROWS * Hash.BYTES) {
      rows.writeBytes(row.toArray());
    }
    Integer index = indexes.get(row);
    if (index != null && unread != null) {
      read(unread);
      unread = null;
    }
    ByteString value = values.get(index);
    found += value == null ? 0 : 1;
    return value;
  }

  /**
   * Stands for all rows, their code and their inputs, and for the last sweep, but not for which of
   * its values were to be had. Call it once, when all rows have been asked for.
   */
  Hash wholeSweep() {
    return sweep.add(collusion).hash();
  }

  /** Call it once all rows have been asked for. */
  void tell() {
    if (found > 0) {
      output.note(
          "Rows that keep their values from the last sweep: %,d. To run them again, delete the output."
              .formatted(found));
    }
  }

  /** The sweeps from which the rows that keep their values may stem. */
  List<Hash> sources() {
    return found > 0 ? sources : List.of();
  }

  /** That job has ended with the values of the rows that were asked for. */
  void remember(Hash job) {
    rows.writeBytes(job.toArray());
    cache.put(name, rows.toByteArray());
  }

  private void read(Hash job) throws IOException {
    try {
      JobStatus status = GridException.Convicted.requireNone(client.status(job));
      if (status.hasValue() && status.chain().job().collusion() >= collusion) {
        read(client.partial(status, 0, MAX_ROWS));
        List<Hash> earlier = SourceJobs.of(status.chain().job().body());
        sources = Stream.concat(Stream.of(job), earlier.stream()).limit(MAX_SOURCES).toList();
      }
    } catch (GridException | UncheckedIOException e) {
      values.clear();
      output.note(
          "All rows run again, since the last sweep's values are not to be had: " + e.getMessage());
    }
  }

  private void read(PartialResult result) {
    long bytes = 0;
    for (Stretch stretch : result.stretches()) {
      PlainElements attempts =
          new PlainElements(Rope.parse(stretch.getValues()), result.payloads());
      int end = stretch.getFirst() + stretch.getCount();
      for (int i = stretch.getFirst() - stretch.getSkipped();
          i < end && bytes < MAX_VALUES_BYTES;
          i++) {
        ByteString value = Attempts.valueIn(attempts.nextEncoded());
        if (value != null) {
          values.put(i, value);
          bytes += value.size();
        }
      }
    }
  }
}
