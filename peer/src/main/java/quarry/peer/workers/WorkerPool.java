package quarry.peer.workers;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;

/**
 * The processes in which the ordinary steps of one runtime run. Each serves one researcher for all
 * its life, so a job that breaks its JVM finds nobody else's there. Only {@link #breakdown} may be
 * called from outside the peer's thread.
 */
final class WorkerPool {
  private static final int MAX_RESTART_TICKS = 10;

  /** One worker may fill the pool's heap, and each further one this part of it. */
  private static final int FURTHER_PART = 4;

  private static final int LEAST_HEAP_MIB = 256;

  /** About what a worker takes beside its heap. */
  private static final int OVERHEAD_MIB = 96;

  /** The heap of one with a step counts for at least this, since it grows before it says so. */
  private static final int USUAL_HEAP_MIB = 128;

  /** However small the heap, one researcher's long step keeps nobody out. */
  private static final int LEAST_AT_WORK = 2;

  /** After so many, an idle worker ends unless it was the last to be used. */
  private static final int FURTHER_IDLE_TICKS = 60;

  private static final class Tenant {
    final WorkerProcess process;
    int idleTicks;

    Tenant(WorkerProcess process) {
      this.process = process;
    }
  }

  private final int heapMiB;
  private final Appetites appetites;
  private final IntFunction<WorkerProcess> launcher;

  /** The one used longest ago is first. */
  private final LinkedHashMap<OwnerId, Tenant> tenants = new LinkedHashMap<>();

  /** Processes in a row that died before any job's code could have been the cause. */
  private volatile int failedStarts;

  private volatile String startFailure = "";
  private int restartTicks;

  /** It has been given no job's code yet. */
  private @Nullable WorkerProcess blank;

  private boolean keptWarm;

  /** {@code launcher} starts a worker with a heap of so many MiB. */
  WorkerPool(int heapMiB, Appetites appetites, IntFunction<WorkerProcess> launcher) {
    this.appetites = appetites;
    this.heapMiB = heapMiB;
    this.launcher = launcher;
  }

  WorkerProcess processFor(Job job) {
    Tenant tenant = tenants.get(job.owner());
    if (tenant != null && tenant.process.isIdle() && !fitsIn(tenant.process, job)) {
      end(tenant.process);
      tenant = null;
    }
    if (tenant == null) {
      endIdle(OVERHEAD_MIB + USUAL_HEAP_MIB, 0);
      int mib = appetites.fitsHeapOf(nextHeapMiB(), job, 0) ? nextHeapMiB() : heapMiB;
      if (blank != null && fitsIn(blank, job)) {
        tenant = new Tenant(blank);
        blank = null;
      } else {
        tenant = new Tenant(launcher.apply(mib));
      }
    }
    tenant.idleTicks = 0;
    tenants.putLast(job.owner(), tenant);
    return tenant.process;
  }

  /** No other worker ends for a job that may not come. */
  void prepare(Job job) {
    if (tenants.isEmpty() || tenants.containsKey(job.owner()) || hasRoomForOneMore()) {
      processFor(job).prepare(job);
    }
  }

  List<WorkerProcess> processes() {
    return tenants.values().stream().map(tenant -> tenant.process).toList();
  }

  /** The one served longest ago is first. */
  Set<OwnerId> researchers() {
    return tenants.keySet();
  }

  boolean isStarting(OwnerId researcher) {
    Tenant tenant = tenants.get(researcher);
    return tenant != null && !tenant.process.hasStarted();
  }

  void dismiss(OwnerId researcher) {
    Tenant tenant = tenants.get(researcher);
    if (tenant != null && tenant.process.isIdle()) {
      end(tenant.process);
    }
  }

  /** Only a pool that is kept warm has one, and only if no other worker must end for it. */
  void startSpare() {
    if (keptWarm && blank == null && failedStarts == 0 && hasRoomForOneMore()) {
      blank = launcher.apply(nextHeapMiB());
    }
  }

  boolean has(@Nullable WorkerProcess process) {
    return tenants.values().stream().anyMatch(tenant -> tenant.process == process);
  }

