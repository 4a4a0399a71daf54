package quarry.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import quarry.cli.OnInterrupt;
import quarry.peer.client.EscapingWriter;
import quarry.peer.client.Json;
import quarry.peer.client.PartialResult;
import quarry.runtime.job.Sweep;

/** Writes a sweep's rows in their order, each with its value or error. */
final class SweepOutput implements AutoCloseable {
  /** The titles that it adds. */
  static final List<String> ANSWERS = List.of("value", "error");

  private static final Pattern NUMBERS =
      Pattern.compile(
          "(?:\\s*+[-+]?+(?:[\\d._]++(?:[eE][-+]?+\\d++)?+|(?i:infinity|inf|nan))\\s*+(?:,|$))++");

  private static final Pattern HEADER_END = Pattern.compile(",value,error\\R");
  private static final int MAX_HEADER_BYTES = 1 << 20;

  private final Path file;
  private final CRC32 checksum = new CRC32();

  /** Not a pipe or a device. */
  private final boolean isRegular;

  private final CsvWriter out;
  private final OutputStream bytes;
  private final WholeRows batch;
  private final OnInterrupt lastRow;
  private final Iterator<Sweep.Row> rows;
  private final int columns;
  private int written;
  private int errors;
  private int firstFailed;

  /** Without quotes, such a row would be read again as no row. */
  private boolean isBlankRow;

  SweepOutput(Path file, SweepTable table) throws IOException {
    rows = table.copiedRows();
    columns = table.titles().size();
    this.file = file;
    bytes = new CheckedOutputStream(Files.newOutputStream(file), checksum);
    isRegular = Files.isRegularFile(file);
    batch = new WholeRows(bytes);
    lastRow = new OnInterrupt(batch::freeze);
    Writer text = new EscapingWriter(new OutputStreamWriter(batch, UTF_8), _ -> false);
    text.write(table.hasByteOrderMark() ? "\uFEFF" : "");
    QuoteStrategy blankRows =
        new QuoteStrategy() {
          @Override
          public boolean quoteEmpty(int line, int field) {
            return isBlankRow;
          }

          @Override
          public boolean quoteValue(int line, int field, String value) {
            return isBlankRow;
          }
        };
    out =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.PLATFORM)
            .quoteStrategy(blankRows)
            .build(text);
    write(table.titles(), ANSWERS.getFirst(), ANSWERS.getLast());
    batch.passOn();
  }

  /** Whether the file is empty or has the header of a sweep's output. */
  static boolean isOne(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      String start = new String(in.readNBytes(MAX_HEADER_BYTES), UTF_8);
      return start.isEmpty() || HEADER_END.matcher(start).find();
    }
  }

  /** Syncs the file, and says whether it has all that was written. An editor may have saved it. */
  boolean isOnDisk() throws IOException {
    if (!isRegular) {
      return true;
    }
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      channel.force(true);
      CRC32 found = new CRC32();
      new CheckedInputStream(Channels.newInputStream(channel), found)
          .transferTo(OutputStream.nullOutputStream());
      return found.getValue() == checksum.getValue();
    } catch (NoSuchFileException gone) {
      return false;
    }
  }

  /** How many rows have their value or error. */
  int written() {
    return written;
  }

  int errors() {
    return errors;
  }

  /** The index of the first row with an error, if there is one. */
  int firstFailed() {
    return firstFailed;
  }

  /** Takes parts from {@link #written} on, up to the first that is missing. */
  void add(PartialResult result) throws IOException {
    if (!result.stretches().isEmpty() && result.stretches().getFirst().getFirst() == written) {
      add(result.parts());
    }
  }

  void add(Iterable<PartialResult.Part> parts) throws IOException {
    try {
      for (PartialResult.Part part : parts) {
        if (part.index() != written) {
          break;
        }
        write(part);
      }
    } finally {
      batch.passOn();
    }
  }

  /** Takes all parts that there will be, and writes the other rows as unfinished. */
  void finish(PartialResult result) throws IOException {
    Iterator<PartialResult.Part> parts = result.parts().iterator();
    PartialResult.Part next = null;
    for (int index = written; rows.hasNext(); index++) {
      next = next == null && parts.hasNext() ? parts.next() : next;
      if (next != null && next.index() == index) {
        write(next);
        next = null;
      } else {
        write(rows.next().cells(), "", "not finished");
      }
    }
    batch.passOn();
  }

  private void write(PartialResult.Part part) throws IOException {
    Map<?, ?> attempt = (Map<?, ?>) requireNonNull(part.value());
    Object error = attempt.get("error");
    if (error == null) {
      write(rows.next().cells(), cellOf(attempt.get("value")), "");
    } else {
      write(rows.next().cells(), "", cellOf(error));
      firstFailed = errors++ == 0 ? part.index() : firstFailed;
    }
    written++;
  }

  private void write(List<String> given, String value, String error) throws IOException {
    List<String> cells = new ArrayList<>();
    for (int i = 0; i < columns; i++) {
      String cell = i < given.size() ? given.get(i) : "";
      cells.add(NUMBERS.matcher(cell).matches() ? cell : Apostrophes.guard(cell));
    }
    cells.add(value);
    cells.add(error);
    isBlankRow = cells.stream().allMatch(String::isBlank);
    out.writeRecord(cells);
    out.flush();
    batch.endRow();
  }

  private static String cellOf(@Nullable Object value) {
    return switch (value) {
      case String text -> Apostrophes.guard(text);
      case Number number -> number.toString();
      case null, default -> Json.write(value);
    };
  }

  @Override
  public void close() throws IOException, InterruptedException {
    try (bytes;
        lastRow) {
      out.close();
    }
  }
}
