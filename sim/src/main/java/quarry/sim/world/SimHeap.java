package quarry.sim.world;

import java.util.HashSet;
import java.util.Set;
import java.util.function.ToIntFunction;
import quarry.core.job.Job;
import quarry.model.Hash;

/**
 * The memory that a machine gives to jobs, by the rules of a real peer's workers. A step holds what
 * its job declares, also while it is paused. A job that has killed a worker runs alone.
 */
public final class SimHeap {
  private final Set<Hash> killers = new HashSet<>();
  private int mib = 2048;
  private ToIntFunction<Job> appetite = _ -> 0;

  SimHeap() {}

  public void setMib(int mib) {
    this.mib = mib;
  }

  /** Says how many MiB each job's leaves really take. More than the heap kills the worker. */
  public void setAppetite(ToIntFunction<Job> appetite) {
    this.appetite = appetite;
  }

  int mib() {
    return mib;
  }

  boolean isTooSmallFor(Job job) {
    return appetite.applyAsInt(job) > mib;
  }

  void killedBy(Job job) {
    killers.add(job.id());
  }

  /** 0 for a job that needs so little that it is not counted. */
  int needMib(Job job) {
    int needMib =
        !killers.isEmpty() && killers.contains(job.id()) ? mib : job.body().getMemoryMib();
    return needMib > smallMib() ? needMib : 0;
  }

  /** The most that a job may need, to start beside steps that need so much. */
  int freeMib(int usedMib) {
    return usedMib == 0 ? Integer.MAX_VALUE : Math.max(smallMib(), usableMib() - usedMib);
  }

  int stepsThatFit(Job job) {
    return needMib(job) == 0 ? Integer.MAX_VALUE : Math.max(1, usableMib() / needMib(job));
  }

  private int usableMib() {
    return mib - mib / 8;
  }

  private int smallMib() {
    return mib / 16;
  }
}
