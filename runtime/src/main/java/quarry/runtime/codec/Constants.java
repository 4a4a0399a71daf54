package quarry.runtime.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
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
  private static final int BY_FIELD = 1 << 30;

  private static final int DECIMALS = 11;

  /** Stands for {@code BigDecimal.valueOf}, since initialising that class takes 50 ms. */
  private record Decimal(int value) {}

  /** By an object's number its name, and the other way round. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record FieldNames(int[] names, Map<Integer, Integer> numbers) {}

  private final Function<Object, String> fieldOf;
  private volatile @Nullable FieldNames fieldNames;

  private final List<Object> all = new ArrayList<>();
  private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
  private final Set<Class<?>> classes = Collections.newSetFromMap(new IdentityHashMap<>());
  private final int firstDecimal;

  Constants(List<? extends @Nullable Object> frozen, Function<Object, String> fieldOf) {
    this.fieldOf = fieldOf;
    // The JDK has one object for each of these.
    Stream.of("", "true", "false", "null", List.of(), Collections.emptyList()).forEach(this::add);
    Stream.of(Collections.emptyNavigableSet(), Collections.emptyNavigableMap()).forEach(this::add);
    Stream.of(
            MathContext.UNLIMITED,
            MathContext.DECIMAL32,
            MathContext.DECIMAL64,
            MathContext.DECIMAL128)
        .forEach(this::add);
    firstDecimal = all.size();
    IntStream.range(0, DECIMALS).mapToObj(Decimal::new).forEach(all::add);
    classes.add(BigDecimal.class);
    IntStream.rangeClosed(-16, 16).mapToObj(BigInteger::valueOf).forEach(this::add);
    frozen.forEach(this::add);
    Stream.of(RoundingMode.values()).map(Enum::name).forEach(this::add);
  }

  private void add(@Nullable Object object) {
    if (object instanceof BigDecimal && contains(object)) {
      all.set(numberOf(object), object);
    } else if (object != null
        && !Traits.hasNoIdentity(object)
        && numbers.putIfAbsent(object, all.size()) == null) {
      all.add(object);
      classes.add(object.getClass());
    }
  }

  /** The object's number, or -1. */
  @SuppressWarnings("ReferenceEquality") // A constant is one object.
  int numberOf(Object object) {
    for (int i = 0; object instanceof BigDecimal && i < DECIMALS; i++) {
      if (object == BigDecimal.valueOf(i)) {
        return firstDecimal + i;
      }
    }
    // The first identity hash of an object is a call into the JVM, so most are spared it.
    return hasAny(object.getClass()) ? numbers.getOrDefault(object, -1) : -1;
  }

  /**
   * What a value calls the object with that number. It follows from the field that holds the
   * object, and so is the same in another job that declares that field. A string keeps its number.
   */
  int nameOf(int number) {
    return all.get(number) instanceof String ? number : fieldNames().names[number];
  }

  static boolean isByField(int name) {
    return name >= BY_FIELD;
  }

  /** The object with that name or number, if any. */
  @Nullable Object find(int name) {
    int number = numberNamed(name);
    return number >= 0 && number < all.size() ? at(number) : null;
  }

  Object named(int name) {
    return at(numberNamed(name));
  }

  private int numberNamed(int name) {
    return isByField(name) ? fieldNames().numbers.getOrDefault(name, -1) : name;
  }

  /** Two threads may both work them out, and get the same. */
  private FieldNames fieldNames() {
    FieldNames known = fieldNames;
    if (known != null) {
      return known;
    }
    known = new FieldNames(new int[all.size()], new HashMap<>());
    Map<String, Integer> counts = new HashMap<>();
    Map<String, Integer> totals = new HashMap<>();
    all.stream()
        .filter(it -> !(it instanceof String))
        .forEach(it -> totals.merge(fieldOf.apply(it), 1, Integer::sum));
    for (int number = 0; number < all.size(); number++) {
      if (!(all.get(number) instanceof String)) {
        String field = fieldOf.apply(all.get(number));
        // If another field takes one of its objects, the counts of the rest shift.
        long place =
            (long) Objects.hash(field, totals.get(field)) << Integer.SIZE
                | counts.merge(field, 1, Integer::sum);
        SplittableRandom draws = new SplittableRandom(place);
        do {
          known.names[number] = BY_FIELD + draws.nextInt(BY_FIELD);
        } while (known.numbers.putIfAbsent(known.names[number], number) != null);
      }
    }
    fieldNames = known;
    return known;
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
    return IntStream.range(0, all.size()).mapToObj(this::at);
  }

  Object at(int number) {
    Malformed.unless(
        number >= 0 && number < all.size(), "a value names a constant that the job does not have");
    Object object = all.get(number);
    return object instanceof Decimal decimal ? BigDecimal.valueOf(decimal.value) : object;
  }
}
