package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.Handover;
import quarry.runtime.sandbox.JdkViews;
import quarry.runtime.sandbox.JobFields;
import quarry.runtime.sandbox.JobObject;

/**
 * Finds the original of any view, for one run. A map's entry and a range of a tree set do not lead
 * to theirs, and a job's own collection may show anything. For those it searches all that the run
 * was given and gives, and its static sets, since nobody could see a change to anything else.
 */
@SuppressWarnings("ReferenceEquality")
final class Originals {
  /** Those that have not been searched yet. */
  private final List<@Nullable Object> roots = new ArrayList<>();

  private @Nullable Object step;

  /** A join's function may have made it after the search. */
  private @Nullable Object packing;

  private Set<Object> reached = Set.of();
  private IdentityHashMap<Object, Object> owners = new IdentityHashMap<>(0);

  private final Handover handover;
  private boolean knowsStaticSets;

  Originals(Handover handover) {
    this.handover = handover;
  }

  void forgetStaticSets() {
    knowsStaticSets = false;
  }

  void clear() {
    forgetStaticSets();
    if (!roots.isEmpty() || !reached.isEmpty() || !owners.isEmpty()) {
      roots.clear();
      reached = Set.of();
      owners = new IdentityHashMap<>(0);
    }
    step = null;
    packing = null;
  }

  void step(@Nullable Object returned) {
    step = returned;
  }

  /** The run is given this object. */
  void add(@Nullable Object root) {
    roots.add(root);
  }

  void packing(@Nullable Object value) {
    packing = value;
  }

  /** The collection or array that the object is a view of, or else itself. */
  Object of(Object object) {
    if (!Views.isView(object) && !isFlattened(object)) {
      return object;
    }
    Object bottom = Views.bottom(object);
    if (isFlattened(bottom)) {
      search();
      if (!owners.containsKey(bottom)) {
        Object shown = shownByOwn(bottom);
        owners.put(bottom, shown == null ? bottom : of(shown));
      }
    } else if (Views.isLiveEntry(bottom)) {
      search();
    } else if (isRangeOfSet(object)) {
      search();
      if (!owners.containsKey(bottom) && !knowsStaticSets) {
        knowsStaticSets = true;
        Twins.staticAndRemembered(handover).forEach(this::noteIfSet);
      }
    }
    return owners.getOrDefault(bottom, bottom);
  }

  /**
   * All that those parts of the whole hold or show. Unlike {@link Reading#allIn}, it misses none.
   */
  Set<Object> reachedFrom(List<@Nullable Object> parts, Object whole) {
    add(whole);
    Set<Object> reached = Reading.allIn(parts);
    try {
      for (List<@Nullable Object> open = new ArrayList<>(reached); !open.isEmpty(); ) {
        open.replaceAll(it -> of(Objects.requireNonNull(it)));
        open.removeIf(reached::contains);
        open = new ArrayList<>(Reading.allIn(open));
        open.removeIf(it -> !reached.add(it));
      }
      return reached;
    } catch (Entangled e) {
      return Reading.allIn(List.of(whole));
    }
  }

  /** From that original to the view, or null if there is none. */
  static @Nullable String routeOf(Object view, Object original) {
    boolean fits =
        isRangeOfSet(view)
            ? original instanceof TreeSet
            : Views.isLiveEntry(view) ? original instanceof Map : original == Views.bottom(view);
    return fits ? Route.to(view) : null;
  }

  /** Whether it is a job's own collection or entry that travels as one of the JDK's. */
  static boolean isFlattened(Object object) {
    Kind kind = object instanceof JobObject ? Kind.of(object) : null;
    return kind != null && !kind.isOwn();
  }

  private static boolean isRangeOfSet(Object view) {
    for (Object at = view; at != null; at = Views.shownBy(at)) {
      if (at instanceof TreeSet) {
        return Views.shownBy(at) != null;
      }
    }
    return false;
  }

  private void search() {
    if (packing != null) {
      Collections.addAll(roots, step, packing);
      step = null;
      packing = null;
    }
    if (reached.isEmpty()) {
      reached = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    if (roots.isEmpty()) {
      return;
    }
    for (Object object : Reading.allIn(roots)) {
      reached.add(object);
      noteIfSet(object);
      if ((object instanceof HashMap || object instanceof TreeMap)
          && !(object instanceof JobObject)) {
        ((Map<?, ?>) object).entrySet().forEach(entry -> owners.put(entry, object));
      }
    }
    roots.clear();
  }

  private void noteIfSet(Object object) {
    if (object instanceof TreeSet && JdkViews.inside(object) instanceof TreeMap<?, ?> inside) {
      owners.put(inside, object);
    }
  }

  /** What its fields lead to that can change, that others reach too, and that is no element. */
  private @Nullable Object shownByOwn(Object own) {
    List<Object> found = new ArrayList<>();
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    seen.add(own);
    List<@Nullable Object> open = new ArrayList<>(JobFields.fieldValues(own));
    while (!open.isEmpty()) {
      Object next = open.removeLast();
      if (next == null || Constants.isPlain(next) || !seen.add(next)) {
        continue;
      }
      if (next instanceof JobObject) {
        open.addAll(JobFields.fieldValues(next));
      } else if (reached.contains(next) && Watch.canChange(next) && !Views.isView(next)) {
        found.add(next);
      } else {
        Reading.addParts(next, open);
      }
    }
    if (!found.isEmpty()) {
      found.removeIf(Reading.allIn(Collections.singletonList(own))::contains);
    }
    if (found.size() > 1) {
      throw new Entangled();
    }
    return found.isEmpty() ? null : found.getFirst();
  }

  /** A job's own collection shows more than one original. */
  static final class Entangled extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
