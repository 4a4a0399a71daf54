package quarry.lab.records;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import quarry.sim.history.Report;

/**
 * Finds why steps ran again. A real run has no twin without faults, so a repeat counts as rework
 * unless the records show that no fault caused it.
 */
final class ReworkTally {
  /** No lender backs a step up sooner, so two runs that begin closer together are rivals. */
  private static final long MIN_PATIENCE_US = 1_000_000;

  private enum Cause {
    /** The step was running when its peer was killed. */
    KILLED,
    /** A peer that hosted the step was killed or paused before the last run began. */
    LOST_HOSTS,
    /** A liar or a hoarder was one of its hosts. */
    LIARS,
    OTHER,
    /** A long step on a sound peer got a second host, as it would with no faults. */
    BACKUPS
  }

  private record Turn(int peer, Entry.Run run) {
    long startUs() {
      return run.atUs() - run.wallUs();
    }
  }

  private final int collusion;
  private final IntPredicate isHonest;
  private final Map<Long, List<Turn>> steps = new HashMap<>();
  private final Map<Integer, List<Long>> stopsUs = new HashMap<>();
  private long killedUs;

  ReworkTally(int collusion, IntPredicate isHonest) {
    this.collusion = collusion;
    this.isHonest = isHonest;
  }

  /** Runs come in order of their ends. */
  void add(int peer, Entry.Run run) {
    steps.computeIfAbsent(run.step().task(), _ -> new ArrayList<>(2)).add(new Turn(peer, run));
  }

  /** {@code lostUs} is the time sunk in steps that died with the peer. */
  void stopped(int peer, long atUs, long lostUs) {
    stopsUs.computeIfAbsent(peer, _ -> new ArrayList<>()).add(atUs);
    killedUs += lostUs;
  }

  void addTo(Report report) {
    Map<Cause, Long> repeatedUs = new EnumMap<>(Map.of(Cause.KILLED, killedUs));
    long neededUs = 0;
    for (List<Turn> turns : steps.values()) {
      List<Turn> hosted = turns.stream().filter(turn -> turn.run().step().hosted()).toList();
      List<Long> endedUs = finishedUs(turns, true);
      List<Long> checksUs = finishedUs(turns, false);
      int due = endedUs.size() > 1 ? Math.min(collusion, checksUs.size()) : checksUs.size();
      long firstUs = endedUs.isEmpty() ? 0 : endedUs.getFirst();
      neededUs += firstUs + sum(checksUs.subList(0, due));
      if (hosted.size() > 1) {
        long surplusUs = sum(endedUs) - firstUs + sum(checksUs.subList(due, checksUs.size()));
        for (Turn turn : hosted) {
          // A cancelled run has only its wall time, which may hold a pause.
          surplusUs += turn.run().finished() ? 0 : Math.min(firstUs, turn.run().cpuUs());
        }
        repeatedUs.merge(causeOf(hosted), surplusUs, Long::sum);
      }
    }
    neededUs = Math.max(1, neededUs);
    Map<String, Double> byCause = new LinkedHashMap<>();
    for (Cause cause : Cause.values()) {
      double share = (double) repeatedUs.getOrDefault(cause, 0L) / neededUs;
      byCause.put(cause.name().toLowerCase(Locale.ROOT), Math.round(1e4 * share) / 1e4);
    }
    long allUs = sum(List.copyOf(repeatedUs.values()));
    report
        .put("rework", (double) (allUs - repeatedUs.getOrDefault(Cause.BACKUPS, 0L)) / neededUs)
        .put("repeated_work", (double) allUs / neededUs)
        .put("repeated_work_by_cause", byCause);
  }

  private Cause causeOf(List<Turn> hosted) {
    List<Turn> byStart = hosted.stream().sorted(Comparator.comparingLong(Turn::startUs)).toList();
    Turn first = byStart.getFirst();
    long lastStartUs = byStart.getLast().startUs();
    if (hosted.stream().anyMatch(turn -> stoppedBetween(turn, lastStartUs))) {
      return Cause.LOST_HOSTS;
    } else if (!hosted.stream().allMatch(turn -> isHonest.test(turn.peer()))) {
      return Cause.LIARS;
    }
    boolean backedUp =
        byStart.get(1).startUs() - first.startUs() >= MIN_PATIENCE_US
            && lastStartUs < first.run().atUs()
            && isSettledByOne(hosted);
    return backedUp ? Cause.BACKUPS : Cause.OTHER;
  }

  /** One lender stops the other runs once it has a result. Rival lenders let theirs go on. */
  private static boolean isSettledByOne(List<Turn> hosted) {
    return finishedUs(hosted, true).size() == 1;
  }

  private boolean stoppedBetween(Turn turn, long untilUs) {
    return stopsUs.getOrDefault(turn.peer(), List.of()).stream()
        .anyMatch(atUs -> turn.startUs() <= atUs && atUs <= untilUs);
  }

  private static List<Long> finishedUs(List<Turn> turns, boolean hosted) {
    return turns.stream()
        .map(Turn::run)
        .filter(run -> run.finished() && run.step().hosted() == hosted)
        .map(Entry.Run::cpuUs)
        .toList();
  }

  private static long sum(List<Long> values) {
    return values.stream().mapToLong(Long::longValue).sum();
  }
}
