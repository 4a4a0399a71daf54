package quarry.core.work;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Roots that have no holder. A few are awake, and the rest wait at no cost. Jobs that are alike to
 * a thief share a lane, and the lanes share the places evenly. So a backlog holds up no other
 * researcher, no higher priority, and no job that could run where it cannot.
 */
final class RootQueue {
  /** While others wait, a root that nobody has taken for so long gives its place up. */
  private static final int STAY_TICKS = 5;

  private static final class Lane {
    final SequencedSet<KeptRoot> asleep = new LinkedHashSet<>(2);
    int awake;
    long turn;

    /** Until then, the place of a root that is taken goes to the next of this lane. */
    long keepsUntilTick;
  }

  private record Place(Lane lane, long sinceTick) {}

  private final int places;
  private final Consumer<KeptRoot> moved;
  private final Map<Likeness, Lane> lanes = new HashMap<>();
  private final SequencedMap<KeptRoot, Place> awake = new LinkedHashMap<>();

  /** The lanes that have roots asleep, the next to get a place first. */
  private final TreeSet<Lane> waiting =
      new TreeSet<>(Comparator.<Lane>comparingInt(it -> it.awake).thenComparingLong(it -> it.turn));

  private long turns;
  private long ticks;

  /** Tells {@code moved} of each root that wakes or falls asleep. */
  RootQueue(int places, Consumer<KeptRoot> moved) {
    this.places = places;
    this.moved = moved;
  }

  boolean isAwake(KeptRoot root) {
    return awake.containsKey(root);
  }

  /** A newcomer is awake until the next comes, since a person may be waiting for it. */
  void add(KeptRoot root) {
    Lane lane = lanes.computeIfAbsent(Likeness.of(root.job()), _ -> new Lane());
    if (isAwake(root) || lane.asleep.contains(root)) {
      return;
    }
    if (awake.size() == places) {
      putToSleep(
          awake.reversed().entrySet().stream()
              .max(Comparator.comparingInt(it -> it.getValue().lane().awake))
              .orElseThrow()
              .getKey());
    }
    wake(lane, root);
  }

  void remove(KeptRoot root) {
    Likeness likeness = Likeness.of(root.job());
    Lane lane = lanes.get(likeness);
    if (lane == null || !(isAwake(root) || lane.asleep.contains(root))) {
      return;
    }
    waiting.remove(lane);
    lane.asleep.remove(root);
    boolean wasAwake = awake.remove(root) != null;
    lane.awake -= wasAwake ? 1 : 0;
    requeue(lane);
    if (wasAwake && ticks < lane.keepsUntilTick && !lane.asleep.isEmpty()) {
      wake(lane, lane.asleep.getFirst());
    }
    if (lane.awake == 0 && lane.asleep.isEmpty()) {
      lanes.remove(likeness);
    }
    fill();
  }

  void tick() {
    ticks++;
    for (int i = 0; i < Math.ceilDiv(places, STAY_TICKS) && !waiting.isEmpty(); i++) {
      if (ticks - awake.firstEntry().getValue().sinceTick() > STAY_TICKS) {
        putToSleep(awake.firstEntry().getKey());
        fill();
      }
    }
  }

  private void fill() {
    while (awake.size() < places && !waiting.isEmpty()) {
      wake(waiting.first(), waiting.first().asleep.getFirst());
    }
  }

  private void wake(Lane lane, KeptRoot root) {
    waiting.remove(lane);
    lane.asleep.remove(root);
    lane.awake++;
    if (ticks >= lane.keepsUntilTick) {
      lane.keepsUntilTick = ticks + STAY_TICKS + 1;
    }
    awake.put(root, new Place(lane, ticks));
    requeue(lane);
    moved.accept(root);
  }

  private void putToSleep(KeptRoot root) {
    Lane lane = Objects.requireNonNull(awake.remove(root)).lane();
    waiting.remove(lane);
    lane.asleep.add(root);
    lane.awake--;
    requeue(lane);
    moved.accept(root);
  }

  private void requeue(Lane lane) {
    lane.turn = ++turns;
    if (!lane.asleep.isEmpty()) {
      waiting.add(lane);
    }
  }
}
