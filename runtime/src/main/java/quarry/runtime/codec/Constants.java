package quarry.runtime.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.runtime.sandbox.Handover;
import quarry.runtime.sandbox.HashTables;
import quarry.runtime.sandbox.JobCode;
import quarry.runtime.sandbox.JobFields;
import quarry.runtime.sandbox.JobObject;
import quarry.runtime.sandbox.JobRecord;

/**
 * The objects that every peer has of a job before any step: its string literals, what its static
 * fields hold, and the JDK's well-known ones. They travel by number, so that {@code node == EMPTY}
 * holds wherever it runs.
 */
final class Constants {
  private final List<Object> all = new ArrayList<>();
  private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
  private final Set<Class<?>> classes = Collections.newSetFromMap(new IdentityHashMap<>());

  private final Handover handover;

  /** The arrays whose stores have no guard, and all that leads to one. No task may name these. */
  private final Set<Object> exposed = Collections.newSetFromMap(new IdentityHashMap<>());

  /** An object that the walk has entered, and the parts that it has yet to look at. */
  private record Visit(Object object, Collection<?> parts, Iterator<?> rest) {}

  Constants(JobCode code) {
    handover = code.handover();
    List<@Nullable Object> roots = new ArrayList<>();
    Collections.addAll(roots, "", List.of(), Collections.emptyList());
    Collections.addAll(roots, "true", "false", "null", MathContext.UNLIMITED);
    Collections.addAll(roots, MathContext.DECIMAL32, MathContext.DECIMAL64, MathContext.DECIMAL128);
    // The JDK has one object for each of these.
    IntStream.rangeClosed(0, 10).mapToObj(BigDecimal::valueOf).forEach(roots::add);
    IntStream.rangeClosed(-16, 16).mapToObj(BigInteger::valueOf).forEach(roots::add);
    roots.addAll(handover.lastingObjects());

    // Without recursion, since a static field may hold a long chain.
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    ArrayDeque<Visit> path = new ArrayDeque<>(List.of(new Visit(roots, roots, roots.iterator())));
    while (!path.isEmpty()) {
      Visit visit = path.peek();
      if (!visit.rest.hasNext()) {
        keepIfSafe(path.pop());
        continue;
      }
      Object part = visit.rest.next();
      if (part != null && !isPlain(part) && seen.add(part)) {
        Collection<?> parts = partsOf(part);
        path.push(new Visit(part, parts, parts.iterator()));
      }
    }
  }

  /** Has no identity that a copy could lose. */
  static boolean isPlain(@Nullable Object object) {
    return object == null || Codec.boxBytes(object) > 0 || object instanceof Enum;
  }

  /** The object's number, or -1. */
  int numberOf(Object object) {
    // The first identity hash of an object is a call into the JVM, so most are spared it.
    return hasAny(object.getClass()) ? numbers.getOrDefault(handover.originalOf(object), -1) : -1;
  }

  /** Whether all tasks get the one object, and not each its copy. */
  boolean isShared(int number) {
    return !handover.isCopied(all.get(number));
  }

  int size() {
    return all.size();
  }

  boolean hasAny(Class<?> type) {
    return classes.contains(type);
  }

  Stream<Object> ofClass(Class<?> type) {
    return all.stream().filter(type::isInstance);
  }

  Object at(int number) {
    Malformed.unless(
        number >= 0 && number < all.size(), "a value names a constant that the job does not have");
    return handover.versionOf(all.get(number));
  }

  /** The names of the classes of all that those objects are or hold, but for the constants. */
  Set<String> classesOfOthersIn(List<@Nullable Object> roots) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<@Nullable Object> open = new ArrayList<>(roots);
    while (!open.isEmpty()) {
      Object next = open.removeLast();
      if (next != null && !isPlain(next) && !numbers.containsKey(next) && seen.add(next)) {
        open.addAll(partsOf(next));
      }
    }
    return seen.stream().map(it -> it.getClass().getName()).collect(Collectors.toSet());
  }

  private Collection<?> partsOf(Object object) {
    return switch (object) {
      case JobRecord record -> Arrays.asList(record.quarry$fields());
      case JobObject own -> JobFields.fieldValues(own);
      case Object[] array -> Arrays.asList(array);
      case Optional<?> optional -> optional.stream().toList();
      default -> isTheJdks(object) ? partsOfTheJdks(object) : List.of();
    };
  }

  private List<@Nullable Object> partsOfTheJdks(Object object) {
    List<@Nullable Object> parts = new ArrayList<>();
    if (object instanceof Collection<?> elements) {
      parts.addAll(elements);
    } else if (object instanceof Map<?, ?> map) {
      parts.addAll(map.keySet());
      parts.addAll(map.values());
    }
    parts.addAll(handover.hiddenPartsOf(object));
    return parts;
  }

  private static boolean isTheJdks(Object object) {
    return object.getClass().getClassLoader() == null
        || object.getClass().getEnclosingClass() == HashTables.class;
  }

  private void keepIfSafe(Visit visit) {
    Object object = visit.object;
    Class<?> type = object.getClass();
    if ((type.isArray() && !handover.isKeptSafe(object))
        || (!exposed.isEmpty() && visit.parts.stream().anyMatch(exposed::contains))) {
      exposed.add(object);
      return;
    }
    boolean neverChanges =
        object instanceof JobRecord
            || object instanceof String
            || object instanceof Optional
            || object instanceof MathContext
            || type == BigInteger.class
            || type == BigDecimal.class
            || type == List.of().getClass()
            || type == List.of(0).getClass()
            || type == Collections.emptyList().getClass();
    boolean travels = object instanceof JobRecord || type.isArray() || Kind.of(object) != null;
    if ((travels && handover.isKeptSafe(object))
        || (neverChanges && visit.parts.stream().allMatch(p -> isPlain(p) || numberOf(p) >= 0))) {
      numbers.put(object, all.size());
      all.add(object);
      classes.add(type);
    }
  }
}
