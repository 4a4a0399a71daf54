package quarry.cli.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.cli.HeaderSearch;
import quarry.cli.Problem;
import quarry.cli.Spreadsheet;
import quarry.cli.TableOptions;
import quarry.runtime.codec.ByteOrderMark;
import quarry.runtime.job.Sweep;
import quarry.runtime.sandbox.support.Parameter;

/** A sweep's table. It is read several times, and never held. */
final class SweepTable implements Sweep.Source, AutoCloseable {
  private static final Pattern NUMERIC = Pattern.compile("(?i)\\d|nan|inf");

  private final Path name;
  private final Path copy;
  private final TableOptions options;
  private final CellOptions cellOptions;
  private final Charset charset;
  private final String start;
  private Spreadsheet.@Nullable Layout layout;
  private @Nullable Decimals decimals;
  private List<Column> columns = List.of();
  private Components components = new Components(List.of());
  private List<String> defaults = List.of();
  private Stream<Spreadsheet.Row> reading = Stream.empty();

  /** Where an earlier sweep's value and error stand, if the new ones replace them. */
  private int replaced = -1;

  /** Null if nothing says what an apostrophe before a sign means. */
  private @Nullable Boolean dropsApostrophes;

  /** Programs that quote every cell write an empty row as "","". If that can be data, it is. */
  private boolean takesBlankRows;

  /** A job's components, as the columns that its table's header names. */
  private record Components(List<Parameter> all) implements HeaderSearch.Columns {
    @Override
    public long namedBy(List<String> titles) {
      return titles.stream().map(this::named).flatMap(Optional::stream).distinct().count();
    }

    @Override
    public boolean mayHold(String title, String cell) {
      return !columnUnder(title).isNumber()
          || NUMERIC.matcher(cell).find()
          || (cell.isBlank() && isOptional(title));
    }

    @Override
    public boolean mayBeOneColumn(List<String> titles) {
      return columnUnder(titles.getFirst()) == Column.FRACTION && named(titles.getLast()).isEmpty();
    }

    Column columnUnder(String title) {
      return all.isEmpty() ? Column.ARGUMENT : named(title).map(Column::of).orElse(Column.UNREAD);
    }

    boolean isOptional(String title) {
      return named(title).filter(Parameter::isOptional).isPresent();
    }

    Optional<Parameter> named(String title) {
      return all.stream()
          .filter(it -> it.name().equals(title.strip()))
          .findFirst()
          .or(() -> all.stream().filter(it -> Sweep.names(title, it.name())).findFirst());
    }
  }

