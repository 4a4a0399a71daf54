package quarry.runtime.sandbox.support;

import java.math.MathContext;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collector;
import org.jspecify.annotations.Nullable;
import quarry.api.Attempt;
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

  /** The comparators, functions and collectors that the JDK or a substitute puts together. */
  private static final Pattern COMPOSITES =
      Pattern.compile(
          "java\\.util\\.(Comparators.NullComparator|Collections.ReverseComparator2?"
              + "|stream\\.Collectors.CollectorImpl)"
              + "|(java\\.util\\.(Comparator|Map.Entry|function\\.\\w+|stream\\.Collectors?)|"
              + Pattern.quote(Ordered.class.getName())
              + ")\\$\\$Lambda/.*");

  private final Frozen frozen;

  /** The frozen maps whose views are yet to be made. */
  private final Deque<Map.Entry<Map<?, ?>, Frozen.Home>> unsettled = new ArrayDeque<>();

  Freezer(Frozen frozen) {
    this.frozen = frozen;
  }

  /** Adds all that the value reaches to the frozen objects, or else none, and names an obstacle. */
  @Nullable Class<?> freeze(@Nullable Object value, Frozen.Home home) {
    return freeze(value, home, _ -> {});
  }

  @Nullable Class<?> freeze(@Nullable Object value, Frozen.Home home, Consumer<Object> eachFrozen) {
    Meter meter = Meter.current();
    List<Object> found = new ArrayList<>();
    Consumer<@Nullable Object> parts = addingUnseenTo(found);
    parts.accept(value);
    for (int i = 0; i < found.size(); i++) {
      meter.charge(VISIT_FUEL);
      if (!visit(found.get(i), parts)) {
        return HashTables.getClass(found.get(i));
      }
    }
    Frozen.Home advised = home;
    for (Object object : found) {
      advised = frozen.homeOf(object.getClass(), advised);
    }
    for (Object object : found) {
      frozen.add(object, advised);
      eachFrozen.accept(object);
      if (object instanceof Map<?, ?> map) {
        unsettled.add(Map.entry(map, home));
      }
    }
    meter.updateFrozenLengths();
    return null;
  }

  /**
   * Makes and freezes the views that maps keep. A wrapper asks the job's own map for them, so this
   * waits until all is frozen: that code can then change nothing, and cannot tell when it ran.
   */
  void settleViews() {
    while (!unsettled.isEmpty()) {
      var next = unsettled.remove();
      for (Object view : FrozenCollections.settleViews(next.getKey())) {
        if (freeze(view, next.getValue()) != null) {
          throw Guards.forbiddenHere(
              "has a map whose view cannot be made read-only" + next.getValue().advice());
        }
      }
    }
  }

  private Consumer<@Nullable Object> addingUnseenTo(List<Object> found) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    return part -> {
      if (part != null && !Identity.isBox(part) && !frozen.contains(part) && seen.add(part)) {
        found.add(part);
      }
    };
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
  static @Nullable Object @Nullable [] partsOfImmutable(Object object) {
    return switch (object) {
      case Object[] elements -> elements;
      case Optional<?> optional -> optional.stream().toArray();
      case Solution<?> solution -> new Object[] {solution.path()};
      case BestMove<?> best -> new Object[] {best.move()};
      case Attempt<?> attempt -> new Object[] {attempt.value(), attempt.error()};
      case Witnessed<?, ?> both -> new Object[] {both.value(), both.witness()};
      default ->
          COMPOSITES.matcher(object.getClass().getName()).matches() ? fieldsOf(object) : null;
    };
  }

  /**
   * A composite may hold what a job's override gave the JDK, so its real fields are read. Null if
   * it holds an array, to which the JDK could write unseen. The JDK's own sets of a collector's
   * characteristics are left out, since all jobs share them.
   */
  private static @Nullable Object @Nullable [] fieldsOf(Object composite) {
    if (composite instanceof Collector<?, ?, ?> it) {
      Object marks =
          JdkViews.inside(it.characteristics()) instanceof EnumSet ? null : it.characteristics();
      return new @Nullable Object[] {
        it.supplier(), it.accumulator(), it.combiner(), it.finisher(), marks
      };
    }
    Class<?> type = composite.getClass();
    List<Object> fields =
        type.isHidden()
            ? JdkFields.capturesOf(type).stream().map(it -> JdkFields.read(it, composite)).toList()
            : JdkFields.referencesOf(type, composite);
    if (fields.stream().anyMatch(it -> it != null && it.getClass().isArray())) {
      return null;
    }
    return fields.toArray();
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isImmutableLeaf(Object object) {
    return switch (object) {
      case Enum<?> _, Class<?> _, Identity.Plain _, MathContext _, Pattern _, Locale _ -> true;
      case Charset _, ByteOrder _, HexFormat _, DateTimeFormatter _ -> true;
      case OptionalInt _, OptionalLong _, OptionalDouble _ -> true;
      default ->
          Identity.isPlainValue(object)
              || Identity.isTime(object)
              || object == String.CASE_INSENSITIVE_ORDER;
    };
  }
}
