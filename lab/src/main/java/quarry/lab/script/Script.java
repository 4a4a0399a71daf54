package quarry.lab.script;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * All that is to happen in a run. It depends on the {@link Setup} alone, so each machine of a fleet
 * can play its own part with no coordinator. Times count from the common start.
 *
 * @param conducts of the peers that are not plainly honest
 * @param workerFlags sets of JVM options, which the peers give their workers in turn
 * @param notes what a reader of the figures has to know
 */
public record Script(
    List<Order> orders,
    List<Fault> faults,
    SortedMap<Integer, Conduct> conducts,
    List<List<String>> workerFlags,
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
        new ArrayList<>());
  }

  public List<String> workerFlagsOf(int peer) {
    return workerFlags.isEmpty() ? List.of() : workerFlags.get(peer % workerFlags.size());
  }

  public Conduct conductOf(int peer) {
    return conducts.getOrDefault(peer, Conduct.HONEST);
  }
}
