package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.Handover;
import quarry.runtime.sandbox.JobObject;
import quarry.runtime.sandbox.JobRecord;

/**
 * Watches the objects that a run is given as {@link Tag#KEPT}. In plain Java such an object may be
 * one with another that the run has, or a view of it: a memo's value that two tasks worked out, or
 * a part of a static collection. Their contents are all that is left to tell that by.
 */
final class Twins {
  /** Stands for the entries of a map that only the job's code can list. */
  static final Object ANY_ENTRY = new Object();

  private static final int MAX_NESTING = 3;

  /** What two twins have in common. */
  private record Looks(Class<?> type, int size, int contents) {}

  private final Handover handover;
  private final Touches touches;
  private final List<Object> kept = new ArrayList<>();
  private final Set<Object> isKept = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Where each of those, or a memo's object, was first compared. */
  private final IdentityHashMap<Object, String> compared = new IdentityHashMap<>();

  /** Where objects were first compared out of sight. */
  private @Nullable String comparedUnseen;

  Twins(Handover handover, Touches touches) {
    this.handover = handover;
    this.touches = touches;
    touches.includeLasting();
  }

  void arrived(Object object) {
    if (isKept.add(object)) {
      kept.add(object);
      if (handover.equalsOnlyItself(object)) {
        handover.watchComparisons(this::comparing);
      }
    }
  }

  private void comparing(@Nullable Object object, String place) {
    if (object == null) {
      comparedUnseen = comparedUnseen == null ? place : comparedUnseen;
    } else if (isKept.contains(object) || handover.outlastsTheTask(object)) {
      compared.putIfAbsent(object, place);
    }
  }

  void failIfCompared() {
    if (comparedUnseen == null && compared.isEmpty()) {
      return;
    }
    for (List<Object> alike : groups().values()) {
      String place =
          alike.stream()
              .map(compared::get)
              .filter(Objects::nonNull)
              .sorted()
              .findFirst()
              .orElse(comparedUnseen);
      if (place != null && alike.size() > 1 && handover.equalsOnlyItself(alike.getFirst())) {
        throw comparedAt(place);
      }
    }
  }

  /** The given objects go into a search. */
  void failIfComparable() {
    failIfComparable(kept.stream(), handover);
  }

  /** Nothing watches the comparisons of a search's calls, so any that the job has counts. */
  static void failIfComparable(Stream<Object> remembered, Handover handover) {
    remembered
        .map(handover::placeThatEquatesAlone)
        .filter(Objects::nonNull)
        .min(Comparator.naturalOrder())
        .ifPresent(place -> {
          throw comparedAt(place);
        });
  }

  /**
   * Whether the job may write to one of those objects that is lasting, and in no read-only wrapper.
   */
  static boolean mayBeWritten(Set<Object> all, Predicate<Object> isLasting, Handover handover) {
    Set<@Nullable Object> readOnly = Collections.newSetFromMap(new IdentityHashMap<>());
    all.stream()
        .filter(it -> Kind.of(it) == Kind.WRAPPER)
        .map(Views::shownBy)
        .forEach(readOnly::add);
    return all.stream()
        .filter(it -> Watch.canChange(it) && isLasting.test(it) && !readOnly.contains(it))
        .flatMap(it -> Stream.of(it, Views.bottom(it)))
        .anyMatch(handover::mayBeWrittenIfGiven);
  }

  /** Nothing watches what a search's calls write either, so any write that the job has counts. */
  static void failIfWritable(
      Set<Object> inNode, Predicate<Object> isLasting, Object problem, Handover handover) {
    if (mayBeWritten(inNode, isLasting, handover)) {
      throw TaskFailure.mistake(
          "a node of the search at "
              + handover.lineOf(problem.getClass())
              + " holds an array or collection that a static field or memo table holds too, but each call"
              + " gets a copy, and the job may change one of the two: give the node a copy, or make"
              + " the objects in a static initialiser");
    }
  }

  private static TaskFailure comparedAt(String place) {
    return TaskFailure.mistake(
        place
            + " may ask whether an array, deque or builder from a static memo table is the same"
            + " as another, but each task fills that table anew, with objects of its own: compare"
            + " contents, pass on a copy, or make the objects in a static initialiser");
  }

