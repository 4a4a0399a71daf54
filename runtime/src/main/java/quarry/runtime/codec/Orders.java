package quarry.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.SerializedLambda;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.JdkFields;

/** Takes a comparator apart. One that the JDK made becomes its factory's name and arguments. */
@SuppressWarnings({"unchecked", "rawtypes", "NullAway"}) // An order may be null.
final class Orders {
  private static final Class<?> REVERSED = String.CASE_INSENSITIVE_ORDER.reversed().getClass();
  private static final Class<?> WITH_NULLS = Comparator.nullsFirst(null).getClass();

  /** Not through {@code thenComparing}, which a job's comparator may override. */
  private static final MethodHandle CHAINED =
      JdkFields.makerOf(
          String.CASE_INSENSITIVE_ORDER.thenComparing(String.CASE_INSENSITIVE_ORDER).getClass());

  private Orders() {}

  static List<@Nullable Object> parts(Comparator order) {
    if (order.getClass() == REVERSED) {
      return List.of("reverseOrder", order.reversed());
    } else if (order.getClass() == WITH_NULLS) {
      List<Object> insides = SerialForm.of(order);
      Object inner = insides.size() > 1 ? insides.get(1) : null;
      return Arrays.asList(
          order.compare(null, "") < 0 ? "nullsFirst" : "nullsLast",
          inner instanceof SerializedLambda lambda ? build(parts(lambda)) : inner);
    } else if (order.getClass().isHidden()) {
      return parts((SerializedLambda) SerialForm.of(order).getFirst());
    }
    return List.of(singleName(order));
  }

  /** The lambda's method is named like {@code lambda$comparingInt$7b0bb60$1}. */
  private static List<Object> parts(SerializedLambda lambda) {
    List<Object> parts = new ArrayList<>(List.of(lambda.getImplMethodName().split("\\$", -1)[1]));
    for (int i = 0; i < lambda.getCapturedArgCount(); i++) {
      parts.add(lambda.getCapturedArg(i));
    }
    return parts;
  }

  private static String singleName(Comparator<?> order) {
    return order.equals(Comparator.naturalOrder())
        ? "naturalOrder"
        : order.equals(Collections.reverseOrder()) ? "reverseOrder" : "ignoringCase";
  }

  /** Whether it is one of the JDK's few that have no parts. */
  static boolean isSingleton(Comparator<?> order) {
    return Stream.of(
            Comparator.naturalOrder(), Collections.reverseOrder(), String.CASE_INSENSITIVE_ORDER)
        .anyMatch(it -> it.getClass() == order.getClass());
  }

  static boolean equalsOnlyItself(Object order) {
    return order.getClass().isHidden() || order.getClass() == WITH_NULLS;
  }

  static Object build(List<@Nullable Object> parts) {
    Object first = parts.size() > 1 ? parts.get(1) : null;
    return switch (parts.getFirst() + "/" + (parts.size() - 1)) {
      case "naturalOrder/0" -> Comparator.naturalOrder();
      case "reverseOrder/0" -> Collections.reverseOrder();
      case "ignoringCase/0" -> String.CASE_INSENSITIVE_ORDER;
      case "reverseOrder/1" -> Collections.reverseOrder((Comparator) first);
      case "nullsFirst/1" -> Comparator.nullsFirst((Comparator) first);
      case "nullsLast/1" -> Comparator.nullsLast((Comparator) first);
      case "comparing/1" -> Comparator.comparing((Function) first);
      case "comparing/2" -> Comparator.comparing((Function) parts.get(2), (Comparator) first);
      case "comparingInt/1" -> Comparator.comparingInt((ToIntFunction) first);
      case "comparingLong/1" -> Comparator.comparingLong((ToLongFunction) first);
      case "comparingDouble/1" -> Comparator.comparingDouble((ToDoubleFunction) first);
      case "thenComparing/2" -> Combinators.construct(CHAINED, parts);
      case "comparingByKey/0" -> Map.Entry.comparingByKey();
      case "comparingByKey/1" -> Map.Entry.comparingByKey((Comparator) first);
      case "comparingByValue/0" -> Map.Entry.comparingByValue();
      case "comparingByValue/1" -> Map.Entry.comparingByValue((Comparator) first);
      default -> throw new IllegalArgumentException("no such comparator");
    };
  }
}
