package quarry.runtime.sandbox.support;

import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.StreamTokenizer;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.Buffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.format.DateTimeFormatter;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.EventObject;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.IllegalFormatConversionException;
import java.util.IntSummaryStatistics;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import org.jspecify.annotations.Nullable;
import quarry.api.Attempt;
import quarry.api.BestMove;
import quarry.api.Solution;
import quarry.api.Witnessed;

/** How jobs turn things into text: with no identity hash, locale or line separator of the host. */
public final class Texts {
  private static final int ELEMENT_FUEL = 100;
  private static final int FORMAT_FUEL = 5_000;

  /** These have the text of what they wrap, which a job's class may define. */
  private static final String READ_ONLY_VIEWS = "java.util.Collections$Unmodifiable";

  private static final Pattern SPECIFIER =
      Pattern.compile("%(?:\\d+\\$)?[-#+ 0,(<]*+(\\d*+)(?:\\.(\\d++))?([a-zA-Z%])");

  private static final Pattern NEW_LINE = Pattern.compile("%(0*[1-9]\\d*\\$)?n");

  /** The JDK's parser would resolve such pairs of fields in the order of their addresses. */
  private static final Pattern RIVAL_WEEK_FIELDS =
      Pattern.compile(
          "(?s)(?=.*(?<![ec])[ec]{1,2}(?![ec]))[^Eec]*+(E++|e++|c++).*[Eec]"
              + "|(?=.*W).*[wY]|(?=.*g).*[WwY]");

  private static final Pattern STANDARD_CHARSET =
      Pattern.compile("(?i)UTF-?8|US-ASCII|ISO-8859-1|UTF-(16|32)(BE|LE)?");

  /** Hands a format argument's text and hash code to the JDK only if it asks for them. */
  private record Shown(Object value) {
    @Override
    public String toString() {
      return valueOf(value);
    }

    @Override
    public int hashCode() {
      return Hashes.hashCode(value);
    }
  }

  private Texts() {}

  public static String valueOf(@Nullable Object object) {
    return object == null ? "null" : toString(object);
  }

  public static String toString(Object object) {
    if (object instanceof BigDecimal) {
      // The number keeps its text, and steps that share it race to store theirs.
      return new String(object.toString());
    }
    return Identity.isPlainValue(object) || JobClassLoader.defined(object.getClass())
        ? object.toString()
        : inheritedText(object);
  }

  public static String toString(@Nullable Object object, String ifNull) {
    return object == null ? ifNull : toString(object);
  }

  /** The text that the JDK would give. */
  public static String inheritedText(Object object) {
    Meter meter = Meter.current();
    int depth = meter.enter(1);
    String text = textOfContents(object);
    meter.leave(depth);
    Meter.allocate(text.length());
    return text;
  }

  private static String textOfContents(Object object) {
    Object wrapped =
        object.getClass().getName().startsWith(READ_ONLY_VIEWS) ? JdkViews.inside(object) : null;
    if (wrapped != null) {
      return toString(wrapped);
    }
    return switch (object) {
      case Collection<?> all when inheritsText(all) ->
          join(all, "[", "]", element -> partOf(all, "Collection", element));
      case Map<?, ?> map when inheritsText(map) ->
          join(
              map.entrySet(),
              "{",
              "}",
              entry ->
                  partOf(map, "Map", entry.getKey()) + "=" + partOf(map, "Map", entry.getValue()));
      case Map.Entry<?, ?> entry when inheritsText(entry) ->
          valueOf(entry.getKey()) + "=" + valueOf(entry.getValue());
      case Solution<?> s -> "Solution[cost=" + s.cost() + ", path=" + valueOf(s.path()) + "]";
      case BestMove<?> b -> "BestMove[score=" + b.score() + ", move=" + valueOf(b.move()) + "]";
      case Attempt<?> a -> "Attempt[value=" + valueOf(a.value()) + ", error=" + a.error() + "]";
      case Witnessed<?, ?> w ->
          "Witnessed[value=" + valueOf(w.value()) + ", witness=" + valueOf(w.witness()) + "]";
      case Optional<?> o -> o.isEmpty() ? "Optional.empty" : "Optional[" + valueOf(o.get()) + "]";
      case Enum<?> constant ->
          JobClassLoader.defined(constant.getDeclaringClass())
              ? constant.name()
              : constant.toString();
      case Class<?> type ->
          getName(type).equals("Lambda")
              ? "class Lambda"
              : type.toString().replace(type.getName(), getName(type));
      case ByteArrayOutputStream bytes -> bytes.toString(StandardCharsets.UTF_8);
      case StringWriter text -> text.getBuffer().toString();
      case EventObject event ->
          getName(event.getClass()) + "[source=" + valueOf(event.getSource()) + "]";
      case ZipEntry entry -> entry.getName();
      case AtomicReference<?> reference -> valueOf(reference.get());
      case IntSummaryStatistics s ->
          summary(s, "d", s.getCount(), s.getSum(), s.getMin(), s.getAverage(), s.getMax());
      case LongSummaryStatistics s ->
          summary(s, "d", s.getCount(), s.getSum(), s.getMin(), s.getAverage(), s.getMax());
      case DoubleSummaryStatistics s ->
          summary(s, "f", s.getCount(), s.getSum(), s.getMin(), s.getAverage(), s.getMax());
      case Throwable thrown -> {
        String message = Thrown.getLocalizedMessage(thrown);
        yield thrown.getClass().getName() + (message == null ? "" : ": " + message);
      }
      default ->
          !JobClassLoader.defined(object.getClass()) && hasStableText(object)
              ? object.toString()
              : getName(HashTables.getClass(object))
                  + "@"
                  + Integer.toHexString(
                      object.getClass().isArray()
                          ? Hashes.shownNumberOf(object)
                          : Hashes.hashCode(object));
    };
  }

