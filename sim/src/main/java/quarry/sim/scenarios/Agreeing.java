package quarry.sim.scenarios;

import java.util.List;
import java.util.Set;
import quarry.core.facts.Defences;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;

/**
 * A share of the peers have the same bug. They follow the protocol and give the same wrong answers,
 * so now and then one checks another.
 *
 * @param turnMs how long after the job's submission they turn; 0 if they are wrong from the start
 */
public record Agreeing(
    double share, Shape shape, int leavesPerPeer, long turnMs, Defences defences) {
  private static final int USUAL_PEERS = 1000;
  private static final int LEAF_MS = 200;
  private static final long LIMIT_MS = 600_000;

  /** Seeds take turns: numbers or booleans, wrong from the start or from the middle of the job. */
  public static Report byTurns(Settings settings) {
    long seed = settings.seed();
    Shape shape = seed % 2 == 0 ? Shape.BINARY : Shape.GAME;
    return new Agreeing(
            Hazards.LIAR_SHARE,
            shape,
            shape == Shape.GAME ? 20 : 10,
            seed / 2 % 2 == 0 ? 0 : 3_500,
            Defences.DEFAULT)
        .run(settings);
  }

  public Report run(Settings settings) {
    int peers = settings.peersOr(USUAL_PEERS);
    Grid grid = new Grid(settings.seed(), Fleet.uniform(peers));
    grid.setDefences(defences);
    List<Host> liars = grid.pick((int) Math.ceil(share * peers), _ -> true);
    Cast.bloc(liars, Set.of(Lie.ALWAYS_WRONG), Grid.SETTLE_MS + turnMs);
    grid.start();
    JobSpec spec = JobSpec.of(shape, leavesPerPeer * peers, LEAF_MS).withSalt(settings.seed());
    Order order = grid.newResearcher(0).submit(spec, settings.collusion());
    grid.finish(LIMIT_MS);
    return grid.report("agreeing")
        .put("work_over_sequential", order.workOverSequential())
        .put("redone", grid.world().log().count("work_discredited"));
  }
}
