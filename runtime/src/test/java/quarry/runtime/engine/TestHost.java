package quarry.runtime.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import quarry.runtime.job.MemoryDepot;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** A host whose clock moves only when it is read, and which keeps every begun task. */
final class TestHost implements Host {
  static final MemoryDepot DEPOT = new MemoryDepot();

  private final List<StepReport> reports = new ArrayList<>();
  private final StepOrder order;
  private final LongSupplier tickNanos;
  private long nowNanos;

  private TestHost(StepOrder order, LongSupplier tickNanos) {
    this.order = order;
    this.tickNanos = tickNanos;
  }

  /** The report of the step, and of each that was begun. Call it on a step thread. */
  static List<StepReport> run(Program program, StepOrder.Builder order, LongSupplier tickNanos) {
    return run(program, order, tickNanos, _ -> {});
  }

  static List<StepReport> run(
      Program program, StepOrder.Builder order, LongSupplier tickNanos, Consumer<String> printed) {
    TestHost host = new TestHost(order.build(), tickNanos);
    host.reports.add(
        new StepRunner(program, Limits.STANDARD, host, DEPOT, printed).run(host.order));
    return host.reports;
  }

  /** A step that no clock cuts. Call it on a step thread. */
  static StepReport step(Program program, Task task, Limits limits) {
    return new StepRunner(program, limits, TIMELESS, DEPOT, _ -> {}).run(order(task).build());
  }

  static StepOrder.Builder order(Task task) {
    return StepOrder.newBuilder().setTask(task);
  }

  @Override
  public long nanos() {
    nowNanos += tickNanos.getAsLong();
    return nowNanos;
  }

  @Override
  public long cpuNanos() {
    return nowNanos;
  }

  @Override
  public boolean isHurried() {
    return false;
  }

  @Override
  public void begun(StepReport report) {
    reports.add(report);
  }

  @Override
  public StepOrder begunOrder() {
    return order;
  }
}
