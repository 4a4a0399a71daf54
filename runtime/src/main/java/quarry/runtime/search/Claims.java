package quarry.runtime.search;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * All that a captain has been told in one term, and by whom: the best bound on each side of a
 * position's score. A table would lose some, and the plan needs them all. Whenever they grow too
 * many, the least effort of a claim rises, and the smaller ones go.
 */
final class Claims {
  /** Some thousands of visits. No smaller result rests on hearsay. */
  static final int FIRST_EFFORT = 24;

  private static final int FIRST_SLOTS = 1 << 10;
  static final int MAX_CLAIMS = 1 << 18;

  /** {@code finder} is null for the captain's own. */
  record Told(Claim claim, @Nullable Hand finder) {}

  /** So that no liar can choose keys that want one slot. */
  private final long factor = ThreadLocalRandom.current().nextLong() | 1;

  private @Nullable Told[] slots = new Told[FIRST_SLOTS];
  private int size;
  private int effort;

  Claims(int effort) {
    this.effort = effort;
  }

  /** A result with less is a claim only if it answers an errand. */
  int effort() {
    return effort;
  }

  int size() {
    return size;
  }

  /** Says whether it is news. */
  boolean add(Claim claim, @Nullable Hand finder) {
    int at = slot(claim.key(), claim.isLower());
    Told old = slots[at];
    if (old != null) {
      long gain = ((long) claim.bound() - old.claim.bound()) * (claim.isLower() ? 1 : -1);
      if (gain > 0 || (gain == 0 && claim.effort() > old.claim.effort())) {
        slots[at] = new Told(claim, finder);
      }
      return gain > 0;
    }
    slots[at] = new Told(claim, finder);
    if (++size > MAX_CLAIMS) {
      effort++;
      keep(effort, slots.length);
    } else if (2 * size > slots.length) {
      keep(0, 2 * slots.length);
    }
    return true;
  }

  /** One that decides whether the position's score is above the number. */
  @Nullable Told find(long key, int above) {
    Told lower = find(key, above, true);
    return lower != null ? lower : find(key, above, false);
  }

  /** One that decides it in that way. */
  @Nullable Told find(long key, int above, boolean isAbove) {
    Told told = slots[slot(key, isAbove)];
    return told != null && told.claim.decides(above) ? told : null;
  }

  /** An earlier one that cannot be true if this one is. */
  @Nullable Told opposedTo(Claim claim) {
    int above = claim.isLower() ? claim.bound() - 1 : claim.bound();
    return find(claim.key(), above, !claim.isLower());
  }

  /** The largest first. */
  List<Claim> all() {
    return Arrays.stream(slots)
        .filter(Objects::nonNull)
        .map(Told::claim)
        .sorted(Comparator.comparingInt(claim -> -claim.effort()))
        .toList();
  }

  private void keep(int leastEffort, int slotCount) {
    @Nullable Told[] old = slots;
    slots = new Told[slotCount];
    size = 0;
    for (Told told : old) {
      if (told != null && told.claim.effort() >= leastEffort) {
        slots[slot(told.claim.key(), told.claim.isLower())] = told;
        size++;
      }
    }
  }

  private int slot(long key, boolean isLower) {
    int mask = slots.length - 1;
    int at = (int) ((key * factor) >>> Integer.SIZE) & mask;
    for (Told told; (told = slots[at]) != null; at = (at + 1) & mask) {
      if (told.claim.key() == key && told.claim.isLower() == isLower) {
        break;
      }
    }
    return at;
  }
}
