package quarry.core.keepers.seats;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;
import quarry.core.keepers.consensus.CommitteeSeat;
import quarry.core.keepers.consensus.HandOverQueue;
import quarry.core.keepers.storage.KeeperContext;
import quarry.core.kernel.RepeatBudget;

/**
 * Gives the seats their ticks, at a cost that does not grow with their number. Timeouts count
 * ticks, so a crowd stretches them, where it would otherwise time out on its own backlog. See
 * journal/backlogs.md.
 */
final class SeatTurns {
  /** While hand-overs wait, the threads are full by design, and a vote takes longer. */
  private static final int CROWDED_BEATS_PER_TICK = 4;

  /** Seeing to more hand-overs than this takes seconds. */
  private static final int FAR_BEHIND = 256;

  /** In the order in which they draw on the budget. */
  private enum Line {
    VOTING(256),
    /** Short-handed, and first in turn. The queue can only put the worst first if it has them all. */
    LEADING(256),
    SHORT_HANDED(256),
    ASKING(256),
    /** Its committee has yet to meet. */
    POSTPONED(16),
    /** It rests until there is an heir. */
    HEIRLESS(32),
    RESTING(32);

    final int ticksPerBeat;

    Line(int ticksPerBeat) {
      this.ticksPerBeat = ticksPerBeat;
    }
  }

  /** With the beat of its last tick, or in which it joined the line. */
  private record Place(Line line, long beat) {}

  /** What bears on every seat. */
  private record Conditions(long charter, int revokedKeys, boolean isDiskFailing) {}

  private final KeeperContext keeperContext;
  private final RepeatBudget budget;
  private final HandOverQueue handOvers;
  private final Consumer<CommitteeSeat> tick;
  private final Map<Line, SequencedSet<CommitteeSeat>> lines = new EnumMap<>(Line.class);
  private final Map<CommitteeSeat, Place> places = new HashMap<>();
  private final SequencedSet<CommitteeSeat> stirred = new LinkedHashSet<>();
  private Conditions conditions;
  private long listDigest;
  private long beats;
  private boolean hasHandedOver;

  SeatTurns(
      KeeperContext keeperContext,
      RepeatBudget budget,
      HandOverQueue handOvers,
      Consumer<CommitteeSeat> tick) {
    this.keeperContext = keeperContext;
    this.budget = budget;
    this.handOvers = handOvers;
    this.tick = tick;
    conditions = conditions();
    for (Line line : Line.values()) {
      lines.put(line, new LinkedHashSet<>(0));
    }
  }

  void add(CommitteeSeat seat) {
    put(seat, Line.ASKING);
  }

  /** It gets no tick until it is stirred, or the hand-overs leave time for it. */
  void postpone(CommitteeSeat seat) {
    put(seat, Line.POSTPONED);
  }

  /** A committee has decided on its successor. */
  void handedOver() {
    hasHandedOver = true;
  }

  void stir(CommitteeSeat seat) {
    if (places.containsKey(seat)) {
      stirred.add(seat);
    }
  }

  void remove(CommitteeSeat seat) {
    stirred.remove(seat);
    Place place = places.remove(seat);
    if (place != null) {
      seatsIn(place.line()).remove(seat);
    }
  }

  /** Whether a new job would wait for seconds, if it had to be handed over now. */
  boolean isFarBehind() {
    return handOvers.isCrowded() && handOvers.waiting() + shortHanded() > FAR_BEHIND;
  }

  private int shortHanded() {
    return seatsIn(Line.LEADING).size() + seatsIn(Line.SHORT_HANDED).size();
  }

  /** No seat has two ticks in one beat. */
  void beat() {
    if (!conditions.equals(conditions())) {
      conditions = conditions();
      stirred.addAll(seatsIn(Line.HEIRLESS));
      stirred.addAll(seatsIn(Line.RESTING));
    } else if (listDigest != keeperContext.members().digest()) {
      stirred.addAll(seatsIn(Line.HEIRLESS));
    }
    listDigest = keeperContext.members().digest();
    int shortBefore = shortHanded();
    while (!stirred.isEmpty()) {
      CommitteeSeat seat = stirred.removeFirst();
      Line line = busyLineOf(seat);
      if (!seatsIn(line).contains(seat)) {
        put(seat, line);
      }
    }
    // Seats that have been short-handed for long may have no heirs, unless others are finding some.
    handOvers.expect(shortHanded() - (hasHandedOver ? 0 : shortBefore));
    hasHandedOver = false;
    beats++;
    for (Line line : Line.values()) {
      if (line != Line.POSTPONED || !handOvers.isCrowded()) {
        serve(line);
      }
    }
  }

  /** One seat of each line may overdraw the budget, so that no line waits for ever. */
  private void serve(Line line) {
    boolean isSlowed = handOvers.isCrowded() && line != Line.LEADING && line != Line.SHORT_HANDED;
    long dueBeat = beats - (isSlowed ? CROWDED_BEATS_PER_TICK : 1);
    int leftBefore = budget.left();
    List<CommitteeSeat> due =
        seatsIn(line).stream()
            .limit(line.ticksPerBeat)
            .takeWhile(seat -> Objects.requireNonNull(places.get(seat)).beat() <= dueBeat)
            .toList();
    for (CommitteeSeat seat : due) {
      keeperContext.env().monitor().guard(() -> tick.accept(seat));
      if (places.containsKey(seat)) {
        put(seat, seat.mayRest() ? restingLineOf(seat) : busyLineOf(seat));
      }
      if (budget.left() < Math.min(1, leftBefore)) {
        return;
      }
    }
  }

  private static Line busyLineOf(CommitteeSeat seat) {
    if (seat.isDeciding()) {
      return Line.VOTING;
    } else if (!seat.isShortHanded()) {
      return Line.ASKING;
    }
    return seat.isFirstInTurn() ? Line.LEADING : Line.SHORT_HANDED;
  }

  private static Line restingLineOf(CommitteeSeat seat) {
    return seat.isShortHanded() ? Line.HEIRLESS : Line.RESTING;
  }

  private void put(CommitteeSeat seat, Line line) {
    Place before = places.put(seat, new Place(line, beats));
    if (before != null) {
      seatsIn(before.line()).remove(seat);
    }
    seatsIn(line).add(seat);
  }

  private SequencedSet<CommitteeSeat> seatsIn(Line line) {
    return Objects.requireNonNull(lines.get(line));
  }

  private Conditions conditions() {
    return new Conditions(
        keeperContext.charter().getSerial(),
        keeperContext.env().trust().revokedKeys(),
        keeperContext.disk().isFailing());
  }
}
