package quarry.cli.job;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quarry.runtime.sandbox.support.Parameter;
import quarry.runtime.sandbox.support.Parameter.Kind;

/** A random table, and its text as one of the usual programs saves it. */
final class SavedTable {
  private static final List<String> NAMES = List.of("rate", "steps", "dose", "label", "n", "note");
  private static final List<String> WORDS =
      List.of("water", "a, b", "x;y", "two words", "two\nlines", " é ", "", "5 mg", "-ve", "007");
  private static final List<String> LIKE_NUMBERS =
      List.of("1.1", "12.345", "10.100", "1,2", "100,200", "3", "1.2.3");

  /** Which cells are in quotes even if they need none. */
  private enum Quotes {
    NONE,
    TEXTS,
    ALL
  }

  /** Whether each row begins with its number, and whether the header has a blank for that. */
  private enum Index {
    NONE,
    BLANK_TITLE,
    NO_TITLE
  }

  private record Style(char separator, char mark, Quotes quotes, Index index) {}

  /** Those of pandas, of R's write.csv, write.csv2 and write.table, and of LibreOffice. */
  private static final List<Style> DEFAULTS =
      List.of(
          new Style(',', '.', Quotes.NONE, Index.BLANK_TITLE),
          new Style(',', '.', Quotes.TEXTS, Index.BLANK_TITLE),
          new Style(';', ',', Quotes.TEXTS, Index.BLANK_TITLE),
          new Style(' ', '.', Quotes.TEXTS, Index.NO_TITLE),
          new Style(',', '.', Quotes.NONE, Index.NONE),
          new Style(',', ',', Quotes.NONE, Index.NONE));

  /** A column's cells, as a job should get them. */
  record Data(Parameter parameter, List<String> cells, boolean isLikeNumbers) {}

  final List<Data> columns = new ArrayList<>();
  final List<Data> read;
  final boolean isDefault;
  final String text;

  private final Random random;
  private final Style style;

  SavedTable(long seed) {
    random = new Random(new Random(seed).nextLong());
    isDefault = random.nextBoolean();
    style =
        isDefault
            ? pick(DEFAULTS)
            : new Style(
                pick(List.of(',', ';', '\t')),
                pick(List.of('.', ',')),
                pick(List.of(Quotes.values())),
                pick(List.of(Index.values())));
    List<String> names = new ArrayList<>(NAMES);
    Collections.shuffle(names, random);
    int rows = 1 + random.nextInt(4);
    for (String name : names.subList(0, 1 + random.nextInt(4))) {
      columns.add(column(name, rows));
    }
    Data surely = pick(columns);
    read = columns.stream().filter(it -> it.equals(surely) || random.nextBoolean()).toList();
    text = written(rows);
  }

  private Data column(String name, int rows) {
    Kind kind = pick(List.of(Kind.TEXT, Kind.WHOLE, Kind.FRACTION, Kind.FRACTION));
    boolean isLikeNumbers = kind == Kind.TEXT && random.nextInt(3) == 0;
    int least = pick(List.of(-2_000_000, 0, 1000, 1000));
    int step = pick(List.of(1, 1, 10, 250, 1000));
    List<String> cells = new ArrayList<>();
    for (int i = 0; i < rows; i++) {
      long number =
          random.nextLong(least, pick(List.of(9000L, 900_000L, 90_000_000L))) / step * step;
      cells.add(
          switch (kind) {
            case WHOLE -> Long.toString(number);
            case FRACTION -> BigDecimal.valueOf(number, 3).stripTrailingZeros().toPlainString();
            default -> pick(isLikeNumbers ? LIKE_NUMBERS : WORDS);
          });
    }
    // A row of only empty cells is no row.
    if (columns.isEmpty()) {
      cells.replaceAll(it -> it.isEmpty() ? "none" : it);
    }
    return new Data(new Parameter(name, kind, false, false, false), cells, isLikeNumbers);
  }

  private String written(int rows) {
    String end = pick(List.of("\n", "\r\n"));
    List<String> lines = new ArrayList<>();
    if (!isDefault && random.nextInt(4) == 0) {
      lines.add(pick(List.of("Trial 7", "sep=" + style.separator, "\"By Kim, in March\"" + end)));
    }
    List<String> header = new ArrayList<>();
    if (style.index == Index.BLANK_TITLE) {
      header.add(quoted("", true));
    }
    columns.forEach(it -> header.add(quoted(it.parameter.name(), true)));
    lines.add(joined(header));
    List<DecimalFormat> formats = columns.stream().map(this::formatOf).toList();
    for (int row = 0; row < rows; row++) {
      List<String> cells = new ArrayList<>();
      if (style.index != Index.NONE) {
        cells.add(quoted(Integer.toString(row + 1), true));
      }
      for (int i = 0; i < columns.size(); i++) {
        String cell = columns.get(i).cells.get(row);
        boolean isText = columns.get(i).parameter.kind() == Kind.TEXT;
        cells.add(quoted(isText ? cell : formats.get(i).format(new BigDecimal(cell)), isText));
      }
      lines.add(joined(cells));
    }
    return lines.stream().map(it -> it + end).collect(Collectors.joining());
  }

  private DecimalFormat formatOf(Data column) {
    boolean isWhole = column.parameter.kind() == Kind.WHOLE;
    // A whole fraction such as 1.234 between commas has the very bytes of pandas' 1.234.
    List<String> formats = isWhole ? List.of("0", "#,##0") : List.of("0.###", "0.000", "#,##0.0##");
    DecimalFormat format =
        new DecimalFormat(
            isDefault ? formats.getFirst() : pick(formats),
            DecimalFormatSymbols.getInstance(style.mark == ',' ? Locale.GERMANY : Locale.US));
    format.setRoundingMode(RoundingMode.UNNECESSARY);
    return format;
  }

  private String quoted(String cell, boolean isText) {
    boolean isQuoted =
        style.quotes == Quotes.ALL
            || (style.quotes == Quotes.TEXTS && isText)
            || IntStream.of(style.separator, '\n').anyMatch(it -> cell.indexOf(it) >= 0);
    return isQuoted ? '"' + cell + '"' : cell;
  }

  private String joined(List<String> cells) {
    return String.join(String.valueOf(style.separator), cells);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
