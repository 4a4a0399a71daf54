package quarry.runtime.codec;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toUnmodifiableMap;

import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.JdkFields;

/**
 * Takes apart a lambda that one of the JDK's function interfaces made, as {@code andThen} does: the
 * name of that method, then what it captured. Building it again runs no code of the job's.
 */
final class Combinators {
  /** One such method, known by the class of a lambda that it made. */
  private record Maker(
      String name, Object sample, List<MethodHandle> captures, MethodHandle constructor) {}

  private static final List<Maker> ALL = new ArrayList<>();

  static {
    Function<Object, Object> function = it -> it;
    add(
        "Function",
        "identity andThen compose",
        identity(),
        function.andThen(function),
        function.compose(function));
    add("UnaryOperator", "identity", UnaryOperator.identity());
    BiFunction<Object, Object, Object> ofTwo = (it, _) -> it;
    add("BiFunction", "andThen", ofTwo.andThen(function));
    add(
        "BinaryOperator",
        "minBy maxBy",
        BinaryOperator.minBy(String.CASE_INSENSITIVE_ORDER),
        BinaryOperator.maxBy(String.CASE_INSENSITIVE_ORDER));
    IntUnaryOperator ofInt = it -> it;
    add(
        "IntUnaryOperator",
        "identity andThen compose",
        IntUnaryOperator.identity(),
        ofInt.andThen(ofInt),
        ofInt.compose(ofInt));
    LongUnaryOperator ofLong = it -> it;
    add(
        "LongUnaryOperator",
        "identity andThen compose",
        LongUnaryOperator.identity(),
        ofLong.andThen(ofLong),
        ofLong.compose(ofLong));
    DoubleUnaryOperator ofDouble = it -> it;
    add(
        "DoubleUnaryOperator",
        "identity andThen compose",
        DoubleUnaryOperator.identity(),
        ofDouble.andThen(ofDouble),
        ofDouble.compose(ofDouble));
  }

  static {
    Predicate<Object> test = _ -> true;
    add(
        "Predicate",
        "and or negate isEqual isNull",
        test.and(test),
        test.or(test),
        test.negate(),
        Predicate.isEqual(0),
        Predicate.isEqual(null));
    BiPredicate<Object, Object> ofTwo = (_, _) -> true;
    add("BiPredicate", "and or negate", ofTwo.and(ofTwo), ofTwo.or(ofTwo), ofTwo.negate());
    IntPredicate ofInt = _ -> true;
    add("IntPredicate", "and or negate", ofInt.and(ofInt), ofInt.or(ofInt), ofInt.negate());
    LongPredicate ofLong = _ -> true;
    add("LongPredicate", "and or negate", ofLong.and(ofLong), ofLong.or(ofLong), ofLong.negate());
    DoublePredicate ofDouble = _ -> true;
    add(
        "DoublePredicate",
        "and or negate",
        ofDouble.and(ofDouble),
        ofDouble.or(ofDouble),
        ofDouble.negate());
  }

  static {
    add("Consumer", "andThen", ((Consumer<Object>) _ -> {}).andThen(_ -> {}));
    add("BiConsumer", "andThen", ((BiConsumer<Object, Object>) (_, _) -> {}).andThen((_, _) -> {}));
    add("IntConsumer", "andThen", ((IntConsumer) _ -> {}).andThen(_ -> {}));
    add("LongConsumer", "andThen", ((LongConsumer) _ -> {}).andThen(_ -> {}));
    add("DoubleConsumer", "andThen", ((DoubleConsumer) _ -> {}).andThen(_ -> {}));
  }

  private static final Map<Class<?>, Maker> BY_CLASS =
      ALL.stream().collect(toUnmodifiableMap(maker -> maker.sample().getClass(), identity()));
  private static final Map<String, Maker> BY_NAME =
      ALL.stream().collect(toUnmodifiableMap(Maker::name, identity()));

  private Combinators() {}

  private static void add(String type, String methods, Object... samples) {
    String[] names = methods.split(" ", -1);
    for (int i = 0; i < names.length; i++) {
      Class<?> lambda = samples[i].getClass();
      ALL.add(
          new Maker(
              type + "." + names[i],
              samples[i],
              JdkFields.capturesOf(lambda),
              JdkFields.makerOf(lambda)));
    }
  }

  static boolean includes(Class<?> type) {
    return BY_CLASS.containsKey(type);
  }

  static List<@Nullable Object> parts(Object lambda) {
    Maker maker = Objects.requireNonNull(BY_CLASS.get(lambda.getClass()));
    List<@Nullable Object> parts = new ArrayList<>(List.of(maker.name()));
    maker.captures().forEach(capture -> parts.add(JdkFields.read(capture, lambda)));
    return parts;
  }

  /** The JDK has only one of a lambda that captures nothing. */
  static Object build(List<@Nullable Object> parts) {
    Maker maker = Objects.requireNonNull(BY_NAME.get((String) parts.getFirst()));
    Object lambda = construct(maker.constructor(), parts);
    return parts.size() == 1 ? maker.sample() : lambda;
  }

  static Object construct(MethodHandle constructor, List<@Nullable Object> parts) {
    Object[] captured = List.copyOf(parts.subList(1, parts.size())).toArray();
    try {
      return (Object) constructor.invokeExact(captured);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalArgumentException(parts.getFirst() + " captures other things", e);
    }
  }
}
