package quarry.core.checks;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.Slots;
import quarry.core.identity.OwnerId;

/**
 * Says whether a checker has room for a batch. What f members have queued shuts nobody else out.
 */
final class Backlog<B extends Backlog.Batch> {
  static final int MAX_BATCHES_PER_OWNER = 24;
  private static final int MAX_BATCHES_PER_SLOT = 48;
  private static final int LONG_BATCHES_PER_SLOT = 3;
  private static final long MAX_BYTES = 128 << 20;

  /** An owner's first batch may be larger. */
  private static final long MAX_BYTES_PER_OWNER = 16 << 20;

  /** A request that is not over. */
  interface Batch {
    OwnerId owner();

    long bytes();

    long microsLeft();

    /** Whether it waits for its owner's ration, and so is in nobody's way. */
    boolean isHeldBack();

    boolean isAudit();
  }

  private final Slots slots;
  private final Collection<B> batches;

  /** {@code batches} is a live view, oldest first. */
  Backlog(Slots slots, Collection<B> batches) {
    this.slots = slots;
    this.batches = batches;
  }

  boolean hasRoomFor(OwnerId owner, int collusion, long bytes) {
    List<B> owned = batches.stream().filter(it -> it.owner().equals(owner)).toList();
    long ownedBytes = bytes + owned.stream().mapToLong(Batch::bytes).sum();
    long shareBytes =
        bytes
            + byOwner(Batch::bytes).values().stream()
                .mapToLong(theirs -> Math.min(theirs, ownedBytes))
                .sum();
    return owned.size() < MAX_BATCHES_PER_OWNER
        && (owned.isEmpty() || ownedBytes <= MAX_BYTES_PER_OWNER)
        && shareBytes <= MAX_BYTES
        && load(owner, collusion, _ -> 1) < (long) MAX_BATCHES_PER_SLOT * slots.count();
  }

  /**
   * Draws fall on slow and fast machines alike, so a slow one must turn some away. Otherwise its
   * queue grows to minutes, and all that waits there is lost if its host goes.
   */
  boolean isLong(OwnerId asker, int collusion, long microsPerSlot) {
    return batches.size() >= LONG_BATCHES_PER_SLOT * slots.count()
        && load(asker, collusion, _ -> 1) >= (long) LONG_BATCHES_PER_SLOT * slots.count()
        && load(asker, collusion, Batch::microsLeft) > microsPerSlot * slots.count();
  }

  /** While they take too much memory: the newest batch of whoever takes the most. */
  @Nullable B excess() {
    if (batches.stream().mapToLong(Batch::bytes).sum() <= MAX_BYTES) {
      return null;
    }
    Map<OwnerId, Long> bytes = byOwner(Batch::bytes);
    // Or a host could push its own audit out.
    return List.copyOf(batches).reversed().stream()
        .max(
            Comparator.<B>comparingLong(it -> bytes.getOrDefault(it.owner(), 0L))
                .thenComparing(it -> !it.isAudit()))
        .orElseThrow();
  }

  /** The sum over all batches, but for those of the f other owners who add the most to it. */
  private long load(OwnerId asker, int collusion, ToLongFunction<Batch> measure) {
    Map<OwnerId, Long> loads = byOwner(it -> it.isHeldBack() ? 0 : measure.applyAsLong(it));
    long own = loads.getOrDefault(asker, 0L);
    loads.remove(asker);
    return own
        + loads.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(Math.max(1, collusion))
            .mapToLong(Long::longValue)
            .sum();
  }

  private Map<OwnerId, Long> byOwner(ToLongFunction<Batch> measure) {
    Map<OwnerId, Long> sums = new LinkedHashMap<>();
    batches.forEach(batch -> sums.merge(batch.owner(), measure.applyAsLong(batch), Long::sum));
    return sums;
  }
}
