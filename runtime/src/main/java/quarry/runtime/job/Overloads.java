package quarry.runtime.job;

import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.wire.WordForm;

/**
 * Chooses among constructors that the same words fit: by the sender's types, then the record's own,
 * and then as Java does for literals.
 */
final class Overloads {
  /** The best first, for a word such as 5. */
  private static final List<Class<?>> FOR_WHOLE =
      List.of(
          int.class,
          long.class,
          float.class,
          double.class,
          Integer.class,
          Long.class,
          BigInteger.class,
          short.class,
          Short.class,
          byte.class,
          Byte.class,
          Double.class,
          BigDecimal.class,
          Float.class);

  /** The same for a word with a point or an exponent. */
  private static final List<Class<?>> FOR_REAL =
      List.of(
          double.class,
          Double.class,
          BigDecimal.class,
          float.class,
          Float.class,
          int.class,
          long.class,
          Integer.class,
          Long.class,
          BigInteger.class,
          short.class,
          Short.class,
          byte.class,
          Byte.class);

  /** The same for the items of a list, which Java does not widen. */
  private static final List<Class<?>> FOR_WHOLE_ITEMS =
      List.of(
          Integer.class,
          Long.class,
          BigInteger.class,
          Short.class,
          Byte.class,
          Double.class,
          BigDecimal.class,
          Float.class);

  private static final Pattern WHOLE =
      Pattern.compile("[-+]?(0[xX][\\p{XDigit}_]+|\\d[\\d_]*)[lL]?");

  /** As in Java, a constructor with only earlier conversions beats all that need a later one. */
  private enum Conversion {
    WIDENING,
    BOXING,
    /** Such as to a short or a BigInteger, which no literal of Java gives. */
    OTHER_NUMBER,
    ROUNDING,
    TO_CHARACTER,
    TO_LIST,
    TO_TEXT,
    TO_LIST_OF_TEXT
  }

  /** How well a word suits a parameter. The lower rank wins within a conversion. */
  private record Match(Conversion conversion, int rank) {
    boolean isAsGoodAs(Match other) {
      return conversion == other.conversion
          ? rank <= other.rank
          : conversion.compareTo(other.conversion) < 0;
    }
  }

  private record Candidate(Constructor<?> constructor, List<Match> matches, int formsIgnored) {
    /** Those of Java are 0 and 1. */
    int phase() {
      return matches.stream()
          .mapToInt(it ->
              switch (it.conversion) {
                case WIDENING -> 0;
                case BOXING -> 1;
                default -> 2;
              })
          .max()
          .orElse(0);
    }

    boolean beats(Candidate other) {
      return !matches.equals(other.matches)
          && IntStream.range(0, matches.size())
              .allMatch(i -> matches.get(i).isAsGoodAs(other.matches.get(i)));
    }
  }

  private Overloads() {}

  /**
   * The words fit each constructor. If none suits them best, the record's own wins, or else they
   * are refused. {@code forms} may be shorter than the words.
   */
  static Constructor<?> choose(
      List<Constructor<?>> fitting, List<String> words, List<WordForm> forms) throws RefusedJob {
    if (fitting.size() == 1) {
      return fitting.getFirst();
    }
    List<Candidate> all = fitting.stream().map(it -> candidate(it, words, forms)).toList();
    List<Candidate> rivals =
        withLeast(besideOwn(withLeast(all, Candidate::formsIgnored), words), Candidate::phase);
    List<Constructor<?>> best =
        rivals.stream()
            .filter(it -> rivals.stream().noneMatch(other -> other.beats(it)))
            .<Constructor<?>>map(Candidate::constructor)
            .toList();
    if (best.size() == 1) {
      return best.getFirst();
    }
    return best.stream()
        .filter(Arguments::isCanonical)
        .findFirst()
        .orElseThrow(() ->
            new RefusedJob(
                "the arguments fit more than one constructor equally well: "
                    + best.stream()
                        .map(Overloads::signature)
                        .collect(Collectors.joining(" and "))));
  }

  /** The type itself, unless it is an array or a list of some class. */
  static Class<?> elementOf(Type type) {
    return switch (type) {
      case ParameterizedType list -> elementOf(list.getActualTypeArguments()[0]);
      case Class<?> plain -> plain.isArray() ? plain.getComponentType() : plain;
      default -> Object.class;
    };
  }

