package quarry.runtime.oracle;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.PlainValues;
import quarry.wire.Outcome;

/** How a job ended, in a form that the oracle and the runtime have in common. */
public sealed interface Ending {
  /** The value is in the form of {@link PlainValues}. */
  record Value(@Nullable Object value) implements Ending {}

  /** {@code kind} is an exception's class, or the runtime's name for a limit or a mistake. */
  record Failure(String kind, String message) implements Ending {}

  record Refusal(String message) implements Ending {}

  static Ending of(Outcome outcome) {
    return outcome.hasValue()
        ? new Value(PlainValues.decode(outcome.getValue()))
        : new Failure(outcome.getFailure().getKind(), outcome.getFailure().getMessage());
  }

  static Ending ofObject(@Nullable Object value) {
    return new Value(plain(value));
  }

  private static @Nullable Object plain(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case Enum<?> constant -> constant.name();
      case Character _, CharSequence _ -> value.toString();
      case Optional<?> optional -> plain(optional.orElse(null));
      case BitSet bits -> bits.stream().boxed().toList();
      case Collection<?> all ->
          (all.getClass() == HashSet.class ? FreshCopy.inOrder(all) : all)
              .stream().map(Ending::plain).toList();
      case Map<?, ?> map -> plainMap(map);
      case Record record -> plainMap(FreshCopy.partsOf(record));
      case Object array when array.getClass().isArray() ->
          IntStream.range(0, Array.getLength(array))
              .mapToObj(i -> plain(Array.get(array, i)))
              .toList();
      default -> value;
    };
  }

  private static Object plainMap(Map<?, ?> map) {
    Map<String, @Nullable Object> byText = new LinkedHashMap<>();
    List<Object> pairs = new ArrayList<>();
    map.forEach((key, value) -> {
      if (!(plain(key) instanceof List || plain(key) instanceof Map)) {
        byText.put(String.valueOf(plain(key)), plain(value));
      }
      pairs.add(plain(new Object[] {key, value}));
    });
    return byText.size() == pairs.size() ? byText : pairs;
  }
}
