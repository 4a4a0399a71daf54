package quarry.lab.script;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quarry.sim.scenarios.fleet.Seat;

/**
 * All that is to happen in a run. It depends on the {@link Setup} alone, so each machine of a fleet
 * can play its own part with no coordinator. Times count from the common start.
 *
 * @param conducts of the peers that are not plainly honest
 * @param workerFlags sets of JVM options, which the peers give their workers in turn
 * @param alwaysOn the peers that the operator vouches for
 * @param seats one for each peer, or none if all are dedicated and alike
 * @param notes what a reader of the figures has to know
 */
public record Script(
    List<Order> orders,
    List<Fault> faults,
    SortedMap<Integer, Conduct> conducts,
    List<List<String>> workerFlags,
    Set<Integer> alwaysOn,
    List<Seat> seats,
    List<String> notes) {

  /** A researcher submits a job, and follows it. */
  public record Order(long atMs, int researcher, Recipe recipe) {
    /** In place of a time: once the order before it has ended, and the grid is idle again. */
    public static final long IN_TURN = -1;
  }

  static Script empty() {
    return new Script(
        new ArrayList<>(),
        new ArrayList<>(),
        new TreeMap<>(),
        new ArrayList<>(),
        new TreeSet<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  public List<String> workerFlagsOf(int peer) {
    return workerFlags.isEmpty() ? List.of() : workerFlags.get(peer % workerFlags.size());
  }

  public @Nullable Seat seatOf(int peer) {
    return seats.isEmpty() ? null : seats.get(peer);
  }

  public boolean isSteady(int peer) {
    return seats.isEmpty() || seats.get(peer).role().isSteady();
  }

  public Conduct conductOf(int peer) {
    return conducts.getOrDefault(peer, Conduct.HONEST);
  }
}
