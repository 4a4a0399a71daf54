package quarry.core.work;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A keeper's jobs that have begun, and have no core now. Each costs its holders renewals, deposits
 * and a look in every event. A new job takes a core from any that has run, so a backlog of long
 * ones would all begin. While there are many, their like get only idle cores.
 */
final class StarvedRoots {
  private static final int MANY = 48;

  /** For a researcher's latest job, which may be a small one that a person waits for. */
  private static final int TOO_MANY = 3 * MANY;

  private final Set<KeptRoot> roots = new HashSet<>();
  private final Map<Likeness, Integer> counts = new HashMap<>();

  void set(KeptRoot root, boolean isStarved) {
    if (isStarved ? roots.add(root) : roots.remove(root)) {
      counts.merge(
          Likeness.of(root.job()), isStarved ? 1 : -1, (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  boolean holdBack(KeptRoot root) {
    return roots.size() >= (root.jobQueue().isFresh() ? TOO_MANY : MANY)
        && root.isVacant()
        && counts.containsKey(Likeness.of(root.job()));
  }
}
