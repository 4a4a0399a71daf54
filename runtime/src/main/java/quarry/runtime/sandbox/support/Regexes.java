package quarry.runtime.sandbox.support;

import java.lang.invoke.MethodHandle;
import java.util.Scanner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Regular expressions for jobs. Backtracking can be exponential, so each look at the text pays. */
public final class Regexes {
  private static final String SPECIAL = ".$|()[{^?*+\\";
  private static final int LOOK_FUEL = 20;
  private static final int COMPILE_FUEL_PER_CHAR = 500;
  private static final MethodHandle TEXT = JdkFields.getter(Matcher.class, "text");
  private static final MethodHandle SET_TEXT = JdkFields.setter(Matcher.class, "text");
  private static final MethodHandle MATCHER = JdkFields.getter(Scanner.class, "matcher");

  /** A view and no copy, since a matcher sees later changes to its text. */
  private record MeteredText(CharSequence text) implements CharSequence {
    @Override
    public char charAt(int index) {
      Meter.current().tick(LOOK_FUEL);
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text.toString();
    }
  }

  private Regexes() {}

  public static Pattern compile(String regex) {
    return compile(regex, 0);
  }

  public static Pattern compile(String regex, int flags) {
    Meter.current().charge((long) COMPILE_FUEL_PER_CHAR * regex.length());
    try {
      return Pattern.compile(regex, flags);
    } catch (PatternSyntaxException e) {
      if (e.getDescription().startsWith("Stack overflow")) {
        throw new StackOverflowError();
      }
      throw e;
    }
  }

  public static Matcher matcher(Pattern pattern, CharSequence text) {
    return pattern.matcher(new MeteredText(text));
  }

  /** The scanner's matcher has just been given its buffer. */
  static void meter(Scanner scanner) {
    Object matcher = JdkFields.read(MATCHER, scanner);
    JdkFields.write(
        SET_TEXT, matcher, new MeteredText((CharSequence) JdkFields.read(TEXT, matcher)));
  }

  public static boolean matches(String text, String regex) {
    return matcher(compile(regex), text).matches();
  }

  public static String replaceAll(String text, String regex, String replacement) {
    return replaceAll(matcher(compile(regex), text), replacement);
  }

  /** The result may be far longer than the text, so it pays as it grows. */
  public static String replaceAll(Matcher matcher, String replacement) {
    if (!matcher.reset().find()) {
      return JdkFields.read(TEXT, matcher).toString();
    }
    StringBuilder result = new StringBuilder();
    do {
      Costs.limit(result.length());
      matcher.appendReplacement(result, replacement);
      Meter.allocate(replacement.length());
    } while (matcher.find());
    return matcher.appendTail(result).toString();
  }

  public static String replaceFirst(String text, String regex, String replacement) {
    return matcher(compile(regex), text).replaceFirst(replacement);
  }

  public static String[] split(String text, String regex) {
    return split(text, regex, 0);
  }

  public static String[] split(String text, String regex, int limit) {
    if (!isOneCharacter(regex)) {
      return split(compile(regex), text, limit);
    }
    // The JDK compiles nothing for these.
    Meter.current().charge((long) LOOK_FUEL * text.length());
    return text.split(regex, limit);
  }

  private static boolean isOneCharacter(String regex) {
    return regex.length() == 1
        ? !SPECIAL.contains(regex)
        : regex.length() == 2 && regex.charAt(0) == '\\' && SPECIAL.indexOf(regex.charAt(1)) >= 0;
  }

  public static String[] split(Pattern pattern, CharSequence text) {
    return split(pattern, text, 0);
  }

  public static String[] split(Pattern pattern, CharSequence text, int limit) {
    return pattern.split(new MeteredText(text), limit);
  }
}
