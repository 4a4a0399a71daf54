package quarry.sim.scenarios;

import java.util.List;
import quarry.core.kernel.Env;
import quarry.core.kernel.Network;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Liar;
import quarry.sim.liars.Lie;
import quarry.sim.liars.Plot;
import quarry.wire.StepReport;

/**
 * One job with no collusion allowed for, and one liar. Wrong results are expected here: the figure
 * is how many.
 *
 * @param wrongShare the share of the liar's values, or if it hides of its results, that are wrong
 */
public record Audits(Manner manner, double wrongShare, int leavesPerPeer) {
  private static final int USUAL_PEERS = 50;
  private static final int LEAF_MS = 50;
  private static final long LIMIT_MS = 3_600_000;

  /** How hard the liar tries not to be caught. */
  public enum Manner {
    /** It follows the protocol, and is wrong in checks too. */
    BROKEN,
    /** It is honest in checks, and in the one batch that it has checked itself. */
    CHEATING,
    /** It computes honestly, and gives its lenders false results that no witness has seen. */
    HIDING,
    /** It cheats on tasks that spawn too, and so gives one guess for a whole subtree. */
    GUESSING
  }

  public Report run(Settings settings) {
    int peers = settings.peersOr(USUAL_PEERS);
    Grid grid = new Grid(settings.seed(), Fleet.uniform(peers));
    Host liar = grid.pick(1, _ -> true).getFirst();
    if (manner == Manner.BROKEN) {
      Misconduct.lie(liar, wrongShare, 0);
    } else {
      liar.markDishonest();
      liar.machine().wrap(manner == Manner.HIDING ? this::hiding : this::cheating);
    }
    grid.start();
    JobSpec spec = JobSpec.of(Shape.BINARY, leavesPerPeer * peers, LEAF_MS);
    Order order = grid.newResearcher(0).submit(spec.withSalt(settings.seed()), 0);
    grid.finish(LIMIT_MS);
    return grid.report("audits")
        .put("work_over_sequential", order.workOverSequential())
        .put("audits", grid.world().log().count("audits_begun"))
        .put("liar_shunned", grid.world().log().count("lies_proven") > 0 ? 1 : 0);
  }

  private Env hiding(Env env) {
    return Liar.wrap(
        env,
        new Plot(0, List.of(env.signer())),
        lie -> lie == Lie.INVENTED_RESULTS && env.random().nextDouble() < wrongShare);
  }

  private Env cheating(Env env) {
    boolean[] checked = {false};
    Network network =
        (to, message) -> {
          checked[0] |= message.getWork().getCheck().hasRequest();
          env.network().send(to, message);
        };
    Misconduct.Runner runner =
        (job, order, done) ->
            env.workers()
                .run(
                    job,
                    order,
                    r -> done.accept(checked[0] && !order.hasMaxFuel() ? tell(env, r) : r));
    return env.withNetwork(network).withWorkers(Misconduct.workers(env.workers(), runner));
  }

  private StepReport tell(Env env, StepReport truth) {
    boolean guess = manner == Manner.GUESSING && truth.hasGraph();
    if (!(guess || truth.getOutcome().hasValue()) || env.random().nextDouble() >= wrongShare) {
      return truth;
    }
    env.monitor().count(Liar.LIES, 1);
    return truth.toBuilder()
        .clearBegun()
        .setOutcome(new Plot(0, List.of()).falsify(truth.getOutcome()))
        .build();
  }
}
