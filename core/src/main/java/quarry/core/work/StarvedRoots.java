package quarry.core.work;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A keeper's jobs that have begun, and have no core now. Each costs its holders renewals, deposits
 * and a look in every event. A new job takes a core from any that has run, so a backlog of long
 * ones would all begin. While there are many, their like get only idle cores. Those may be tiny,
 * which only a run can show. So they are let through one at a time, on trial.
 */
final class StarvedRoots {
  private static final int MANY = 48;

  /** For a researcher's latest job, which may be a small one that a person waits for. */
  private static final int TOO_MANY = 3 * MANY;

  /** A trial lasts this long, and twice as long after each job that has not ended in its own. */
  private static final int FIRST_TRIAL_TICKS = 16;

  private static final int LONGEST_TRIAL_TICKS = 64;

  private final Set<KeptRoot> roots = new HashSet<>();
  private final Map<Likeness, Integer> counts = new HashMap<>();
  private @Nullable KeptRoot onTrial;
  private int trialTicks = FIRST_TRIAL_TICKS;
  private int triedTicks;

  /** The newest goes first, since a person may be waiting for it. */
  void tick(SequencedCollection<KeptRoot> oldestFirst) {
    if (onTrial != null && ++triedTicks < trialTicks) {
      return;
    } else if (onTrial != null) {
      trialTicks = Math.min(2 * trialTicks, LONGEST_TRIAL_TICKS);
    }
    triedTicks = 0;
    onTrial =
        oldestFirst.reversed().stream()
            .filter(root -> root.isFirst() && root.fitsHere() && holdBack(root))
            .findFirst()
            .orElse(null);
  }

  void remove(KeptRoot root) {
    set(root, false);
    if (root.equals(onTrial)) {
      onTrial = null;
      trialTicks = FIRST_TRIAL_TICKS;
    }
  }

  void set(KeptRoot root, boolean isStarved) {
    if (isStarved ? roots.add(root) : roots.remove(root)) {
      counts.merge(
          Likeness.of(root.job()), isStarved ? 1 : -1, (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  boolean holdBack(KeptRoot root) {
    return !root.equals(onTrial)
        && roots.size() >= (root.jobQueue().isFresh() ? TOO_MANY : MANY)
        && root.isVacant()
        && counts.containsKey(Likeness.of(root.job()));
  }
}