  private static Class<?> elementOf(Constructor<?> constructor, int parameter) {
    return elementOf(
        Arguments.isCanonical(constructor)
            ? constructor.getDeclaringClass().getRecordComponents()[parameter].getGenericType()
            : constructor.getGenericParameterTypes()[parameter]);
  }

  private static List<Candidate> withLeast(List<Candidate> all, ToIntFunction<Candidate> measure) {
    int least = all.stream().mapToInt(measure).min().orElseThrow();
    return all.stream().filter(it -> measure.applyAsInt(it) == least).toList();
  }

  /** If the record's own is among them, it and those that may take the words from it. */
  private static List<Candidate> besideOwn(List<Candidate> all, List<String> words) {
    for (Candidate own : all) {
      if (Arguments.isCanonical(own.constructor)) {
        return all.stream()
            .filter(
                it -> it.equals(own) || hasNearerNumbers(it.constructor, own.constructor, words))
            .toList();
      }
    }
    return all;
  }

  /** Whether they differ only in kinds of number, and the other's are nearer to those written. */
  private static boolean hasNearerNumbers(
      Constructor<?> other, Constructor<?> own, List<String> words) {
    int gain = 0;
    boolean keepsAReal = false;
    for (int i = 0; i < words.size(); i++) {
      Class<?> from = elementOf(own, i);
      Class<?> to = elementOf(other, i);
      if ((from == own.getParameterTypes()[i]) != (to == other.getParameterTypes()[i])) {
        return false;
      } else if (from != to) {
        List<String> items = items(words.get(i));
        if (!FOR_WHOLE.containsAll(List.of(from, to))
            || (from == BigDecimal.class && items.stream().anyMatch(Overloads::isLongFraction))) {
          return false;
        }
        gain += rankOfItems(items, from) - rankOfItems(items, to);
        keepsAReal |=
            isReal(to) && !isReal(from) && items.stream().anyMatch(it -> it.contains("."));
      }
    }
    return gain > 0 || keepsAReal;
  }

  private static boolean isReal(Class<?> number) {
    return FOR_REAL.subList(0, FOR_REAL.indexOf(int.class)).contains(number);
  }

  /** Whether it has a point or an exponent, and digits that a double would lose. */
  private static boolean isLongFraction(String word) {
    BigDecimal exact = new BigDecimal(word.replace("_", ""));
    double near = exact.doubleValue();
    return !WHOLE.matcher(word).matches()
        && Double.isFinite(near)
        && exact.compareTo(BigDecimal.valueOf(near)) != 0
        && exact.compareTo(new BigDecimal(near)) != 0;
  }

  /** How much of what the sender knows about a word the parameter would ignore. */
  private static int ignored(WordForm form, String word, Class<?> type, Class<?> element) {
    boolean isList = type != element;
    return switch (form) {
      case ANY_WORD, UNRECOGNIZED -> 0;
      case TEXT_WORD -> isText(type) ? 0 : isText(element) ? 1 : 2;
      case LIST_WORD -> !isList ? 2 : isText(element) && !word.isEmpty() ? 1 : 0;
      case TEXTS_WORD -> !isList ? 2 : isText(element) ? 0 : 1;
      case NUMBER_WORD -> isText(element) ? 2 : isList ? 1 : 0;
      case DECIMAL_WORD -> isList || isText(type) ? 2 : type == BigDecimal.class ? 0 : 1;
    };
  }

  private static boolean isText(Class<?> type) {
    return type == String.class || type == char.class || type == Character.class || type.isEnum();
  }

