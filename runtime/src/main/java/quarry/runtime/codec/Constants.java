package quarry.runtime.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;

/**
 * The objects that every peer has of a job before any step: its string literals, its frozen
 * objects, and the JDK's well-known ones. None can change. They travel by number, so that {@code
 * node == EMPTY} holds wherever it runs.
 */
final class Constants {
  /** Added in a value to the number of a plain list or map, to tell it from the face of a view. */
  static final int AS_ITSELF = 1 << 30;

  private final List<Object> all = new ArrayList<>();
  private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
  private final Set<Class<?>> classes = Collections.newSetFromMap(new IdentityHashMap<>());

  Constants(List<? extends @Nullable Object> frozen) {
    // The JDK has one object for each of these.
    Stream.of("", "true", "false", "null", List.of(), Collections.emptyList()).forEach(this::add);
    Stream.of(Collections.emptyNavigableSet(), Collections.emptyNavigableMap()).forEach(this::add);
    Stream.of(
            MathContext.UNLIMITED,
            MathContext.DECIMAL32,
            MathContext.DECIMAL64,
            MathContext.DECIMAL128)
        .forEach(this::add);
    IntStream.rangeClosed(0, 10).mapToObj(BigDecimal::valueOf).forEach(this::add);
    IntStream.rangeClosed(-16, 16).mapToObj(BigInteger::valueOf).forEach(this::add);
    frozen.forEach(this::add);
    Stream.of(RoundingMode.values()).map(Enum::name).forEach(this::add);
  }

  private void add(@Nullable Object object) {
    if (object != null
        && !Traits.hasNoIdentity(object)
        && numbers.putIfAbsent(object, all.size()) == null) {
      all.add(object);
      classes.add(object.getClass());
    }
  }

  /** The object's number, or -1. */
  int numberOf(Object object) {
    // The first identity hash of an object is a call into the JVM, so most are spared it.
    return hasAny(object.getClass()) ? numbers.getOrDefault(object, -1) : -1;
  }

  boolean contains(Object object) {
    return numberOf(object) >= 0;
  }

  int size() {
    return all.size();
  }

  boolean hasAny(Class<?> type) {
    return classes.contains(type);
  }

  Stream<Object> stream() {
    return all.stream();
  }

  Object at(int number) {
    Malformed.unless(
        number >= 0 && number < all.size(), "a value names a constant that the job does not have");
    return all.get(number);
  }
}
