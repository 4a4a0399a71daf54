package quarry.runtime.sandbox;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notes what some objects hold, all the way down, and later tells whether any has changed. It runs
 * none of the job's code. An object that it cannot look into counts as changed.
 */
final class Snapshot {
  private static final int VISIT_FUEL = 100;
  private static final int PART_FUEL = 4;

  private record Noted(Object object, ObjectState state) {}

  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<Noted> noted = new ArrayList<>();
  private final Set<Object> shared;
  private final Map<Field, Integer> memos;
  private final Map<Object, Object[]> composedParts;
  private final Comparands comparands;
  private @Nullable Set<Object> tables;
  private @Nullable Predicate<Object> leftOut;
  private Predicate<Object> isWatched = _ -> false;
  private boolean isBlind;

  /**
   * @param shared objects that cannot change
   * @param memos fields that may gain values, each with its {@link Memos#depthOf depth}
   * @param composedParts what the JDK's comparators and the like were made from
   * @param comparands says whether it matters which of two equal strings or big numbers it holds
   */
  Snapshot(
      Set<Object> shared,
      Map<Field, Integer> memos,
      Map<Object, Object[]> composedParts,
      Comparands comparands) {
    this.comparands = comparands;
    this.shared = shared;
    this.memos = memos;
    this.composedParts = composedParts;
  }

  /** An object that is in it already stays as it was first noted. */
  void add(@Nullable Object root) {
    add(root, _ -> {});
  }

  /** The listener gets each new object that could change. */
  void add(@Nullable Object root, Consumer<Object> listener) {
    if (!isNew(root)) {
      return;
    }
    int known = noted.size();
    List<@Nullable Object> open = new ArrayList<>(Collections.singletonList(root));
    while (!open.isEmpty()) {
      Object next = open.removeLast();
      if (next != null && isNew(next)) {
        seen.add(next);
        note(next, open);
      }
    }
    for (int i = known; i < noted.size(); i++) {
      listener.accept(noted.get(i).object());
    }
  }

  /** Whether the object is in it, and is no table that may grow. */
  boolean holdsStill(Object object) {
    return seen.contains(object) && (tables == null || !tables.contains(object));
  }

  boolean contains(Object object) {
    return seen.contains(object);
  }

  /** In no fixed order. */
  Stream<Object> objects() {
    return seen.stream();
  }

  boolean hasChanged() {
    return isBlind || hasChanged(_ -> {});
  }

  /** The same, but a hash table also counts if it has only changed its order. */
  boolean hasChangedOrMoved() {
    List<Object> moved = new ArrayList<>(0);
    return isBlind || hasChanged(moved::add) || !moved.isEmpty();
  }

  /** The same. The listener gets each hash table that has only changed its order. */
  boolean hasChanged(Consumer<Object> listener) {
    for (Noted old : noted) {
      ObjectState state = stateOf(old.object());
      if (!old.state().matchesInOrder(state)) {
        if (!old.state().matches(state)) {
          return true;
        }
        listener.accept(old.object());
      }
    }
    return isBlind;
  }

  /**
   * Before anything is added: leaves out the objects that others watch, and the memos of those
   * holders. It then allows no other memos.
   */
  void leaveOut(Predicate<Object> watched, Predicate<Object> holders) {
    isWatched = watched;
    leftOut = holders;
  }

  boolean isNew(@Nullable Object object) {
    return object != null
        && (!StaticCopier.isImmutableLeaf(object) || comparands.mayTellApart(object))
        && !seen.contains(object)
        && !shared.contains(object)
        && !isWatched.test(object);
  }

  private void note(Object object, List<@Nullable Object> open) {
    Object[] composed = composedParts.get(object);
    if (composed != null) {
      Collections.addAll(open, composed);
    } else if (!ObjectState.canBeRead(object)) {
      isBlind = true;
    } else if (!StaticCopier.isImmutableLeaf(object)) {
      ObjectState state = stateOf(object);
      open.addAll(state.parts());
      if (!(object instanceof Record)) {
        noted.add(new Noted(object, state));
      }
      for (Field field : JobFields.instanceFields(object)) {
        if (leftOut == null && memos.containsKey(field)) {
          addTable(JobFields.read(field, object), Objects.requireNonNull(memos.get(field)), open);
        }
      }
    }
  }

  /** The table itself may grow. */
  private void addTable(@Nullable Object table, int depth, List<@Nullable Object> open) {
    if (depth == 0 || table == null) {
      open.add(table);
    } else if (seen.add(table) && ObjectState.canBeRead(table)) {
      tables = tables == null ? StaticSurvey.identitySet() : tables;
      tables.add(table);
      stateOf(table).parts().forEach(part -> addTable(part, depth - 1, open));
    }
  }

  private ObjectState stateOf(Object object) {
    boolean mayRemember = leftOut == null || (object instanceof JobObject && leftOut.test(object));
    ObjectState state = ObjectState.of(object, mayRemember ? memos.keySet() : Set.of());
    long bytes = object.getClass().isArray() ? Costs.bytes(object) : 0;
    Meter.current().charge(VISIT_FUEL + (long) PART_FUEL * state.parts().size() + bytes / 4);
    return state;
  }
}
