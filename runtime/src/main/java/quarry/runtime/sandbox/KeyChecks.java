package quarry.runtime.sandbox;

/**
 * What rewritten code calls while it packs a memo's key, as in {@code row * 100 + column}. Each
 * check holds a part to a range that is the same in every task, so no two tasks can mean different
 * things by one key. {@code bits} is the width of the key.
 */
public final class KeyChecks {
  private KeyChecks() {}

  public static void product(long a, long b, long bits, String place) {
    long product = a * b;
    check(Math.multiplyHigh(a, b) == product >> 63 && fits(product, bits), place);
  }

  public static void shifted(long value, long distance, long bits, String place) {
    long kept = bits - (distance & (bits - 1));
    check(fits(value, kept) || (value > 0 && fits(value, kept + 1)), place);
  }

  public static void masked(long value, long mask, long unused, String place) {
    check((value & mask) == value, place);
  }

  public static void narrowed(long value, long unused, long bits, String place) {
    check(fits(value, bits), place);
  }

  public static void lowSecond(long high, long low, long stride, String place) {
    check(low >= 0 && low < stride, place);
  }

  public static void lowFirst(long low, long high, long stride, String place) {
    lowSecond(high, low, stride, place);
  }

  /** The text of an array or a collection ends where its bracket does. */
  public static void separable(String text, String separator, String place) {
    check(text == null || text.endsWith("]") || !text.contains(separator), place);
  }

  /** A null has the text "null" too, and a dash at the end may be the next number's sign. */
  public static void unmistakable(String text, boolean precedesADash, String place) {
    check(
        text == null || !(text.equals("null") || (precedesADash && text.endsWith("-"))),
        place + ", with a text that is \"null\" or ends in its separator,");
  }

  private static boolean fits(long value, long bits) {
    return bits >= Long.SIZE || value == value << -bits >> -bits;
  }

  private static void check(boolean holds, String place) {
    if (!holds && !Statics.isInitialising()) {
      Statics.own(Meter.current())
          .blame(
              place
                  + " makes the key of a static memo table from parts that do not fit, so two keys"
                  + " could be equal, and no task sees what another leaves in the table. Use a record"
                  + " of the parts as the key, or clear the table at the start of each task");
    }
  }
}
