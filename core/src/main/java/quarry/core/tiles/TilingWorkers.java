package quarry.core.tiles;

import java.util.function.Consumer;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.TimedStep;
import quarry.core.kernel.Workers;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * Takes the steps of tiles, and tiles the graphs of steps whose cuts say so. No runtime knows of
 * either.
 */
public final class TilingWorkers extends ForwardingWorkers {
  private final Workers workers;
  private final Clock clock;

  public TilingWorkers(Workers workers, Clock clock) {
    super(workers);
    this.workers = workers;
    this.clock = clock;
  }

  @Override
  public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
    if (order.getTask().getTile()) {
      return new TimedStep(clock.after(0, () -> done.accept(Tile.step(order.getTask()))));
    }
    Tiling tiling = Tiling.in(order.getCut());
    if (tiling == null) {
      return workers.run(job, order, done);
    }
    StepOrder plain = order.toBuilder().setCut(Tiling.workersPartOf(order.getCut())).build();
    return workers.run(job, plain, report -> done.accept(tiling.applyTo(report)));
  }
}
