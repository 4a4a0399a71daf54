package quarry.cli.job;

import java.util.regex.Pattern;

/**
 * A spreadsheet runs text that begins with a sign as a formula, unless it follows an apostrophe.
 * Such text gets one more even if it has some, so that taking one off gives back what it was.
 */
final class Apostrophes {
  private static final Pattern FORMULA = Pattern.compile("'*+(?:\\s*[-=+@]|[\t\r])");

  private Apostrophes() {}

  static String guard(String text) {
    return FORMULA.matcher(text).lookingAt() ? "'" + text : text;
  }

  static boolean isGuarded(String cell) {
    return cell.startsWith("'") && FORMULA.matcher(cell).lookingAt();
  }

  static String unguard(String cell) {
    return isGuarded(cell) ? cell.substring(1) : cell;
  }
}
