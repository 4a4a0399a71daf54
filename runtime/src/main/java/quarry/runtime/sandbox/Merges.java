package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells apart the values of a method that have the same several origins, by where their ways meet.
 * It knows a value by the very set that {@link DataFlow} gives for it, and not by an equal one.
 */
final class Merges {
  /** The value in one slot of the frame, at an instruction where ways meet. */
  static final class Merge {
    final int at;
    final int slot;

    /** What each way brings, in the order of the code. */
    final List<Set<Integer>> inputs = new ArrayList<>();

    private @Nullable Merge sameAs;

    private Merge(int at, int slot) {
      this.at = at;
      this.slot = slot;
    }
  }

  private final IdentityHashMap<Set<Integer>, Merge> byValue = new IdentityHashMap<>();
  private final List<Merge> all = new ArrayList<>();

  /** Gives each value of that frame which has several origins a set of its own. */
  void name(int at, List<Set<Integer>> frame) {
    for (int slot = 0; slot < frame.size(); slot++) {
      if (frame.get(slot).size() > 1) {
        frame.set(slot, new TreeSet<>(frame.get(slot)));
        all.add(new Merge(at, slot));
        byValue.put(frame.get(slot), all.getLast());
      }
    }
  }

  /** Notes what one way brings to a named frame. */
  void bring(List<Set<Integer>> named, List<Set<Integer>> brought) {
    for (int slot = 0; slot < named.size(); slot++) {
      Merge merge = byValue.get(named.get(slot));
      if (merge != null) {
        merge.inputs.add(brought.get(slot));
      }
    }
  }

  /** Where all ways bring one value, it stays that value. */
  void settle() {
    for (boolean changed = true; changed; ) {
      changed = false;
      for (Merge merge : all) {
        if (merge.sameAs == null) {
          List<@Nullable Merge> others = new ArrayList<>();
          merge.inputs.forEach(input -> others.add(of(input)));
          others.removeIf(merge::equals);
          merge.sameAs = new HashSet<>(others).size() == 1 ? others.getFirst() : null;
          changed |= merge.sameAs != null;
        }
      }
    }
  }

  /** Where the value was chosen, if it has several origins. */
  @Nullable Merge of(Set<Integer> value) {
    Merge merge = byValue.get(value);
    while (merge != null && merge.sameAs != null) {
      merge = merge.sameAs;
    }
    return merge;
  }

  /** The values from outside the region that this one may be. */
  List<Set<Integer>> entering(Set<Integer> value, BitSet region) {
    List<Set<Integer>> found = new ArrayList<>();
    addEntering(value, region, new HashSet<>(), found);
    return found;
  }

  private void addEntering(
      Set<Integer> value, BitSet region, Set<Merge> seen, List<Set<Integer>> found) {
    Merge merge = of(value);
    if (merge != null && region.get(merge.at)) {
      if (seen.add(merge)) {
        merge.inputs.forEach(input -> addEntering(input, region, seen, found));
      }
    } else if (value.stream().anyMatch(origin -> origin < 0 || !region.get(origin))) {
      found.add(value);
    }
  }
}