  /** Whether a step that declares its need fits in its researcher's worker. */
  boolean fits(Job job) {
    Tenant tenant = tenants.get(job.owner());
    int neededMiB = processes().stream().mapToInt(it -> it.needMiB(appetites)).sum();
    return appetites.fitsHeapOf(heapMiB, job, neededMiB)
        && (tenant == null || tenant.process.isIdle() || fitsIn(tenant.process, job));
  }

  /** Whether the job's researcher has a worker at work, or there is memory for one more such. */
  boolean admits(Job job) {
    Tenant own = tenants.get(job.owner());
    return (own != null && !own.process.isIdle()) || !isFull();
  }

  /** The cores bound how many workers have one, so of those only the heap counts. */
  boolean isFull() {
    int busy = 0;
    int busyMiB = USUAL_HEAP_MIB;
    for (Tenant tenant : tenants.values()) {
      if (!tenant.process.isIdle()) {
        busy++;
        busyMiB += tenant.process.hasCore() ? heapOf(tenant.process) : weightMiB(tenant.process);
      }
    }
    return busy >= LEAST_AT_WORK && busyMiB > heapMiB;
  }

  void warm() {
    keptWarm = true;
    if (blank == null && tenants.isEmpty()) {
      blank = launcher.apply(heapMiB);
    }
  }

  void tick() {
    boolean wasUsed = !tenants.isEmpty();
    List<Tenant> all = List.copyOf(tenants.values());
    for (Tenant tenant : all) {
      tenant.idleTicks = tenant.process.isIdle() ? tenant.idleTicks + 1 : 0;
      if (tenant.idleTicks
          >= (tenant == all.getLast() ? ProcessWorkers.IDLE_TICKS : FURTHER_IDLE_TICKS)) {
        end(tenant.process);
      }
    }
    endIdle(0, 1);
    if (wasUsed && keptWarm) {
      warm();
    }
    if (blank == null && failedStarts > 0 && --restartTicks <= 0) {
      blank = launcher.apply(nextHeapMiB());
    }
  }

  void end(WorkerProcess process) {
    tenants.values().removeIf(tenant -> tenant.process == process);
    process.kill();
  }

  void forget(Job job) {
    Tenant tenant = tenants.get(job.owner());
    if (tenant != null) {
      tenant.process.forget(job);
    }
  }

  void started() {
    failedStarts = 0;
  }

  void died(WorkerProcess dead, WorkerPipe.Death death) {
    boolean wasInUse = tenants.values().removeIf(tenant -> tenant.process == dead) || dead == blank;
    blank = dead == blank ? null : blank;
    if (wasInUse && !dead.hasStarted()) {
      startFailure = death.reason();
      restartTicks = Math.min(failedStarts + 1, MAX_RESTART_TICKS);
      failedStarts = restartTicks;
    }
  }

  /** Why it can run no step at all, or empty. One failure may be a stray signal. */
  String breakdown() {
    return failedStarts > 1 ? startFailure : "";
  }

  private int nextHeapMiB() {
    return processes().stream().anyMatch(it -> it.maxHeapMiB == heapMiB)
        ? Math.min(heapMiB, Math.max(LEAST_HEAP_MIB, heapMiB / FURTHER_PART))
        : heapMiB;
  }

  /** Ends idle workers until so much is free, but spares so many of the latest. */
  private void endIdle(int freeMiB, int spared) {
    List<WorkerProcess> all = processes();
    for (WorkerProcess process : all.subList(0, Math.max(0, all.size() - spared))) {
      if (process.isIdle() && takenMiB() + freeMiB > heapMiB) {
        end(process);
      }
    }
  }

  private boolean hasRoomForOneMore() {
    return takenMiB() + OVERHEAD_MIB + USUAL_HEAP_MIB <= heapMiB;
  }

  private int takenMiB() {
    return processes().stream().mapToInt(WorkerPool::weightMiB).sum();
  }

  private static int weightMiB(WorkerProcess process) {
    return OVERHEAD_MIB + Math.max(process.heapMiB(), process.isIdle() ? 0 : USUAL_HEAP_MIB);
  }

  private static int heapOf(WorkerProcess process) {
    return process.heapMiB() == 0 ? USUAL_HEAP_MIB : process.heapMiB();
  }

  private boolean fitsIn(WorkerProcess process, Job job) {
    return appetites.fitsHeapOf(process.maxHeapMiB, job, process.needMiB(appetites));
  }
}
