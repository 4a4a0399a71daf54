package quarry.sim.world;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Tenants;
import quarry.model.Hash;

/**
 * A machine's worker processes, which start and end as those of a real peer's pool do. Times are
 * those for which the machine has been awake.
 */
final class SimTenants implements Tenants {
  /** What the real pool counts for a worker with little data. */
  private static final int WORKER_MIB = 160;

  private static final long FURTHER_IDLE_US = 60_000_000;
  private static final long LAST_IDLE_US = 300_000_000;

  private static final class Worker {
    final long readyUs;

    /** When each of its jobs is loaded. */
    final Map<Hash, Long> loadedUs = new HashMap<>();

    long usedUs;

    Worker(long readyUs) {
      this.readyUs = readyUs;
    }
  }

  private final Machine machine;
  private final Predicate<OwnerId> hasStep;
  private final Runnable onStart;

  /** The one used longest ago is first. */
  private final LinkedHashMap<OwnerId, Worker> workers = new LinkedHashMap<>();

  /** Where starts are free, one stands for all. */
  private final Worker shared = new Worker(0);

  private @Nullable Worker spare;
  private long startsEndUs;

  SimTenants(Machine machine, Predicate<OwnerId> hasStep, Runnable onStart) {
    this.machine = machine;
    this.hasStep = hasStep;
    this.onStart = onStart;
  }

  @Override
  public long startMs() {
    return machine.world().costs().startUs() / 1000;
  }

  @Override
  public List<OwnerId> all() {
    endIdle();
    return List.copyOf(workers.keySet());
  }

  @Override
  public boolean isStarting(OwnerId researcher) {
    Worker worker = workers.get(researcher);
    return worker != null && worker.readyUs > nowUs();
  }

  @Override
  public void dismiss(OwnerId researcher) {
    if (!hasStep.test(researcher)) {
      workers.remove(researcher);
    }
  }

  @Override
  public void startSpare() {
    if (spare == null && startMs() > 0) {
      spare = start();
      onStart.run();
    }
  }

  /** Starts a worker and loads the job, as far as that is needed. */
  void load(Job job) {
    long startsEndedUs = startsEndUs;
    Worker worker = workerFor(job.owner());
    long takesUs = scaled(machine.world().costs().loadingUs(job));
    long loadedUs = Math.max(nowUs(), worker.readyUs) + takesUs;
    if (loadedUs > nowUs() && worker.loadedUs.putIfAbsent(job.id(), loadedUs) == null) {
      machine.monitor().count(Engine.JOBS_LOADED, 1);
    }
    if (startsEndUs > startsEndedUs) {
      onStart.run();
    }
  }

  /** How long it still takes until the job can run. */
  long loadingUs(Job job) {
    return Math.max(0, workerOf(job.owner()).loadedUs.getOrDefault(job.id(), 0L) - nowUs());
  }

  /** How long a step waits for a core, beside so many others that are running. */
  long crowdedOutUs(int running) {
    long starting = workers.values().stream().filter(it -> it.readyUs > nowUs()).count();
    starting += spare != null && spare.readyUs > nowUs() ? 1 : 0;
    return starting > 0 && starting + running >= machine.cores()
        ? Math.max(0, startsEndUs - nowUs())
        : 0;
  }

  void stepEnded(Job job) {
    workerOf(job.owner()).usedUs = nowUs();
  }

  void forget(Job job) {
    workerOf(job.owner()).loadedUs.remove(job.id());
  }

  private Worker workerOf(OwnerId researcher) {
    return workers.getOrDefault(researcher, shared);
  }

  private Worker workerFor(OwnerId researcher) {
    if (startMs() == 0) {
      return shared;
    }
    endIdle();
    Worker worker = workers.get(researcher);
    if (worker == null) {
      for (OwnerId oldest : all()) {
        if ((workers.size() + 1) * WORKER_MIB > machine.heap().mib()) {
          dismiss(oldest);
        }
      }
      worker = spare == null ? start() : spare;
      spare = null;
    }
    worker.usedUs = nowUs();
    workers.putLast(researcher, worker);
    return worker;
  }

  /** Starts that overlap share the cores. */
  private Worker start() {
    long takesUs = scaled(machine.world().costs().startUs());
    startsEndUs = Math.max(startsEndUs, nowUs()) + takesUs / machine.cores();
    machine.monitor().count(Engine.WORKERS_STARTED, 1);
    return new Worker(Math.max(nowUs() + takesUs, startsEndUs));
  }

  private void endIdle() {
    Map.Entry<OwnerId, Worker> last = workers.lastEntry();
    workers
        .entrySet()
        .removeIf(it ->
            nowUs() - it.getValue().usedUs >= (it.equals(last) ? LAST_IDLE_US : FURTHER_IDLE_US)
                && !hasStep.test(it.getKey()));
  }

  private long scaled(long micros) {
    return (long) ((double) micros / machine.speed());
  }

  private long nowUs() {
    return machine.clocks.awakeUs();
  }
}
