package quarry.model.inputs;

import java.text.Normalizer;

/** Systems spell an accent as part of its letter or as a separate mark. Both are one name here. */
public final class InputNames {
  /** The input that a program with a {@code main} reads as its standard input. */
  public static final String STDIN = "stdin";

  /** Text below the first combining mark is composed already, and needs no tables loaded. */
  private static final char FIRST_MARK = 0x300;

  /** No input's name has a longer spelling, and ordering many marks takes a quadratic time. */
  private static final int MAX_CHARS = 2 * InputIndex.MAX_NAME_BYTES;

  private InputNames() {}

  /** The form in which names are stored and looked up: Unicode's NFC. */
  public static String composed(String name) {
    return name.length() > MAX_CHARS || name.chars().allMatch(letter -> letter < FIRST_MARK)
        ? name
        : Normalizer.normalize(name, Normalizer.Form.NFC);
  }
}
