package quarry.runtime.codec;

import java.util.IdentityHashMap;
import java.util.List;
import quarry.runtime.sandbox.support.JdkFields;

/**
 * The sublists that one run was given. An inner one may arrive without its link to an outer one,
 * which then misses a change of size that it would follow in plain Java.
 */
final class SubLists {
  /** Ends the call that makes a sublist, if it may have lost such a link. */
  static final String UNLINKED = " unlinked";

  /** A sublist as it arrived. */
  private record Given(
      Object view, Object list, int from, int to, int changes, boolean isUnlinked) {
    @SuppressWarnings("ReferenceEquality")
    boolean isLeftBehindBy(Given inner) {
      return list == inner.list
          && from <= inner.from
          && to >= inner.to
          && changesOf(view) - changes < changesOf(inner.view) - inner.changes
          && Views.parentsOf(view).stream().noneMatch(parent -> parent == inner.view);
    }
  }

  private final IdentityHashMap<Object, Given> given = new IdentityHashMap<>(0);

  void clear() {
    if (!given.isEmpty()) {
      given.clear();
    }
  }

  /** Takes a view of any kind. */
  void arrived(Object view, String call) {
    Integer from = Views.offsetOf(view);
    if (from != null) {
      int to = from + ((List<?>) view).size();
      given.put(
          view,
          new Given(view, Views.bottom(view), from, to, changesOf(view), call.endsWith(UNLINKED)));
    }
  }

  /** The run gets an earlier copy in place of this one. */
  void forget(Object copy) {
    if (!given.isEmpty()) {
      given.remove(copy);
    }
  }

  boolean isUnlinked(Object view) {
    return given.containsKey(view) && given.get(view).isUnlinked;
  }

  boolean hasOneFallenBehind() {
    return !given.isEmpty()
        && given.values().stream()
            .filter(inner -> inner.isUnlinked && changesOf(inner.view) != inner.changes)
            .anyMatch(
                inner -> given.values().stream().anyMatch(outer -> outer.isLeftBehindBy(inner)));
  }

  private static int changesOf(Object list) {
    return (int) JdkFields.read(PlainObjects.MOD_COUNT, list);
  }
}
