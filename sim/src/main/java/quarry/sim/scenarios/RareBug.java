package quarry.sim.scenarios;

import java.util.List;
import quarry.core.facts.Defences;
import quarry.core.kernel.Env;
import quarry.sim.faults.Misconduct;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.history.Report;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Liar;
import quarry.sim.world.Engine;
import quarry.sim.world.Mix;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Vertex;

/**
 * A share of the peers have one bug, which gives the same wrong value for a few tasks. One job
 * fills the grid.
 *
 * @param oneIn of so many tasks, the bug shows on one
 * @param jobS how long the job needs the whole grid for
 * @param inputBytes the size of its one input
 */
public record RareBug(
    double share, int oneIn, int leafMs, int jobS, long inputBytes, Defences defences) {
  private static final int CODE_BYTES = 4096;
  private static final long USUAL_INPUT_BYTES = 17 << 20;
  private static final int USUAL_PEERS = 1000;
  private static final int MAX_TASKS = 50_000_000;

  /** Odd seeds have tasks of 30 s, and even ones of 50 ms. */
  public static Report byTurns(Settings settings) {
    int leafMs = settings.seed() % 2 == 0 ? 50 : 30_000;
    return new RareBug(0.02, 1000, leafMs, 3600, USUAL_INPUT_BYTES, Defences.DEFAULT).run(settings);
  }

  public Report run(Settings settings) {
    int peers = settings.peersOr(USUAL_PEERS);
    Grid grid = Grid.fast(settings.seed(), Fleet.uniform(peers));
    grid.setDefences(defences);
    List<Host> faulty = grid.pick((int) Math.ceil(share * peers), _ -> true);
    faulty.forEach(host -> Misconduct.wrapWorkers(host, env -> buggy(env, settings.seed())));
    grid.start();
    long leaves = 1000L * jobS * peers / leafMs / (settings.collusion() + 1);
    JobSpec spec =
        JobSpec.of(Shape.BINARY, Math.clamp(leaves, 1, MAX_TASKS), leafMs)
            .withSalt(settings.seed());
    Order order =
        grid.newResearcher(0)
            .shipping(new JobFiles(CODE_BYTES, inputBytes))
            .submit(spec, settings.collusion());
    grid.finish(10_000L * jobS + 60L * leafMs + 600_000);
    Env judge = grid.pick(1, Host::isHonest).getFirst().machine().env();
    long caught =
        faulty.stream()
            .filter(host -> judge.trust().isCaught(host.machine().identity().owner()))
            .count();
    return grid.report("rare-bug")
        .put("took_s", order.tookMs() / 1000)
        .put("work_over_sequential", order.workOverSequential())
        .put("redone", grid.world().log().count("work_discredited"))
        .put("outbreaks", Math.min(1, grid.world().log().count("checks_outbreaks")))
        .put("faulty_peers", faulty.size())
        .put("faulty_peers_caught", caught)
        .put("result_bytes", order.chain().record().getEnd().getMotion().getSerializedSize());
  }

  private Misconduct.Runner buggy(Env env, long quirk) {
    return (job, order, done) ->
        env.workers()
            .run(
                job,
                order,
                truth -> {
                  StepReport told = shows(order, truth, quirk) ? spoilt(truth, quirk) : truth;
                  env.monitor().count(Liar.LIES, told.equals(truth) ? 0 : 1);
                  done.accept(told);
                });
  }

  /** A step is as likely to be wrong as it has leaves, and is so for all who have the bug. */
  private boolean shows(StepOrder order, StepReport report, long quirk) {
    long leaves = report.getFuel() / Engine.FUEL_PER_US / 1000 / leafMs;
    return Mix.unit(Mix.of(quirk, order.getTask().getBody())) * oneIn < leaves;
  }

  private static StepReport spoilt(StepReport truth, long quirk) {
    StepReport.Builder told = truth.toBuilder();
    if (truth.hasOutcome()) {
      spoil(told.getOutcomeBuilder(), quirk);
    } else if (truth.hasGraph()) {
      told.getGraphBuilder().getVerticesBuilderList().stream()
          .filter(Vertex.Builder::hasOutcome)
          .findFirst()
          .ifPresent(vertex -> spoil(vertex.getOutcomeBuilder(), quirk));
    }
    return told.build();
  }

  private static void spoil(Outcome.Builder outcome, long quirk) {
    outcome.setValue(Misconduct.falsify(outcome.getValue(), quirk));
  }
}
