package quarry.sim.world;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import quarry.core.job.Job;
import quarry.core.kernel.Monitor;
import quarry.wire.Task;

/** One machine's counters and gauges. They outlive its restarts. */
public final class SimMonitor implements Monitor {
  boolean keepsInvariants = true;

  private final Machine machine;
  private final Map<String, long[]> values = new HashMap<>();

  SimMonitor(Machine machine) {
    this.machine = machine;
  }

  /** A counter's total or a gauge's last level; 0 if there is none of that name. */
  public long value(String name) {
    long[] value = values.get(name);
    return value == null ? 0 : value[0];
  }

  @Override
  public void count(String name, long amount) {
    cell(name)[0] += amount;
    machine.lane.count(name, amount);
  }

  @Override
  public void gauge(String name, long level) {
    cell(name)[0] = level;
  }

  @Override
  public void event(String name, String detail) {
    cell(name)[0]++;
    machine.alone(() -> machine.world().log().event(machine, name, detail));
  }

  @Override
  public void discredited(Job job, Task task) {
    machine.alone(() -> machine.world().engine().discredited(job, task, machine.world().nowUs()));
  }

  @Override
  public void watchInvariants(Runnable check, IntSupplier size) {
    machine.process().invariants.add(new InvariantCheck(check, size));
  }

  /** A liar's protocols are fed lies by their own workers and disk. */
  public void excuseFromInvariants() {
    keepsInvariants = false;
  }

  private long[] cell(String name) {
    return values.computeIfAbsent(name, _ -> new long[1]);
  }
}