  /** Those of the given objects that a write has missed, or whose twin or original it has. */
  Set<Object> parted() {
    Set<Object> parted = Collections.newSetFromMap(new IdentityHashMap<>(0));
    List<Object> remembered = kept.stream().filter(handover::outlastsTheTask).toList();
    if (remembered.size() > 1) {
      // They might be twins, and would reach the next task as parts of one whole.
      remembered.forEach(handover::mustNotBeRemembered);
    }
    Set<Object> written = touches.lasting();
    if (written.isEmpty() && kept.stream().noneMatch(touches::include)) {
      return parted;
    }
    IdentityHashMap<Object, Set<Object>> wholes = wholes();
    for (List<Object> alike : groups().values()) {
      for (Object one : alike) {
        if ((touches.include(one) || written.contains(one))
            && !(wholes.containsKey(one) && wholes.get(one).containsAll(alike))) {
          parted.addAll(alike);
          break;
        }
      }
    }
    List<Set<Integer>> changed =
        written.stream()
            .filter(it -> !Watch.isPrimitiveArray(it))
            .map(it -> printsOf(partsOf(it)))
            .toList();
    List<Set<Integer>> all = null;
    for (Object object : kept) {
      if (object instanceof Collection || object instanceof Map || object instanceof Map.Entry) {
        Set<Integer> shown = printsOf(partsOf(object));
        if (all == null && touches.include(object)) {
          all =
              Stream.concat(handover.staticElements(), inMemos().map(Twins::partsOf))
                  .map(Twins::printsOf)
                  .toList();
        }
        if ((all != null && touches.include(object) ? all : changed)
            .stream().anyMatch(it -> it.containsAll(shown))) {
          parted.add(object);
        }
      }
    }
    return parted;
  }

  /** For each given object, all that is in the largest one around it. Those were apart at home. */
  private IdentityHashMap<Object, Set<Object>> wholes() {
    IdentityHashMap<Object, Set<Object>> wholes = new IdentityHashMap<>();
    for (Object object : kept) {
      Set<Object> whole = Reading.allIn(Collections.singletonList(object));
      whole.stream()
          .filter(isKept::contains)
          .forEach(part -> wholes.merge(part, whole, (a, b) -> a.size() < b.size() ? b : a));
    }
    return wholes;
  }

  /** Each given object with all that looks like it, in the order of their arrival. */
  private Map<Looks, List<Object>> groups() {
    Map<Looks, List<Object>> groups = new LinkedHashMap<>();
    Set<Class<?>> types = new HashSet<>();
    for (Object object : kept) {
      types.add(object.getClass());
      groups.computeIfAbsent(looksOf(object), _ -> new ArrayList<>()).add(object);
    }
    inMemos()
        .filter(object -> types.contains(object.getClass()) && !isKept.contains(object))
        .forEach(object -> groups.getOrDefault(looksOf(object), new ArrayList<>()).add(object));
    return groups;
  }

  /** In no fixed order. */
  private Stream<Object> inMemos() {
    return Reading.allIn(handover.memoTables()).stream().filter(Watch::canChange);
  }

  private static Looks looksOf(Object object) {
    List<@Nullable Object> parts = partsOf(object);
    return new Looks(
        object.getClass(), parts.size(), parts.stream().mapToInt(part -> printOf(part, 0)).sum());
  }

  private static List<@Nullable Object> partsOf(Object object) {
    Kind kind = Kind.of(object);
    if (kind != null) {
      List<@Nullable Object> parts = kind.parts(object);
      return parts.subList(kind.header(), parts.size());
    }
    return object instanceof Object[] elements
        ? Arrays.asList(elements)
        : Collections.singletonList(
            Watch.isPrimitiveArray(object) ? Arrays.deepHashCode(new Object[] {object}) : null);
  }

  private static Set<Integer> printsOf(List<@Nullable Object> parts) {
    return parts.stream()
        .map(part -> printOf(part, 0))
        .filter(print -> print != 0)
        .collect(Collectors.toSet());
  }

  /** A hash that shows no address and runs none of the job's code. It is 0 for what may change. */
  private static int printOf(@Nullable Object part, int nesting) {
    return switch (part) {
      case null -> 0;
      case Enum<?> constant -> constant.name().hashCode();
      case JobRecord record when nesting < MAX_NESTING ->
          Arrays.stream(record.quarry$fields())
              .mapToInt(field -> printOf(field, nesting + 1))
              .reduce(0, (a, b) -> 31 * a + b);
      default -> part instanceof String || Constants.isPlain(part) ? 2 * part.hashCode() + 1 : 0;
    };
  }

  /** The running task's versions of what static fields and memos hold. */
  static Stream<Object> staticAndRemembered(Handover handover) {
    return Stream.concat(
        handover.staticCopies().stream(), Reading.allIn(handover.memoTables()).stream());
  }

  /** The entries of the running task's versions of static and remembered maps, by identity. */
  static Set<Object> entriesOfStaticMaps(Handover handover) {
    Set<Object> entries = Collections.newSetFromMap(new IdentityHashMap<>());
    staticAndRemembered(handover)
        .forEach(object -> {
          if (Views.bottom(object) instanceof Map<?, ?> map) {
            entries.addAll(map instanceof JobObject ? List.of(ANY_ENTRY) : map.entrySet());
          }
        });
    return entries;
  }
}
