package quarry.core.work;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which of a keeper's roots get ticks, and which are looked at in every event. Neither grows with
 * the roots that wait for a holder. See journal/backlogs.md.
 */
final class RootTurns {
  private static final int OWN_PLACES = 16;

  /** For those that an earlier keeper should lend. It may be silent, or lie. */
  private static final int OTHERS_PLACES = 8;

  /**
   * For those that this machine could not run. Perhaps none can, and they would keep the rest out.
   */
  private static final int UNFIT_PLACES = 8;

  /** The run queue knows of so many, which tells it whose workers will be needed again. */
  private static final int MAX_LISTED = 64;

  private static final Comparator<KeptRoot> OLDEST_FIRST =
      Comparator.comparingLong(root -> root.jobQueue().serial());

  private final RootQueue own = new RootQueue(OWN_PLACES, this::changed);
  private final RootQueue others = new RootQueue(OTHERS_PLACES, this::changed);
  private final RootQueue unfit = new RootQueue(UNFIT_PLACES, this::changed);
  private final List<RootQueue> queues = List.of(own, others, unfit);
  private final StarvedRoots starved = new StarvedRoots();
  private final SequencedSet<KeptRoot> changed = new LinkedHashSet<>();
  private final Set<KeptRoot> ticking = new TreeSet<>(OLDEST_FIRST);
  private final SequencedSet<KeptRoot> offering = new TreeSet<>(OLDEST_FIRST);

  /** The root is new, or may have gained or lost a holder, a backup or its first keeper. */
  void changed(KeptRoot root) {
    changed.add(root);
  }

  void remove(KeptRoot root) {
    queues.forEach(queue -> queue.remove(root));
    changed.remove(root);
    starved.remove(root);
    ticking.remove(root);
    offering.remove(root);
    root.jobQueue().setShelved(false);
  }

  /** Those that may have something to lend. */
  Collection<KeptRoot> offering() {
    sort();
    return offering;
  }

  /** Those that are due a tick. */
  Collection<KeptRoot> tick() {
    sort();
    queues.forEach(RootQueue::tick);
    sort();
    starved.tick(offering);
    return ticking;
  }

  /** Whether it has a holder or an outcome, or its turn to look for one. */
  boolean isTicking(KeptRoot root) {
    return ticking.contains(root);
  }

  /** Whether it is only for a core that would otherwise be idle. */
  boolean isHeldBack(KeptRoot root) {
    return starved.holdBack(root);
  }

  private void sort() {
    while (!changed.isEmpty()) {
      sort(changed.removeFirst());
    }
  }

  private void sort(KeptRoot root) {
    boolean isVacant = root.isVacant();
    RootQueue queue = !root.isFirst() ? others : root.fitsHere() ? own : unfit;
    for (RootQueue any : queues) {
      if (isVacant && any.equals(queue)) {
        any.add(root);
      } else {
        any.remove(root);
      }
    }
    boolean isOffering = isVacant ? queue.isAwake(root) : root.isOverdue();
    starved.set(root, root.isStarved());
    set(offering, root, isOffering);
    set(ticking, root, isOffering || !isVacant);
    root.jobQueue().setShelved(!isOffering && (isVacant || ticking.size() > MAX_LISTED));
  }

  private static void set(Set<KeptRoot> roots, KeptRoot root, boolean isIn) {
    boolean _ = isIn ? roots.add(root) : roots.remove(root);
  }
}
