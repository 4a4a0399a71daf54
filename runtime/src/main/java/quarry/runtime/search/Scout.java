package quarry.runtime.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import quarry.model.Cuts;
import quarry.model.Hash;

/**
 * Looks for good leaves ahead of the walk, since until one is known every worker walks what it
 * would prune. It makes ever wider beam searches: level by level, keeping the nodes with the best
 * bounds. It holds only paths, and so can go on in a later step.
 */
final class Scout {
  private static final int FIRST_WIDTH = 4;
  private static final int WIDENING = 4;
  private static final int MAX_WIDTH = 1 << 16;

  /** In all the paths of a level. */
  private static final int MAX_CHOICES = 1 << 22;

  // Its time, as a multiple of its worker's time in the walk.
  private static final double SHARE_IN_COMPANY = 2;
  private static final double SHARE_ALONE = 1 / 8.0;

  /** A turn holds a part of the search up. */
  private static final long LONGEST_TURN_NANOS = 2 * Cuts.STEP_MS * Timer.MS;

  @SuppressWarnings("ArrayRecordComponent")
  private record Branch(double bound, long order, int[] parent, int choice) {
    int[] path() {
      int[] path = Arrays.copyOf(parent, parent.length + 1);
      path[parent.length] = choice;
      return path;
    }
  }

  private static final Comparator<Branch> FROM_THE_LEFT = Comparator.comparingLong(Branch::order);

  final Hash search;

  /** The best of the next level so far, with the worst of them first. */
  private final PriorityQueue<Branch> kept =
      new PriorityQueue<>(
          Comparator.comparingDouble(Branch::bound).thenComparing(FROM_THE_LEFT).reversed());

  private List<int[]> level = List.of(new int[0]);
  private int next;
  private long branches;
  private int width = FIRST_WIDTH;
  private long spentNanos;
  private final AtomicLong walkedNanos = new AtomicLong();
  private volatile double share = SHARE_ALONE;

  /** Held by the step that has a turn. No step waits for it. */
  private final ReentrantLock lock = new ReentrantLock();

  Scout(Hash search) {
    this.search = search;
  }

  /** Its worker has walked for so long. It has company once others are seen to share the search. */
  void earn(long nanos, boolean hasCompany) {
    walkedNanos.addAndGet(nanos);
    if (hasCompany) {
      share = SHARE_IN_COMPANY;
    }
  }

  /**
   * The descent's incumbent gets the leaves that it finds. A cancelled step may end it at any
   * visit. Says whether it had the turn.
   */
  boolean takeTurn(Descent descent, LongSupplier nanos) {
    if (!lock.tryLock()) {
      return false;
    }
    try {
      goOn(descent, nanos);
      return true;
    } finally {
      lock.unlock();
    }
  }

  private void goOn(Descent descent, LongSupplier nanos) {
    long turnNanos = Math.min(LONGEST_TURN_NANOS, (long) (share * walkedNanos.get()) - spentNanos);
    long startNanos = nanos.getAsLong();
    long usedNanos = 0;
    descent.enter(new int[0]);
    while (usedNanos < turnNanos && width <= MAX_WIDTH) {
      int[] node = level.get(next);
      int room = Math.min(width, MAX_CHOICES / (node.length + 1));
      descent.survey(
          node, (choice, bound) -> keep(new Branch(bound, branches++, node, choice), room));
      if (++next == level.size()) {
        goDown();
      }
      usedNanos = nanos.getAsLong() - startNanos;
    }
    spentNanos += usedNanos;
  }

  private void keep(Branch branch, int room) {
    if (kept.size() < room) {
      kept.add(branch);
    } else if (branch.bound < kept.element().bound) {
      kept.remove();
      kept.add(branch);
    }
  }

  private void goDown() {
    List<Branch> best = new ArrayList<>(kept);
    best.sort(FROM_THE_LEFT);
    kept.clear();
    next = 0;
    if (best.isEmpty()) {
      width *= WIDENING;
      level = List.of(new int[0]);
    } else {
      level = best.stream().map(Branch::path).toList();
    }
  }
}
