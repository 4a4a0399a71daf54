package quarry.cli.job;

import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Iterator;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.cli.Problem;
import quarry.cli.Spreadsheet;
import quarry.cli.Spreadsheet.Cells;
import quarry.runtime.codec.ByteOrderMark;
import quarry.runtime.job.Sweep;

/** A sweep's table. It is read once for the tasks and once for the output, and never held. */
final class SweepTable implements Sweep.Source, AutoCloseable {
  private final Path name;
  private final Path copy;
  private final Charset charset;
  private final String start;
  private Spreadsheet.@Nullable Layout layout;
  private Stream<Spreadsheet.Row> reading = Stream.empty();

  /** Programs that quote every cell write an empty row as "","". If that can be data, it is. */
  private boolean takesBlankRows;

  SweepTable(Path file, Path copy) throws IOException {
    this.name = file;
    this.copy = copy;
    if (Files.isDirectory(file)) {
      throw Problem.usage("the table " + file + " is a folder");
    }
    try (InputStream in = Files.newInputStream(file)) {
      Files.copy(in, copy, StandardCopyOption.REPLACE_EXISTING);
    }
    try (InputStream in = Files.newInputStream(copy)) {
      byte[] head = in.readNBytes(Long.BYTES);
      charset = ByteOrderMark.charsetOf(head);
      start = new String(head, charset);
    }
  }

  @Override
  public Sweep.Table open(SequencedMap<String, Class<?>> types) throws IOException {
    Set<String> components = types.keySet();
    Function<String, Cells> cellsUnder =
        title ->
            types.entrySet().stream()
                .filter(it -> Sweep.names(title, it.getKey()))
                .map(it -> cellsOf(it.getValue()))
                .findFirst()
                .orElse(Cells.UNREAD);
    layout =
        components.isEmpty()
            ? Spreadsheet.layoutOf(name, this::text)
            : Spreadsheet.typedLayoutOf(
                name, this::text, String.join("\" or \"", components), cellsUnder);
    takesBlankRows =
        titles().size() == 1
            || (!components.isEmpty()
                && components.stream()
                    .filter(it -> titles().stream().anyMatch(title -> Sweep.names(title, it)))
                    .allMatch(it -> mayBeBlank(requireNonNull(types.get(it)))));
    if (titles().size() == 1 && cellsUnder.apply(titles().getFirst()) == Cells.TEXT) {
      layout.requireNoLineOfSpaces(name, text());
    }
    if (layout.separator() != ';') {
      List<Cells> columns =
          titles().stream()
              .map(components.isEmpty() ? _ -> Cells.WITH_COMMAS : cellsUnder)
              .toList();
      ThousandsPoints.requireNone(name, columns, layout.separator(), rows());
    }
    return new Sweep.Table(titles(), rows(), layout.separator() == ';');
  }

  private static Cells cellsOf(Class<?> type) {
    if (type.isArray()) {
      return cellsOf(type.getComponentType()) == Cells.TEXT ? Cells.TEXT : Cells.WITH_COMMAS;
    } else if (mayBeBlank(type)) {
      return Cells.TEXT;
    }
    return Sweep.FRACTIONS.contains(type) ? Cells.WITH_COMMAS : Cells.PLAIN;
  }

  private static boolean mayBeBlank(Class<?> type) {
    return type.isArray()
        || Set.of(String.class, char.class, Character.class, List.class).contains(type);
  }

  /** Some spreadsheets need one to read UTF-8. */
  boolean hasByteOrderMark() {
    return !charset.name().equals("UTF-8") || !ByteOrderMark.strip(start).equals(start);
  }

  List<String> titles() {
    return requireNonNull(layout).titles();
  }

  /** From the first again. */
  Iterator<Sweep.Row> rows() throws IOException {
    close();
    reading = requireNonNull(layout).rows(name, text());
    return reading
        .filter(row -> takesBlankRows || !row.cells().stream().allMatch(String::isEmpty))
        .map(row -> new Sweep.Row(row.line(), row.cells()))
        .iterator();
  }

  private BufferedReader text() throws IOException {
    return ByteOrderMark.skip(
        new BufferedReader(new InputStreamReader(Files.newInputStream(copy), charset)));
  }

  @Override
  public void close() {
    reading.close();
  }
}