  /** A job's class that only implements the interface has the text of any other object. */
  private static boolean inheritsText(Object object) {
    return !JobClassLoader.defined(object.getClass())
        || object instanceof AbstractCollection
        || object instanceof AbstractMap
        || object instanceof AbstractMap.SimpleEntry
        || object instanceof AbstractMap.SimpleImmutableEntry;
  }

  @SuppressWarnings("ReferenceEquality")
  private static String partOf(Object whole, String kind, @Nullable Object part) {
    return part == whole ? "(this " + kind + ")" : valueOf(part);
  }

  private static boolean hasStableText(Object object) {
    return switch (object) {
      case CharSequence _, Number _, StringJoiner _, BitSet _, MathContext _ -> true;
      case OptionalInt _, OptionalLong _, OptionalDouble _, Pattern _, Charset _ -> true;
      case Locale _, AtomicBoolean _, ByteOrder _, Buffer _, HexFormat _, Matcher _ -> true;
      case StreamTokenizer _, DateTimeFormatter _ -> true;
      default -> Identity.isTime(object);
    };
  }

  /** The JDK's own text is in the host's locale. */
  private static String summary(Object statistics, String conversion, Object... figures) {
    String format = "{count=%d, sum=%?, min=%?, average=%f, max=%?}".replace("?", conversion);
    return statistics.getClass().getSimpleName() + format(format, figures);
  }

  public static String ofArray(@Nullable Object @Nullable [] array) {
    return array == null ? "null" : join(Arrays.asList(array), "[", "]", Texts::valueOf);
  }

  public static String deepToString(@Nullable Object @Nullable [] array) {
    return deepText(array, Collections.newSetFromMap(new IdentityHashMap<>()));
  }

  /** {@code open} are the arrays that hold the element. */
  private static String deepText(@Nullable Object element, Set<Object> open) {
    if (element instanceof Object[] nested) {
      if (!open.add(nested)) {
        return "[...]";
      }
      Meter meter = Meter.current();
      int depth = meter.enter(1);
      String text = join(Arrays.asList(nested), "[", "]", inner -> deepText(inner, open));
      meter.leave(depth);
      open.remove(nested);
      return text;
    }
    if (element == null || !element.getClass().isArray()) {
      return valueOf(element);
    }
    String wrapped = Arrays.deepToString(new Object[] {element});
    return wrapped.substring(1, wrapped.length() - 1);
  }

  private static <E extends @Nullable Object> String join(
      Iterable<E> elements, String open, String close, Function<E, String> show) {
    var text = new StringJoiner(", ", open, close);
    for (E element : elements) {
      String shown = show.apply(element);
      Meter.current().charge(ELEMENT_FUEL + shown.length());
      Costs.limit(text.add(shown).length());
    }
    return text.toString();
  }

  /** The JDK's own lambdas have an address in their names. */
  public static String getName(Class<?> type) {
    Class<?> element = type;
    while (element.isArray()) {
      element = element.componentType();
    }
    return element.isHidden() ? "Lambda" : Platform.shownName(type.getName());
  }

  /** The JDK keeps this text only until memory is short, so it is not always one object. */
  public static String getSimpleName(Class<?> type) {
    return getName(type).equals("Lambda") ? "Lambda" : new String(type.getSimpleName());
  }

