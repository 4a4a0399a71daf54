package quarry.sim.search;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import quarry.core.identity.OwnerId;
import quarry.sim.search.Batch.Piece;
import quarry.sim.world.Machine;
import quarry.sim.world.World;

/** What an all-seeing observer counts of the pools. */
public final class Tally {
  private static final class Use {
    int cores;
    long coreMs;
    long sinceMs;
  }

  private final World world;
  private final Map<Machine, ArrayDeque<Long>> requestTimesMs = new HashMap<>();
  private final Map<OwnerId, Use> uses = new HashMap<>();
  private int peakRequestsPerS;
  private int busyCores;
  private long loansToBusy;
  private long codeLoads;

  Tally(World world) {
    this.world = world;
  }

  /** The most steal requests that one victim got in any one second. */
  public int peakRequestsPerS() {
    return peakRequestsPerS;
  }

  public int busyCores() {
    return busyCores;
  }

  /** Loans that found no idle core when they arrived. */
  public long loansToBusy() {
    return loansToBusy;
  }

  /** How often a peer began a job that it had not run before. */
  public long codeLoads() {
    return codeLoads;
  }

  public long coreMs(OwnerId researcher) {
    return use(researcher).coreMs;
  }

  void reset() {
    peakRequestsPerS = 0;
    loansToBusy = 0;
    codeLoads = 0;
    uses.keySet().forEach(researcher -> use(researcher).coreMs = 0);
  }

  void asked(Machine victim) {
    ArrayDeque<Long> timesMs = requestTimesMs.computeIfAbsent(victim, _ -> new ArrayDeque<>(4));
    timesMs.add(world.nowMs());
    while (timesMs.getFirst() <= world.nowMs() - 1000) {
      timesMs.remove();
    }
    peakRequestsPerS = Math.max(peakRequestsPerS, timesMs.size());
  }

  void lent(boolean toBusy) {
    loansToBusy += toBusy ? 1 : 0;
  }

  void began(Piece piece, boolean loadsCode) {
    busyCores++;
    use(piece.batch().job.owner()).cores++;
    codeLoads += loadsCode ? 1 : 0;
  }

  void ended(Piece piece) {
    busyCores--;
    use(piece.batch().job.owner()).cores--;
  }

  private Use use(OwnerId researcher) {
    Use use = uses.computeIfAbsent(researcher, _ -> new Use());
    use.coreMs += use.cores * (world.nowMs() - use.sinceMs);
    use.sinceMs = world.nowMs();
    return use;
  }
}
