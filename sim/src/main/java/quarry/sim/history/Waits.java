package quarry.sim.history;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import quarry.core.stealing.Workload;

/**
 * Measures how long a ready task and an idle peer exist together, by looking at a peer's {@link
 * Workload} after each of its events. A sample is taken when a task is lent or an idle peer gets
 * work, against whichever partner has waited longest. Time in a split grid does not count.
 * Speculative tasks count. Second runs do not, since the idle peer may be one that has had the
 * task.
 */
public final class Waits {
  private static final long NOT_IDLE = -1;

  /** A peer at one moment. {@code startedSteps} changes whenever it starts a step. */
  public record View(boolean awake, int ready, int idleSlots, long startedSteps) {
    /** Paused or down: it has no tasks and no cores. */
    public static final View AWAY = new View(false, 0, 0, 0);

    public static View of(Workload workload, long startedSteps) {
      int ready = 0;
      for (Workload.Surplus surplus : workload.surplus()) {
        ready += surplus.unheld();
      }
      return new View(true, ready, workload.accepting() ? workload.idleSlots() : 0, startedSteps);
    }
  }

  private static final class State {
    /** When each ready task became so. Peers lend their oldest and run their newest. */
    final ArrayDeque<Long> readySinceUs = new ArrayDeque<>(2);

    long idleSinceUs = NOT_IDLE;
    int idleSlots;
    long startedSteps;
  }

  private final Map<Object, State> states = new HashMap<>();
  private final TreeMap<Long, Integer> readySinceUs = new TreeMap<>();
  private final TreeMap<Long, Integer> idleSinceUs = new TreeMap<>();
  private final Histogram waitsUs = new Histogram(3);
  private long nowUs;
  private long longestUs;
  private long countsFromUs;

  /** The grid is not connected at this time. */
  public void split(long atUs) {
    countsFromUs = atUs;
  }

  /** Observations of all peers come in order of time. */
  public void observe(Object peer, long atUs, View view) {
    nowUs = atUs;
    State state = states.computeIfAbsent(peer, _ -> new State());
    boolean awake = view.awake();
    int ready = view.ready();
    int idleSlots = view.idleSlots();
    boolean ranHere = view.startedSteps() != state.startedSteps;
    state.startedSteps = view.startedSteps();
    while (state.readySinceUs.size() > ready) {
      long sinceUs = ranHere ? state.readySinceUs.removeLast() : state.readySinceUs.removeFirst();
      remove(readySinceUs, sinceUs);
      // Most tasks run where they were spawned, at once: as samples they would drown the rest.
      end(sinceUs, idleSinceUs, awake && !ranHere);
    }
    if (idleSlots < state.idleSlots) {
      remove(idleSinceUs, state.idleSinceUs);
      end(state.idleSinceUs, readySinceUs, awake);
      state.idleSinceUs = NOT_IDLE;
    }
    state.idleSlots = idleSlots;
    if (idleSlots > 0 && state.idleSinceUs == NOT_IDLE) {
      state.idleSinceUs = nowUs;
      idleSinceUs.merge(nowUs, 1, Integer::sum);
    }
    while (state.readySinceUs.size() < ready) {
      state.readySinceUs.add(nowUs);
      readySinceUs.merge(nowUs, 1, Integer::sum);
    }
  }

  /** Of those that have ended. */
  public double longestS() {
    return longestUs / 1e6;
  }

  /** In seconds. The worst includes a wait that is still going on. */
  public Spread spread(long atUs) {
    nowUs = atUs;
    if (!readySinceUs.isEmpty()) {
      end(readySinceUs.firstKey(), idleSinceUs, false);
    }
    return new Spread(
        Math.min(longestUs, waitsUs.getValueAtPercentile(50)) / 1e6,
        Math.min(longestUs, waitsUs.getValueAtPercentile(99)) / 1e6,
        longestUs / 1e6);
  }

  private void end(long sinceUs, Map<Long, Integer> partners, boolean isSample) {
    if (!partners.isEmpty()) {
      long oldestUs = partners.keySet().iterator().next();
      long waitUs = nowUs - Math.max(countsFromUs, Math.max(sinceUs, oldestUs));
      longestUs = Math.max(longestUs, waitUs);
      if (isSample) {
        waitsUs.recordValue(waitUs);
      }
    }
  }

  private static void remove(Map<Long, Integer> times, long timeUs) {
    times.computeIfPresent(timeUs, (_, count) -> count == 1 ? null : count - 1);
  }
}
