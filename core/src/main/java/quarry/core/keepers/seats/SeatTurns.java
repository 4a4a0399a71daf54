package quarry.core.keepers.seats;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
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

  /** While so many seats are exposed, every keeper leaves the other hand-overs for later. */
  private static final int MANY_EXPOSED = 64;

  /** Exposed seats that find no heirs for so long hold up no others. */
  private static final int EXPOSED_FIRST_BEATS = 6;

  /** In the order in which they draw on the budget. */
  private enum Line {
    /** An exposed seat has lost several keepers, so the next loss may strand its job. */
    EXPOSED_VOTING(256),
    VOTING(256),
    EXPOSED(256),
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
  private final Set<CommitteeSeat> exposed = new HashSet<>(0);
  private Conditions conditions;
  private long listDigest;
  private long beats;
  private boolean hasHandedOver;

  /** Until then the exposed seats are getting on, or have only just begun. */
  private long exposedFirstUntilBeat;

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

  /** Its committee has decided on a successor. */
  void handedOver(CommitteeSeat seat) {
    hasHandedOver = true;
    if (seat.isExposed()) {
      exposedFirstUntilBeat = beats + EXPOSED_FIRST_BEATS;
    }
  }

  void stir(CommitteeSeat seat) {
    if (places.containsKey(seat)) {
      stirred.add(seat);
    }
  }

  void remove(CommitteeSeat seat) {
    stirred.remove(seat);
    exposed.remove(seat);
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
    return seatsIn(Line.EXPOSED).size() + seatsIn(Line.SHORT_HANDED).size();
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
    int exposedBefore = exposed.size();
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
    if (exposed.size() - exposedBefore > MANY_EXPOSED) {
      exposedFirstUntilBeat = beats + EXPOSED_FIRST_BEATS;
    }
    beats++;
    for (Line line : Line.values()) {
      if (!isPutOff(line)) {
        serve(line);
      }
    }
  }

  private boolean areManyExposed() {
    return exposed.size() > MANY_EXPOSED && beats < exposedFirstUntilBeat;
  }

  private boolean isPutOff(Line line) {
    return switch (line) {
      case SHORT_HANDED -> areManyExposed();
      case POSTPONED -> handOvers.isCrowded();
      default -> false;
    };
  }

  /** The last exposed seats may have split their votes, and must not wait for all the others. */
  private boolean isSlowed(Line line) {
    return handOvers.isCrowded()
        && switch (line) {
          case EXPOSED, SHORT_HANDED -> false;
          case EXPOSED_VOTING -> areManyExposed();
          default -> true;
        };
  }

  /** One seat of each line may overdraw the budget, so that no line waits for ever. */
  private void serve(Line line) {
    long dueBeat = beats - (isSlowed(line) ? CROWDED_BEATS_PER_TICK : 1);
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
      return seat.isExposed() ? Line.EXPOSED_VOTING : Line.VOTING;
    } else if (!seat.isShortHanded()) {
      return Line.ASKING;
    }
    return seat.isExposed() ? Line.EXPOSED : Line.SHORT_HANDED;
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
    boolean _ = seat.isExposed() ? exposed.add(seat) : exposed.remove(seat);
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