  SweepTable(Path file, Path copy, TableOptions options, CellOptions cellOptions)
      throws IOException {
    this.name = file;
    this.copy = copy;
    this.options = options;
    this.cellOptions = cellOptions;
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
  public Sweep.Table open(List<Parameter> parameters) throws IOException {
    components = new Components(parameters);
    HeaderSearch search = new HeaderSearch(name, this::text, options);
    layout =
        parameters.isEmpty()
            ? search.firstRow()
            : search.naming(parameters.stream().map(Parameter::name).toList(), components);
    columns = new ArrayList<>(layout.titles().stream().map(components::columnUnder).toList());
    dropsApostrophes = cellOptions.dropsApostrophes();
    int answers = earlierAnswers();
    if (answers >= 0) {
      dropsApostrophes = requireNonNullElse(dropsApostrophes, true);
      // A job may read them, as the next stage.
      if (components.namedBy(without(answers, layout.titles()))
          == components.namedBy(layout.titles())) {
        replaced = answers;
        Collections.fill(columns.subList(answers, answers + 2), Column.TEXT);
      }
    }
    List<String> titles = layout.titles();
    takesBlankRows =
        titles().size() == 1
            || IntStream.range(0, titles.size())
                .allMatch(i -> columns.get(i).mayBeBlank() || components.isOptional(titles.get(i)));
    if (columns.equals(List.of(Column.TEXT))) {
      layout.requireNoLineOfSpaces(name, text());
    }
    boolean quotesAll =
        columns.contains(Column.ARGUMENT) && written().allMatch(Decimals::quotesAll);
    decimals =
        new Decimals(
            cellOptions.mark(), layout, columns, answers >= 0, quotesAll, written().iterator());
    return new Sweep.Table(titles(), unlessSummedUp(rows(false)), false);
  }

  @Override
  public void takeDefaults(List<String> components) {
    defaults = components;
  }

  /** The same rows, and a refusal in place of their end if the last may be their total. */
  private Iterator<Sweep.Row> unlessSummedUp(Iterator<Sweep.Row> rows) {
    SumRow sum = new SumRow(without(replaced, columns));
    return new Iterator<>() {
      private long line;

      @Override
      public boolean hasNext() {
        boolean hasNext = rows.hasNext();
        if (!hasNext && options.headerLine() == null && sum.isLast()) {
          throw refusal(
              line,
              "it may be the total of the rows above. Delete it, or keep it as data with --header-line "
                  + requireNonNull(layout).headerLine());
        }
        return hasNext;
      }

      @Override
      public Sweep.Row next() {
        Sweep.Row row = rows.next();
        line = row.number();
        sum.add(row.cells());
        return row;
      }
    };
  }

  /** Where the columns value and error of a sweep's output begin, or -1. No row has both. */
  private int earlierAnswers() throws IOException {
    int at = Collections.lastIndexOfSubList(requireNonNull(layout).titles(), SweepOutput.ANSWERS);
    return at > 0 && written().allMatch(row -> row.cell(at).isEmpty() || row.cell(at + 1).isEmpty())
        ? at
        : -1;
  }

  private static <T> List<T> without(int answers, List<T> cells) {
    List<T> rest = new ArrayList<>(cells);
    if (answers >= 0) {
      rest.subList(Math.min(answers, rest.size()), Math.min(answers + 2, rest.size())).clear();
    }
    return rest;
  }

  /** How the table was read. */
  String inWords() {
    List<String> titles = requireNonNull(layout).titles();
    List<String> converted =
        IntStream.range(0, titles.size())
            .filter(requireNonNull(decimals)::isConverted)
            .mapToObj(titles::get)
            .toList();
    return "Read %s %s%s."
            .formatted(name, layout.inWords(), decimals.hasCommas() ? ", and decimal commas" : "")
        + (replaced >= 0 ? " Its value and error are an earlier sweep's, and are left out." : "")
        + listing(" These columns are copied as numbers, with decimal points: %s.", converted)
        + listing(" These have no column, and take their defaults: %s.", defaults);
  }

  private static String listing(String sentence, List<String> names) {
    return names.isEmpty() ? "" : sentence.replace("%s", String.join(", ", names));
  }

  /** Some spreadsheets need one to read UTF-8. */
  boolean hasByteOrderMark() {
    return !charset.name().equals("UTF-8") || !ByteOrderMark.strip(start).equals(start);
  }

  List<String> titles() {
    return without(replaced, requireNonNull(layout).titles()).stream()
        .map(it -> Boolean.TRUE.equals(dropsApostrophes) ? Apostrophes.unguard(it) : it)
        .toList();
  }

  /** The rows as the output has them, from the first again. */
  Iterator<Sweep.Row> copiedRows() throws IOException {
    return rows(true);
  }

  private Iterator<Sweep.Row> rows(boolean isCopy) throws IOException {
    return written()
        .filter(row -> takesBlankRows || !row.cells().stream().allMatch(String::isEmpty))
        .map(row -> meant(row, isCopy))
        .iterator();
  }

  private Sweep.Row meant(Spreadsheet.Row row, boolean isCopy) {
    List<String> titles = requireNonNull(layout).titles();
    if (titles.size() > 1 && options.headerLine() == null && row.cells().equals(titles)) {
      throw refusal(row, "it repeats the header. Delete it, or keep it as data with --header-line");
    } else if (row.cells().size() > titles.size()) {
      throw refusal(
          row,
          "it has more cells than the header. Give each column a title, and put a list in quotes. If line %d is not the header, or the separator is another, pass --header-line or --delimiter"
              .formatted(layout.headerLine()));
    }
    List<String> cells = new ArrayList<>(row.cells());
    for (int i = 0; i < cells.size(); i++) {
      if (columns.get(i) == Column.FRACTION
          && (cells.get(i).isEmpty() || cells.get(i).equals("NA"))) {
        refuseMissing(row, titles.get(i), titles);
      }
      try {
        String written = unguarded(row, i);
        String plain = requireNonNull(decimals).plain(written, row, i);
        cells.set(i, isCopy && !plain.equals(written) ? Decimals.unmistakable(plain) : plain);
      } catch (Decimals.Doubt doubt) {
        throw refusal(row, String.valueOf(doubt.getMessage()));
      }
    }
    return new Sweep.Row(row.line(), without(replaced, cells));
  }

  /** Of two titles such as t and T, the job may read only one, and the other may have gaps. */
  private void refuseMissing(Spreadsheet.Row row, String title, List<String> titles) {
    if (!components.isOptional(title)
        && titles.stream().filter(it -> Sweep.names(it, title)).count() == 1) {
      throw refusal(
          row,
          title.strip()
              + " has no number. For a missing one, write NaN, as pandas does with na_rep=\"NaN\" and R with na=\"NaN\"");
    }
  }

  private String unguarded(Spreadsheet.Row row, int column) {
    String cell = row.cell(column);
    if (dropsApostrophes != null) {
      return dropsApostrophes ? Apostrophes.unguard(cell) : cell;
    } else if (columns.get(column) != Column.UNREAD && Apostrophes.isGuarded(cell)) {
      throw refusal(
          row,
          "%s may be %s, as a sweep's output writes that. Say which with --apostrophes drop or --apostrophes keep"
              .formatted(cell, Apostrophes.unguard(cell)));
    }
    return cell;
  }

  private Problem refusal(Spreadsheet.Row row, String why) {
    return refusal(row.line(), why);
  }

  private Problem refusal(long line, String why) {
    return Problem.usage(name + ", row " + line + ": " + why);
  }

  private Stream<Spreadsheet.Row> written() throws IOException {
    close();
    reading = requireNonNull(layout).rows(name, text());
    return reading;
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
