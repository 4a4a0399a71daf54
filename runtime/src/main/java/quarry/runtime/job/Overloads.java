package quarry.runtime.job;

import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses among constructors that differ in their kinds of number, as Java does for literals. */
final class Overloads {
  /** The best first, for a word such as 5. */
  private static final List<Class<?>> FOR_WHOLE =
      List.of(
          Integer.class,
          Long.class,
          BigInteger.class,
          Short.class,
          Byte.class,
          Double.class,
          BigDecimal.class,
          Float.class,
          Character.class);

  /** The same for a word with a point or an exponent. Any other type comes after these. */
  private static final List<Class<?>> FOR_REAL =
      List.of(Double.class, BigDecimal.class, Float.class);

  private Overloads() {}

  /**
   * The words fit each constructor. The first wins, unless a like one suits their numbers better.
   */
  static Constructor<?> choose(List<Constructor<?>> fitting, List<String> words) {
    Constructor<?> first = fitting.getFirst();
    List<Constructor<?>> rivals = fitting.stream().filter(it -> areAlike(first, it)).toList();
    return Collections.min(rivals, Comparator.comparingInt(it -> distance(it, words)));
  }

  private static boolean areAlike(Constructor<?> one, Constructor<?> other) {
    return IntStream.range(0, one.getParameterCount())
        .allMatch(i ->
            one.getParameterTypes()[i] == other.getParameterTypes()[i]
                || (FOR_WHOLE.containsAll(List.of(kindOf(one, i), kindOf(other, i)))
                    && takesSeveral(one, i) == takesSeveral(other, i)));
  }

  private static int distance(Constructor<?> constructor, List<String> words) {
    int distance = 0;
    for (int i = 0; i < words.size(); i++) {
      List<Class<?>> order = orderFor(words.get(i));
      int rank = order.indexOf(kindOf(constructor, i));
      distance += rank < 0 ? FOR_WHOLE.size() : rank;
    }
    return distance;
  }

  private static List<Class<?>> orderFor(String word) {
    if (word.contains(".") || (word.matches("(?s).*\\d[eE].*") && !word.matches("(?s).*0[xX].*"))) {
      return FOR_REAL;
    }
    return word.strip().matches("(?s).*[lL]") ? FOR_WHOLE.subList(1, FOR_WHOLE.size()) : FOR_WHOLE;
  }

  private static boolean takesSeveral(Constructor<?> constructor, int parameter) {
    Class<?> type = constructor.getParameterTypes()[parameter];
    return type.isArray() || type == List.class;
  }

  /** The boxed class of the parameter, or of its elements. */
  private static Class<?> kindOf(Constructor<?> constructor, int parameter) {
    Type type = constructor.getGenericParameterTypes()[parameter];
    Class<?> plain =
        (Class<?>)
            (type instanceof ParameterizedType list ? list.getActualTypeArguments()[0] : type);
    return MethodType.methodType(plain.isArray() ? plain.getComponentType() : plain)
        .wrap()
        .returnType();
  }
}
