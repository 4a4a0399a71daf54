package quarry.core.kernel;

import java.util.List;
import java.util.function.BiConsumer;
import quarry.core.job.Job;
import quarry.wire.Note;

/** Stands before other workers, and passes on every call but {@link #run}. */
public abstract class ForwardingWorkers implements Workers {
  private final Workers behind;

  protected ForwardingWorkers(Workers behind) {
    this.behind = behind;
  }

  @Override
  public List<String> runtimes() {
    return behind.runtimes();
  }

  @Override
  public Tenants tenants() {
    return behind.tenants();
  }

  @Override
  public boolean canRun(Job job) {
    return behind.canRun(job);
  }

  @Override
  public int heapMib() {
    return behind.heapMib();
  }

  @Override
  public void prepare(Job job) {
    behind.prepare(job);
  }

  @Override
  public boolean hasRoom(Job job) {
    return behind.hasRoom(job);
  }

  @Override
  public boolean takesRoom(Job job) {
    return behind.takesRoom(job);
  }

  @Override
  public boolean hasTurn(Job job) {
    return behind.hasTurn(job);
  }

  @Override
  public int stepsThatFit(Job job) {
    return behind.stepsThatFit(job);
  }

  @Override
  public int freeMib() {
    return behind.freeMib();
  }

  @Override
  public long longRunMs(long task) {
    return behind.longRunMs(task);
  }

  @Override
  public void onNote(BiConsumer<Job, Note> listener) {
    behind.onNote(listener);
  }

  @Override
  public void hear(Job job, Note note) {
    behind.hear(job, note);
  }

  @Override
  public void forget(Job job) {
    behind.forget(job);
  }
}
