package quarry.runtime.sandbox.support;

import java.math.MathContext;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.api.BestMove;
import quarry.api.Solution;
import quarry.api.Witnessed;

/**
 * Freezes all that a static field reaches. An object can be frozen only if it is known to be
 * immutable, or if a barrier stops each write to it. Any other class is an obstacle.
 */
final class Freezer {
  private static final int VISIT_FUEL = 150;

  private static final Set<Class<?>> STATELESS_BASES =
      Set.of(Object.class, Record.class, Enum.class, Number.class);

  private static final Pattern COMPOSITE_CLASS =
      Pattern.compile(
          "java\\.util\\.(Comparators.*|stream\\.Collectors.*|Collections.Reverse\\w+)");

  /** What the JDK's comparators, functions and collectors were made from. */
  private final IdentityHashMap<Object, Object[]> composedParts = new IdentityHashMap<>();

  private final Frozen frozen;

  Freezer(Frozen frozen) {
    this.frozen = frozen;
  }

  /** A factory may hand back its argument, and a job's override of one may return anything. */
  @SuppressWarnings("ReferenceEquality")
  void composed(Object result, Object[] parts) {
    if (Arrays.stream(parts).noneMatch(part -> part == result)
        && (result.getClass().isHidden()
            || COMPOSITE_CLASS.matcher(result.getClass().getName()).matches())) {
      composedParts.putIfAbsent(result, parts);
    }
  }

  /** Adds all that the value reaches to the frozen objects, or else none, and names an obstacle. */
  @Nullable Class<?> freeze(@Nullable Object value, Frozen.Home home) {
    List<Object> found = new ArrayList<>();
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Consumer<@Nullable Object> parts =
        part -> {
          if (part != null && !Identity.isBox(part) && !frozen.contains(part) && seen.add(part)) {
            found.add(part);
          }
        };
    parts.accept(value);
    Meter meter = Meter.current();
    long before = meter.used();
    for (int i = 0; i < found.size(); i++) {
      meter.charge(VISIT_FUEL);
      if (!visit(found.get(i), parts)) {
        return HashTables.getClass(found.get(i));
      }
    }
    if (meter.used() - before > (long) VISIT_FUEL * found.size()) {
      // A read-only wrapper asked the job's map for its views, which may have changed what was
      // seen.
      return freeze(value, home);
    }
    found.forEach(object -> frozen.add(object, home));
    meter.updateFrozenLengths();
    return null;
  }

  /** Hands over what the object holds, and says whether it can be frozen itself. */
  private boolean visit(Object object, Consumer<@Nullable Object> parts) {
    Class<?> base = object.getClass();
    if (JobClassLoader.defined(base)) {
      JobFields.fieldValues(object).forEach(parts);
    }
    while (JobClassLoader.defined(base)) {
      base = base.getSuperclass();
    }
    if (FrozenCollections.covers(object)) {
      return FrozenCollections.freeze(object, parts);
    } else if (base != object.getClass()) {
      return STATELESS_BASES.contains(base);
    }
    @Nullable Object[] held = partsOfImmutable(object);
    if (held != null) {
      Arrays.asList(held).forEach(parts);
    }
    return held != null || base.isArray() || isImmutableLeaf(object);
  }

  /** Null unless it is an array of references, or immutable and holds objects. */
  private @Nullable Object @Nullable [] partsOfImmutable(Object object) {
    return switch (object) {
      case Object[] elements -> elements;
      case Optional<?> optional -> optional.stream().toArray();
      case Solution<?> solution -> new Object[] {solution.path()};
      case BestMove<?> best -> new Object[] {best.move()};
      case Witnessed<?, ?> both -> new Object[] {both.value(), both.witness()};
      default -> composedParts.get(object);
    };
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isImmutableLeaf(Object object) {
    return switch (object) {
      case Enum<?> _, Class<?> _, Identity.Plain _, MathContext _, Pattern _, Locale _ -> true;
      case Charset _, ByteOrder _, HexFormat _ -> true;
      case OptionalInt _, OptionalLong _, OptionalDouble _ -> true;
      default -> Identity.isPlainValue(object) || object == String.CASE_INSENSITIVE_ORDER;
    };
  }
}