  private static Candidate candidate(
      Constructor<?> constructor, List<String> words, List<WordForm> forms) {
    Match[] matches = new Match[words.size()];
    int ignored = 0;
    for (int i = 0; i < matches.length; i++) {
      Class<?> type = constructor.getParameterTypes()[i];
      Class<?> element = elementOf(constructor, i);
      WordForm form = i < forms.size() ? forms.get(i) : WordForm.ANY_WORD;
      String word = words.get(i).strip();
      ignored += ignored(form, word, type, element);
      if (type != element) {
        boolean isSentAsOne = form == WordForm.LIST_WORD || form == WordForm.TEXTS_WORD;
        matches[i] = ofList(word, element, isSentAsOne || word.contains(","));
      } else if (isText(type) && (form == WordForm.TEXT_WORD || !isLiteral(word))) {
        // Java would need quotes or a class's name here, so it has no rule to follow.
        matches[i] =
            new Match(
                Conversion.WIDENING,
                Arguments.isCanonical(constructor)
                    ? -1
                    : FOR_WHOLE.size() + rank(word, type) + (word.contains(",") ? 1 : 0));
      } else {
        Conversion conversion = conversion(word, type);
        matches[i] =
            new Match(
                conversion,
                conversion == Conversion.ROUNDING ? FOR_REAL.indexOf(type) : rank(word, type));
      }
    }
    return new Candidate(constructor, List.of(matches), ignored);
  }

  private static List<String> items(String word) {
    return Stream.of(word.split(",", -1)).map(String::strip).filter(it -> !it.isEmpty()).toList();
  }

  private static int rankOfItems(List<String> items, Class<?> element) {
    boolean isWhole = items.stream().allMatch(WHOLE.asMatchPredicate());
    int rank =
        (isWhole ? FOR_WHOLE_ITEMS : FOR_REAL)
            .indexOf(MethodType.methodType(element).wrap().returnType());
    if (rank < 0 || items.stream().anyMatch(it -> conversion(it, element) == Conversion.ROUNDING)) {
      rank = FOR_WHOLE.size() + rank("0.0", element);
    }
    return rank;
  }

  private static Match ofList(String word, Class<?> element, boolean isWrittenAsOne) {
    int rank = rankOfItems(items(word), element);
    if (isWrittenAsOne) {
      return new Match(Conversion.WIDENING, rank);
    }
    return new Match(
        element == String.class ? Conversion.TO_LIST_OF_TEXT : Conversion.TO_LIST, rank);
  }

  private static boolean isLiteral(String word) {
    return word.matches("(?i)true|false")
        || WHOLE.matcher(word).matches()
        || Arguments.isReal(word);
  }

  /** Any word fits a string, so that comes last. */
  private static int rank(String word, Class<?> type) {
    int rank = (WHOLE.matcher(word).matches() ? FOR_WHOLE : FOR_REAL).indexOf(type);
    return rank >= 0 ? rank : FOR_WHOLE.size() + (type == String.class ? 1 : 0);
  }

  private static Conversion conversion(String word, Class<?> type) {
    if (type == String.class) {
      return Conversion.TO_TEXT;
    } else if (type == char.class || type == Character.class) {
      return Conversion.TO_CHARACTER;
    } else if (!WHOLE.matcher(word).matches()) {
      return type == double.class || type == boolean.class
          ? Conversion.WIDENING
          : type == Double.class || type == Boolean.class
              ? Conversion.BOXING
              : Conversion.OTHER_NUMBER;
    }
    String digits = word.replaceAll("[_lL]", "");
    BigInteger number =
        new BigInteger(digits.replaceFirst("0[xX]", ""), digits.matches("[-+]?0[xX].*") ? 16 : 10);
    if (type == float.class
        || type == Float.class
        || type == double.class
        || type == Double.class) {
      // Unlike Java, which would round it without a word.
      double near =
          type == float.class || type == Float.class ? number.floatValue() : number.doubleValue();
      if (!new BigDecimal(near).toBigInteger().equals(number) || number.bitLength() >= Long.SIZE) {
        return Conversion.ROUNDING;
      }
    }
    boolean isInt = number.bitLength() < Integer.SIZE && !word.matches(".*[lL]");
    if (type == int.class || type == long.class || type == float.class || type == double.class) {
      return Conversion.WIDENING;
    }
    return type == (isInt ? Integer.class : Long.class)
        ? Conversion.BOXING
        : Conversion.OTHER_NUMBER;
  }

  private static String signature(Constructor<?> constructor) {
    return Stream.of(constructor.getParameterTypes())
        .map(Class::getSimpleName)
        .collect(
            Collectors.joining(", ", constructor.getDeclaringClass().getSimpleName() + "(", ")"));
  }
}
