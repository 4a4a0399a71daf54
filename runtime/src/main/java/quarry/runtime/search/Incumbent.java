package quarry.runtime.search;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.wire.Leaf;

/** The best leaf of one search that this worker has visited. Its running steps share it. */
final class Incumbent {
  /**
   * A leaf in the order of the answer: by cost, and then from the left.
   *
   * @param text for people
   * @param fuel what following its path takes, at most
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Best(double cost, int[] path, String text, long fuel) {
    /** As another peer tells of it. */
    static Best claimed(Leaf leaf) {
      return new Best(leaf.getCost(), Paths.of(leaf.getPathList()), "", 0);
    }

    Leaf leaf() {
      return Leaf.newBuilder().setCost(cost).addAllPath(Paths.boxed(path)).build();
    }

    boolean beats(@Nullable Best other) {
      return other == null || beats(other.cost, other.path, other.path.length);
    }

    /** Whether it is better than all below a node with that bound and path. */
    boolean beats(double bound, int[] choices, int depth) {
      return cost < bound
          || (cost == bound && Arrays.compare(path, 0, path.length, choices, 0, depth) < 0);
    }
  }

  private volatile @Nullable Best best;

  @Nullable Best get() {
    return best;
  }

  synchronized void offer(Best leaf) {
    if (leaf.beats(best)) {
      best = leaf;
    }
  }
}
