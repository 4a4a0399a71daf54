package quarry.cli;

import java.util.List;
import java.util.regex.Pattern;
import quarry.cli.Spreadsheet.Cells;

/** The signs that a table's commas part no columns, but lie within one column of fractions. */
final class DecimalCommas {
  private static final Pattern DECIMAL_COMMA =
      Pattern.compile("[-+]?(\\d+|[1-9]\\d{0,2}([.'\\h]\\d{3})+),\\d+([eE][-+]?\\d+)?");
  private static final Pattern PARTING_COMMA = Pattern.compile("(?<!\\d),|,(?!\\d)|,.*,");
  private static final String BASE_UNIT =
      "([pnuµμmcdkMG]?(g|l|L|m|s|M|mol|Hz|Pa|J|W|V|A|N|eV)[23²³]?|h|d|min|sec|K|°[CF]?|%|ppm|rpm|bar|EUR|€)";
  private static final Pattern UNIT = Pattern.compile(BASE_UNIT + "(/" + BASE_UNIT + "){0,2}");
  private static final Pattern CAPTION = Pattern.compile("\\p{Lu}\\p{Ll}.*");

  /** After any other word, one letter is more likely a variable. */
  private static final Pattern WITH_ITS_LETTER =
      Pattern.compile(
          "(Time|Duration|Period),[shd]|(Mass|Weight|Dose),g|(Length|Distance|Height|Width|Depth|Radius),m"
              + "|Volume,[lL]|Temp(erature)?,K|Force,N|Voltage,V|Current,A|Power,W|Energy,J");

  private static final String LABEL =
      "(id|no|nr|number|index|row|run|seed|trial|rep|repeat|replicate|sample|label|group|batch|case|count|steps|iterations|expected)";

  /** What rows are numbered by. No unit is among them, so neither a day nor a year. */
  private static final String NUMBERED =
      "(patient|subject|participant|person|student|user|animal|mouse|rat|cohort|arm|site|station|plate|well|sensor|channel|experiment|session|scenario|condition|block|fold|round|epoch|iteration|step|class|category|type|version|age|sex|idx|num|reps|runs|trials|repeats|replicates|seeds)";

  /** Headers whose second title is surely a column's. One that is missing here costs a refusal. */
  private static final Pattern WITH_A_LABEL =
      Pattern.compile("(?i)x,y|.*,(n|%2$s|(.*[\\h_-]|%1$s|%2$s)?%1$s)".formatted(LABEL, NUMBERED));

  /** Headers whose second title only says more about the first. */
  private static final Pattern WITH_A_QUALIFIER =
      Pattern.compile(
          "(?i:.*,((hour|dai|week|month|year)ly|("
              + BASE_UNIT
              + "[\\h_-])?per[\\h_-].+|in\\h"
              + BASE_UNIT
              + "))"
              + "|(?i:dose|mass|weight|time|duration|length|distance|volume|concentration),(?=..)"
              + UNIT.pattern());

  private DecimalCommas() {}

  /** Whether nothing but its comma says that the header has two titles. */
  static boolean mayBeOneTitle(List<String> titles) {
    return !WITH_A_LABEL.matcher(firstTwo(titles)).matches();
  }

  private static String firstTwo(List<String> titles) {
    return CsvLine.trimmed(titles.getFirst()) + "," + CsvLine.trimmed(titles.get(1));
  }

  /** Whole numbers and a module's arguments need a plainer sign, as "n,ms" is common there. */
  static boolean isOneTitle(List<String> titles, Cells cells) {
    String second = CsvLine.trimmed(titles.get(1));
    boolean takesFractions = cells == Cells.TEXT || cells == Cells.WITH_COMMAS;
    return (cells != Cells.PLAIN && titles.get(1).startsWith(" "))
        || (cells != Cells.PLAIN && WITH_A_QUALIFIER.matcher(firstTwo(titles)).matches())
        || (cells != Cells.PLAIN
            && mayBeOneTitle(titles)
            && CAPTION.matcher(titles.getFirst()).matches()
            && second.matches("\\p{Ll}.*"))
        || (second.matches("[a-zA-Z]")
            ? WITH_ITS_LETTER.matcher(firstTwo(titles)).matches()
            : UNIT.matcher(second).matches()
                && (takesFractions || CAPTION.matcher(titles.getFirst()).matches()));
  }

  static boolean isOneFraction(CsvLine row) {
    return !row.hasQuotes() && DECIMAL_COMMA.matcher(joined(row)).matches();
  }

  static boolean hasPartingComma(CsvLine row) {
    return row.width() > 1 && PARTING_COMMA.matcher(joined(row)).find();
  }

  static String decimalsOf(CsvLine row) {
    return row.width() > 1 ? CsvLine.trimmed(row.cells().get(1)) : "";
  }

  private static String joined(CsvLine row) {
    return CsvLine.trimmed(String.join(",", row.cells()));
  }
}
