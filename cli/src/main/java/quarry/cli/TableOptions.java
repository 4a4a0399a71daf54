package quarry.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how a table is laid out, in place of what it shows. */
public final class TableOptions {
  /** Each is rarer within a cell than the one before. */
  static final String USUAL_SEPARATORS = ",;\t";

  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
      description = "What separates the columns: a character, or tab (default: , or ; or tab).")
  @Nullable String delimiter;

  @Option(
      names = "--header-line",
      paramLabel = "N",
      description = "The line of the table's header (default: the row that names the columns).")
  @Nullable Integer headerLine;

  public @Nullable Integer headerLine() {
    return headerLine;
  }

  /** Those that the table may have. */
  String separators() {
    if (delimiter == null) {
      return USUAL_SEPARATORS;
    } else if (delimiter.equals("tab") || delimiter.equals("\\t")) {
      return "\t";
    } else if (!delimiter.matches("[^\"#\r\n]") || delimiter.length() > 1) {
      throw Problem.usage("--delimiter takes tab, or one character such as ',' or ';'");
    }
    return delimiter;
  }
}
