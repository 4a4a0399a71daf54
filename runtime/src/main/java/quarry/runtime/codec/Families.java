package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The views that one run was given. A view that travels apart from its original is a copy of its
 * elements, which knows the original's {@linkplain Labels label}. If the run has the original
 * already, it gets the real view instead. Copies that meet in any other way are tied: none of them
 * may change.
 */
@SuppressWarnings("ReferenceEquality")
final class Families {
  /** The label of an original, and the route from it to a view. */
  record Shown(long label, @Nullable String route) {}

  private final Labels labels;

  /** The real views, which need no watch since their originals have one. */
  private final Set<Object> live = Collections.newSetFromMap(new IdentityHashMap<>());

  private final IdentityHashMap<Object, Shown> copies = new IdentityHashMap<>();
  private final Map<Long, List<Object>> byLabel = new LinkedHashMap<>();

  /** A copy may itself be a view, of something that was made for it. By that, the copy. */
  private final IdentityHashMap<Object, Object> fronts = new IdentityHashMap<>();

  /** For each map, its entries by the {@link Likeness#hash} of their keys. */
  private final IdentityHashMap<Object, Map<Integer, List<Map.Entry<?, ?>>>> entries =
      new IdentityHashMap<>();

  Families(Labels labels) {
    this.labels = labels;
  }

  boolean isLive(Object object) {
    return !live.isEmpty() && live.contains(object);
  }

  /** The real view. Throws one of the JDK's exceptions if the route does not fit the original. */
  Object link(Object original, String route, @Nullable Object argument) {
    Object view =
        route.equals(Route.ENTRY)
            ? entryOf((Map<?, ?>) original, argument)
            : Route.follow(original, route, argument);
    if (view == original) {
      throw new IllegalArgumentException("the route leads nowhere");
    }
    live.add(view);
    return view;
  }

  private Object entryOf(Map<?, ?> map, @Nullable Object key) {
    if (!entries.containsKey(map)) {
      Map<Integer, List<Map.Entry<?, ?>>> index = new HashMap<>();
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        index.computeIfAbsent(Likeness.hash(entry.getKey()), _ -> new ArrayList<>()).add(entry);
      }
      entries.put(map, index);
    }
    List<Map.Entry<?, ?>> rivals =
        entries.getOrDefault(map, Map.of()).getOrDefault(Likeness.hash(key), List.of());
    for (Likeness likeness : List.of(new Likeness(true), new Likeness(false))) {
      for (Map.Entry<?, ?> entry : rivals) {
        if (likeness.test(entry.getKey(), key)) {
          return entry;
        }
      }
    }
    throw new NoSuchElementException();
  }

  /** The copy of a view has arrived. Gives the real view if there is one, and else the copy. */
  Object arrived(Object copy, Shown shown) {
    Object original = shown.route == null ? null : labels.withLabel(shown.label);
    if (original != null && shown.route != null) {
      try {
        return link(original, shown.route, Route.argumentOf(copy));
      } catch (ClassCastException
          | IllegalArgumentException
          | IndexOutOfBoundsException
          | NoSuchElementException doesNotFit) {
        // Then it stays a copy, and is tied.
      }
    }
    copies.put(copy, shown);
    byLabel.computeIfAbsent(shown.label, _ -> new ArrayList<>()).add(copy);
    noteFront(copy);
    return copy;
  }

  /** The run had this copy already. */
  void dropped(Object copy) {
    Shown shown = copies.isEmpty() ? null : copies.remove(copy);
    if (shown != null) {
      byLabel.getOrDefault(shown.label, new ArrayList<>()).removeLast();
    }
  }

  /** Views that the run makes of this object will seem to be views of what lies behind it. */
  void noteFront(Object copy) {
    if (Views.isView(copy) && !isLive(copy)) {
      fronts.put(Views.bottom(copy), copy);
    }
  }

  /** Once all has arrived: tells of each object that is tied, and whether its label has ended. */
  void forEachTied(BiConsumer<Object, Boolean> action) {
    byLabel.forEach((label, views) -> {
      Object original = labels.withLabel(label);
      List<@Nullable String> routes = new ArrayList<>();
      views.forEach(view -> routes.add(copies.getOrDefault(view, new Shown(label, null)).route));
      if (!views.isEmpty()
          && (original != null || Route.overlap(routes) || repeatsAnEntry(views))) {
        views.forEach(view -> action.accept(view, labels.isReleased(label)));
        if (original != null) {
          action.accept(original, labels.isReleased(label));
        }
      }
    });
    forEachAlike(action);
  }

  /** The same for the copies that have the route {@link Route#ALIKE}. */
  private void forEachAlike(BiConsumer<Object, Boolean> action) {
    Set<List<?>> outlines = new HashSet<>();
    byLabel.values().stream()
        .flatMap(List::stream)
        .filter(copy -> copies.containsKey(copy) && Route.ALIKE.equals(copies.get(copy).route))
        .forEach(copy -> outlines.add(outlineOf(copy)));
    if (!outlines.isEmpty()) {
      labels
          .arrivals()
          .filter(it -> Watch.canChange(it.object) && outlines.contains(outlineOf(it.object)))
          .forEach(it -> action.accept(it.object, labels.isReleased(it.label)));
    }
  }

  /** It is the same for objects of equal contents. */
  private static List<?> outlineOf(Object object) {
    int summary =
        switch (object) {
          case Object[] elements -> elements.length;
          case Collection<?> elements -> elements.size();
          case Map<?, ?> map -> map.size();
          default -> object.getClass().isArray() ? Arrays.deepHashCode(new Object[] {object}) : 0;
        };
    return List.of(Labels.groupOf(object), summary);
  }

  /** Two tasks may each have copied the same entry of a map. */
  private static boolean repeatsAnEntry(List<Object> views) {
    Map<Integer, List<@Nullable Object>> keys = new HashMap<>();
    Likeness likeness = new Likeness(false);
    for (Object view : views) {
      if (view instanceof Map.Entry<?, ?> entry) {
        var rivals = keys.computeIfAbsent(Likeness.hash(entry.getKey()), _ -> new ArrayList<>());
        if (rivals.stream().anyMatch(key -> likeness.test(key, entry.getKey()))) {
          return true;
        }
        rivals.add(entry.getKey());
      }
    }
    return false;
  }

  /** What other tasks hold of the object's elements under another label than its own, if any. */
  @Nullable Shown shownBy(Object object, Object original) {
    if (object == original && copies.isEmpty() && fronts.isEmpty()) {
      return null;
    }
    Object copy = fronts.getOrDefault(original, original);
    Shown shown = copies.get(copy);
    if (shown != null && labels.isReleased(shown.label)) {
      shown = null;
    }
    if (object == copy) {
      return shown;
    } else if (shown == null) {
      shown = new Shown(labels.labelOf(labels.arrivalOf(copy)), "");
    }
    String further = Route.between(Route.to(copy), Originals.routeOf(object, original));
    return shown.label == Labels.NONE
        ? null
        : new Shown(shown.label, Route.then(shown.route, further));
  }
}
