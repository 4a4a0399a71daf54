package quarry.runtime.sandbox;

import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/** What is noted while a job's initialisers run. */
public final class Initialising {
  private static final Pattern COMPOSITE_CLASS =
      Pattern.compile(
          "java\\.util\\.(KeyValueHolder|Comparators.*|stream\\.Collectors.*|Collections.(Unmodifiable\\w+|Reverse\\w+))");

  /** The classes whose initialisers have begun and not ended, innermost first. */
  final Deque<String> running = new ArrayDeque<>();

  /** What the JDK's comparators, views and the like were made from, which they do not tell. */
  final IdentityHashMap<Object, Object[]> parts = new IdentityHashMap<>();

  /** The fields of a job's objects that are memos, each with its {@link Memos#depthOf depth}. */
  final Map<Field, Integer> memoFields = new HashMap<>();

  final InitialiserWrites writes;

  Initialising(StaticPlan plan, InitialiserOrder order, List<Class<?>> classes, JobClasses models) {
    for (Class<?> type : classes) {
      JobClass model = Objects.requireNonNull(models.find(type.getName().replace('.', '/')));
      for (JobClass.Field field : model.instanceFields()) {
        if (plan.memos.isMemo(field)) {
          JobFields.declaredFields(type).stream()
              .filter(real -> JobFields.idOf(real).equals(field.id()))
              .forEach(real -> memoFields.put(real, plan.memos.depthOf(field)));
        }
      }
    }
    writes =
        new InitialiserWrites(
            order, classes, () -> new Snapshot(Set.of(), memoFields, parts, new Comparands()));
  }

  /** For rewritten code: a JDK method made {@code result}, which holds on to {@code parts}. */
  public static void composed(Object result, Object[] parts) {
    Meter meter = Meter.current();
    Initialising notes = meter.statics.initialising;
    if (notes != null && isCompositeOf(result, parts)) {
      notes.parts.putIfAbsent(result, parts);
    } else if (meter.own != null
        && meter.own.misses.depth > 0
        && result != null
        && !ObjectState.canBeRead(result)) {
      meter.own.misses.composed(result, parts);
    }
  }

  /** A factory may hand back its argument, and a job's override of one may return anything. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isCompositeOf(Object result, Object[] parts) {
    return result != null
        && Arrays.stream(parts).noneMatch(part -> part == result)
        && (result.getClass().isHidden()
            || COMPOSITE_CLASS.matcher(result.getClass().getName()).matches());
  }

  /** For rewritten code: a class's initialiser begins. */
  public static void begins(String className) {
    Guards.onlyWhileInitialising(className + " could not be initialised");
    Initialising notes = Meter.current().statics.initialising;
    if (notes != null) {
      notes.running.push(className);
      notes.writes.begins(className);
    }
  }

  /** For rewritten code: precedes a read of one of that class's static fields. */
  public static void reading(String className) {
    Initialising notes = Meter.current().statics.initialising;
    if (notes != null) {
      notes.writes.reading(notes.running, className);
    }
  }

  /** What sees the misses of the running initialisers. */
  static InitialisersMemos memos() {
    return Objects.requireNonNull(Meter.current().statics.initialising).writes.memos;
  }

  static void missEnds(int table) {
    Objects.requireNonNull(Meter.current().statics.initialising).writes.missEnds(table);
  }

  /** For rewritten code: the innermost initialiser ends well. */
  public static void ends() {
    Initialising notes = Meter.current().statics.initialising;
    if (notes != null) {
      notes.writes.ends(notes.running.pop());
    }
  }
}
