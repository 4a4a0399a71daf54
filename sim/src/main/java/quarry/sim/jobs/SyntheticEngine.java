package quarry.sim.jobs;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.sim.world.Engine;
import quarry.sim.world.Machine;
import quarry.sim.world.SimPayloads;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** Runs the steps of every {@link JobSpec}, and keeps the books on them. */
public final class SyntheticEngine implements Engine {
  /**
   * Hears of each finished run of a task that takes time, after the books do and before the peer
   * does.
   */
  public interface Listener {
    void finished(Machine machine, Job job, Task task);
  }

  /** A run of a task that takes so long on a machine of speed 1. The key names it in its job. */
  public record Leaf(long key, long costUs) {}

  private final Map<Hash, Books> books = new LinkedHashMap<>();
  private final List<Listener> listeners = new ArrayList<>();

  @Override
  public Step step(Job job, StepOrder order, double speed, long eagerFromFuel) {
    return MacroStep.run(order, speed, eagerFromFuel);
  }

  @Override
  public List<SimPayloads.Content> made(Job job, Task task, StepReport report) {
    return Bulk.made(task, report);
  }

  @Override
  public void finished(Machine machine, Job job, Step step) {
    for (Object ran : step.ran()) {
      Node node = (Node) ran;
      if (Tasks.takesTime(node)) {
        books(job.id()).enter(node, job.collusion());
        listeners.forEach(listener -> listener.finished(machine, job, node.task()));
      } else {
        books(job.id()).enterInner(node);
      }
    }
  }

  @Override
  public void abandoned(Job job, long fuel) {
    books(job.id()).abandon(fuel / FUEL_PER_US);
  }

  @Override
  public List<Read> reads(Job job, Step step) {
    return InputReads.of(job, step.ran());
  }

  @Override
  public void discredited(Job job, Task task, long nowUs) {
    Node node = Node.of(task);
    if (node != null) {
      books(job.id()).discredit(node, nowUs);
    }
  }

  /** What {@link Books} would enter for the step, for those who keep books across processes. */
  public static List<Leaf> leavesOf(Step step) {
    return step.ran().stream()
        .map(Node.class::cast)
        .filter(Tasks::takesTime)
        .map(node -> new Leaf(Books.key(node), Tasks.costUs(node)))
        .toList();
  }

  /** {@link Books#discreditedUs} over all jobs. */
  public long discreditedUs() {
    return books.values().stream().mapToLong(Books::discreditedUs).sum();
  }

  /** For each job, the time of all its runs that have finished so far. */
  public Map<Hash, Long> finishedUsByJob() {
    Map<Hash, Long> us = new LinkedHashMap<>();
    books.forEach((job, it) -> us.put(job, it.totals().allUs() - it.totals().abandonedUs()));
    return us;
  }

  public void listen(Listener listener) {
    listeners.add(listener);
  }

  public Books books(Hash jobId) {
    return books.computeIfAbsent(jobId, _ -> new Books());
  }

  /** The sums over all jobs. */
  public Books.Totals totals() {
    return books.values().stream().map(Books::totals).reduce(Books.Totals.ZERO, Books.Totals::plus);
  }
}