  public static String format(String format, @Nullable Object @Nullable [] arguments) {
    Meter meter = Meter.current();
    meter.charge(FORMAT_FUEL + 50L * format.length());
    String portable = SPECIFIER.matcher(format).replaceAll(Texts::portable);
    @Nullable Object[] shown = new Object[arguments == null ? 0 : arguments.length];
    for (int i = 0; arguments != null && i < shown.length; i++) {
      Object value = arguments[i];
      if (value instanceof Number) {
        Costs.ofSize(value);
        Costs.ofArithmetic(value);
      }
      shown[i] = value == null || Identity.isPlainValue(value) ? value : new Shown(value);
    }
    try {
      String text = String.format(Locale.ROOT, portable, arguments == null ? null : shown);
      Meter.allocate(text.length());
      return text;
    } catch (IllegalFormatConversionException e) {
      if (e.getArgumentClass() == Shown.class) {
        // This fails at the same argument, and names its own class.
        var _ = String.format(Locale.ROOT, portable, arguments);
      }
      throw e;
    }
  }

  /** Jobs can name only the root and English locales, which format alike. */
  public static String format(Locale ignored, String format, Object[] arguments) {
    return format(format, arguments);
  }

  private static String portable(MatchResult specifier) {
    for (int group = 1; group <= 2; group++) {
      String digits = specifier.group(group);
      if (digits != null && !digits.isEmpty()) {
        Meter.allocate((long) Double.parseDouble(digits));
      }
    }
    if (specifier.group(3).equalsIgnoreCase("t")) {
      throw Guards.forbiddenHere(
          "uses a %t format, which depends on the time zone; format the numbers yourself");
    }
    return NEW_LINE.matcher(specifier.group()).matches()
        ? "\n"
        : Matcher.quoteReplacement(specifier.group());
  }

  /** Only those that every JDK has. */
  public static Charset charset(@Nullable String name) {
    if (name != null && !STANDARD_CHARSET.matcher(name).matches()) {
      throw Guards.forbiddenHere("asks for the charset " + name + "; use StandardCharsets.UTF_8");
    }
    return Charset.forName(name);
  }

  public static String lineSeparator() {
    return "\n";
  }

  public static void newLine(BufferedWriter out) throws IOException, NoSuchMethodException {
    if (out.getClass() != BufferedWriter.class
        && out.getClass().getMethod("newLine").getDeclaringClass() != BufferedWriter.class) {
      throw Guards.forbiddenHere("calls an override of newLine; give that method another name");
    }
    out.write("\n");
  }

  /** The rules and names of time zones change with each update of a JDK. */
  public static DateTimeFormatter ofPattern(String pattern) {
    String letters = pattern.replaceAll("'[^']*+'", " ");
    if (RIVAL_WEEK_FIELDS.matcher(letters).lookingAt()) {
      throw Guards.forbiddenHere("has a pattern that gives a week or a weekday twice; drop one");
    } else if (letters.matches("(?s).*[Vvz].*")) {
      throw Guards.forbiddenHere("has a pattern with a time zone; use an offset, as in XXX");
    }
    return DateTimeFormatter.ofPattern(pattern, Locale.US);
  }

  public static DateTimeFormatter ofPattern(String pattern, Locale locale) {
    return ofPattern(pattern).withLocale(locale);
  }

  public static String repeat(String text, int count) {
    Meter.allocate((long) text.length() * count);
    return text.repeat(count);
  }

  public static String replace(String text, CharSequence target, CharSequence replacement) {
    String from = target.toString();
    String to = replacement.toString();
    long growth = 0;
    for (int at = Substrings.indexOf(text, from); at >= 0 && at < text.length(); ) {
      growth += to.length();
      at = Substrings.indexOf(text, from, at + Math.max(1, from.length()));
    }
    Meter.allocate(text.length() + growth);
    return text.replace(from, to);
  }

  /** What jobs get for {@code System.out} and {@code System.err}. */
  public static PrintStream out() {
    return Meter.current().out();
  }

  public static PrintStream printf(PrintStream out, String format, Object[] arguments) {
    out.print(format(format, arguments));
    return out;
  }

  public static PrintStream printf(
      PrintStream out, Locale ignored, String format, Object[] arguments) {
    return printf(out, format, arguments);
  }

  static PrintStream printingTo(Consumer<String> sink) {
    var bytes =
        new OutputStream() {
          @Override
          public void write(int b) {
            write(new byte[] {(byte) b}, 0, 1);
          }

          @Override
          public void write(byte[] utf8, int offset, int length) {
            sink.accept(new String(utf8, offset, length, StandardCharsets.UTF_8));
          }
        };
    return new PrintStream(bytes, false, StandardCharsets.UTF_8);
  }
}
