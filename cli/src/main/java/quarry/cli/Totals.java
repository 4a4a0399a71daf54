package quarry.cli;

import java.text.Normalizer;
import java.util.regex.Pattern;

/** The labels that spreadsheets and people write beside a sum, in common languages. */
public final class Totals {
  private static final String TOTAL =
      "(?:(?:grand|sub)[- ]?)?totals?|sous-total|totale|totaal|totalt|gesamt(?:summe|ergebnis)?|insgesamt|(?:zwischen)?summe|ergebnis|razem|celkem|yhteensä|toplam|итого?|всего|合计|总计|合計|総計|小计|小計|합계";

  /** Those that are names too, or parts of names, count only if they stand alone. */
  private static final String ALONE = "sum|summa|suma|soma|somme|count|average|mean|overall|all";

  private static final Pattern LABEL =
      Pattern.compile(
          "(?iU)\\W*(?:(?:.*\\s)?(?:%s)(?:[\\s:(].*)?|(?:%s)(?:\\s*[:(].*|\\sof\\s.*)?|[Σ∑])\\W*"
              .formatted(TOTAL, ALONE));

  private Totals() {}

  public static boolean isLabel(String cell) {
    return LABEL.matcher(Normalizer.normalize(cell, Normalizer.Form.NFKC)).matches();
  }
}
