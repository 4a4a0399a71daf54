package quarry.peer.workers;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.LastTries;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Tenants;
import quarry.core.kernel.Workers;
import quarry.model.Join;
import quarry.peer.disk.PayloadFiles;
import quarry.runtime.codec.Titles;
import quarry.runtime.worker.ChildProtocol;
import quarry.wire.Note;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * Runs a peer's steps in one {@link WorkerPool} for each command. Those divide one heap's worth of
 * memory between them, and all runtimes take turns in one annex, so more runtimes take no more
 * heap.
 *
 * <p>A job whose task fills half of its worker moves to the {@link Annex}. When a worker does run
 * out of memory, the jobs whose tasks held the most go on trial: their steps run alone there until
 * one has shown what it needs, and then with as many neighbours as fit. All other steps start again
 * at once. Only a step that kills a worker alone reports trouble. So does one that overflows its
 * stack, which ends its worker and puts its job on trial too.
 *
 * <p>Only {@link #warm}, {@link #coresWereLowered}, {@link #tick}, {@link #confinement}, {@link
 * #breakdown}, {@link #busyCores} and {@link #close} may be called from outside the peer's thread.
 */
public final class ProcessWorkers implements Workers, AutoCloseable {
  /**
   * The cap on the worker's heap, which all of its steps share, and more flags for its JVM.
   *
   * @param niceness by how much its priority is below the peer's
   */
  public record Options(int heapMiB, List<String> jvmFlags, int niceness) {
    /**
     * On a volunteer's machine. Beside one busy program, a step then gets a seventieth of a core.
     */
    public static final int LOWEST = 19;

    /**
     * On a dedicated one. A step then gets a third, and the peer's own thread still comes first.
     */
    public static final int JUST_BELOW = 3;

    public static final Options DEFAULT = new Options(2048, List.of());

    public Options(int heapMiB, List<String> jvmFlags) {
      this(heapMiB, jvmFlags, LOWEST);
    }
  }

  static final int IDLE_TICKS = 300;
  private static final int MAX_NAME_CHARS = 130;

  /** One death may be a stray signal, or another step's doing. */
  private static final int DEATHS_BEFORE_TRIAL = 2;

  private final Executor peerThread;
  private final PayloadFiles payloads;
  private final Options options;
  private final Appetites appetites;
  private final Annex annex;
  private final Rewriter rewriter;
  private final Map<String, WorkerCommand> commands;
  private final Map<String, WorkerPool> shared = new TreeMap<>();

  private final Tenants tenants;
  private final Set<WorkerProcess> alive = ConcurrentHashMap.newKeySet();
  private BiConsumer<Job, Note> notes = (_, _) -> {};
  private volatile boolean closed;
  private volatile String confinement = "";

  /** While a report's callback runs, the step that the worker has begun. */
  private @Nullable RunningStep begun;

  /**
   * {@code commands} are by the names of their runtimes. Runtimes with the same one share a
   * process.
   */
  public ProcessWorkers(
      Executor peerThread,
      PayloadFiles payloads,
      Map<String, WorkerCommand> commands,
      Options options) {
    this.peerThread = peerThread;
    this.payloads = payloads;
    this.options = options;
    this.commands = Map.copyOf(commands);
    appetites = new Appetites(options.heapMiB());
    rewriter = new Rewriter(options, peerThread, payloads);
    annex = new Annex(appetites, runtime -> launch(runtime, Annex.options(options)));
    int sharedHeapMiB = options.heapMiB() / Set.copyOf(commands.values()).size();

    Map<WorkerCommand, WorkerPool> workers = new HashMap<>();
    commands.forEach((runtime, command) ->
        shared.put(
            runtime,
            workers.computeIfAbsent(
                command,
                _ ->
                    new WorkerPool(
                        sharedHeapMiB,
                        appetites,
                        mib ->
                            launch(
                                runtime,
                                new Options(mib, options.jvmFlags(), options.niceness()))))));
    tenants =
        new PooledTenants(shared.values().stream().distinct().toList(), annex, this::stopBegun);
  }

  /** Starts the runtime's worker now, so that the first step does not wait for a JVM. */
  public void warm(String runtime) {
    peerThread.execute(sharedBy(runtime)::warm);
  }

  /**
   * Call it each second. A worker that has run steps ends after five idle minutes, since nothing
   * else gives back all that its jobs loaded and compiled.
   */
  public void tick() {
    peerThread.execute(() -> {
      alive.forEach(WorkerProcess::tick);
      annex.tick();
      rewriter.tick(!alive.isEmpty());
      shared.values().stream().distinct().forEach(WorkerPool::tick);
      keepToTwoHeaps();
    });
  }

  /** A step that is paused for that reason may not finish its long library call first. */
  public void coresWereLowered() {
    peerThread.execute(() -> alive.forEach(WorkerProcess::enforcePauses));
  }

  /** What the latest worker said of how the operating system confines it; empty before any. */
  public String confinement() {
    return confinement;
  }

  /** Why this machine can run no step at all, or empty. */
  public String breakdown() {
    List<String> reasons = shared.values().stream().map(WorkerPool::breakdown).toList();
    return reasons.contains("") ? "" : reasons.getFirst();
  }

  /** How many cores the workers say that they kept busy in the last second. */
  public double busyCores() {
    return alive.stream().mapToDouble(WorkerProcess::busyCores).sum() + rewriter.busyCores();
  }

  @Override
  public List<String> runtimes() {
    return List.copyOf(shared.keySet());
  }

  @Override
  public Tenants tenants() {
    return tenants;
  }

  /** A machine whose every worker is broken offers no cores, which says more than this could. */
  @Override
  public boolean canRun(Job job) {
    WorkerPool worker = shared.get(job.runtime());
    return worker != null
        && (worker.breakdown().isEmpty() || !breakdown().isEmpty())
        && Appetites.declaredMiB(job) <= options.heapMiB();
  }

  @Override
  public int heapMib() {
    return options.heapMiB();
  }

  @Override
  public void prepare(Job job) {
    if (fitsShared(job)) {
      sharedBy(job.runtime()).prepare(job);
    }
  }

  @Override
  public boolean hasRoom(Job job) {
    // A begun task has its room already, and gives it up if another is ordered instead.
    boolean isBegun = begun != null && begun.job.id().equals(job.id());
    return isBegun
        || (fitsShared(job) ? isAdmitted(job) : annex.hasRoom(job) || fitsBesideAnnex(job));
  }

  @Override
  public boolean takesRoom(Job job) {
    return !fitsShared(job) || !hasSpareWorker(job);
  }

  @Override
  public boolean hasTurn(Job job) {
    return annex.isTurnOf(job) && !fitsShared(job);
  }

  @Override
  public int stepsThatFit(Job job) {
    return appetites.stepsThatFit(job);
  }

  @Override
  public int freeMib() {
    return annex.freeMib();
  }

  @Override
  public Step run(Job job, StepOrder order, Consumer<StepReport> done) {

    RunningStep step = begun;
    if (step != null && step.keepFor(job, order, done)) {
      begun = null;
    } else {
      step = new RunningStep(job, order, done);
      place(step);
      annex.advance();
    }
    RunningStep started = step;
    return new Step() {
      @Override
      public void setPaused(boolean paused) {
        started.setPaused(paused);
        annex.advance();
      }

      @Override
      public void supplyFrom(InputSupply supply) {
        started.supply = supply;
      }

      @Override
      public void hurry() {
        started.hurry();
      }

      @Override
      public void cancel() {
        ProcessWorkers.this.cancel(started);
      }
    };
  }

  @Override
  public void onNote(BiConsumer<Job, Note> listener) {
    notes = listener;
  }

  @Override
  public void hear(Job job, Note note) {
    alive.forEach(worker -> worker.hear(job, note));
  }

  @Override
  public void forget(Job job) {
    WorkerPool worker = shared.get(job.runtime());
    if (worker != null) {
      worker.forget(job);
    }
  }

  @Override
  public void close() {
    closed = true;
    rewriter.close();
    alive.forEach(WorkerProcess::kill);
  }

  private WorkerPool sharedBy(String runtime) {
    return requireNonNull(shared.get(runtime), runtime);
  }

  private WorkerProcess launch(String runtime, Options its) {
    WorkerCommand command = requireNonNull(commands.get(runtime), runtime);
    Rewriter own = command.equals(WorkerCommand.BUILT_IN) ? rewriter.start() : null;
    WorkerProcess worker =
        new WorkerProcess(command, its, peerThread, payloads, own, new News(sharedBy(runtime)));
    alive.add(worker);
    if (closed) {
      worker.kill();
    }
    return worker;
  }

  private boolean fitsShared(Job job) {
    // A keeper asks this about jobs that it cannot run, too.
    WorkerPool worker = shared.get(job.runtime());
    return !appetites.isLarge(job)
        && (worker == null || appetites.needMiB(job) == 0 || worker.fits(job));
  }

  private boolean isAdmitted(Job job) {
    WorkerPool pool = shared.get(job.runtime());
    return pool == null || pool.admits(job);
  }

  private boolean hasSpareWorker(Job job) {
    WorkerPool pool = shared.get(job.runtime());
    return pool == null || !pool.isFull();
  }

  /**
   * While another researcher has the annex, a step whose need is known runs in its own one's
   * worker.
   */
  private boolean fitsBesideAnnex(Job job) {
    WorkerPool pool = shared.get(job.runtime());
    return pool != null
        && annex.isAnothers(job)
        && appetites.isSureOf(job)
        && pool.fits(job)
        && pool.admits(job);
  }

  private void place(RunningStep step) {
    if ((fitsShared(step.job) || fitsBesideAnnex(step.job)) && step.deaths < DEATHS_BEFORE_TRIAL) {
      sharedBy(step.job.runtime()).processFor(step.job).start(step);
    } else {
      annex.add(step);
    }
  }

  /** The caps of many researchers' workers add up to more, so the fullest gives up its steps. */
  private void keepToTwoHeaps() {
    List<WorkerProcess> pooled =
        shared.values().stream()
            .distinct()
            .flatMap(pool -> pool.processes().stream())
            .sorted(
                Comparator.comparing(WorkerProcess::isIdle)
                    .thenComparingInt(WorkerProcess::heapMiB)
                    .reversed())
            .toList();
    long excessMiB =
        alive.stream().mapToLong(WorkerProcess::heapMiB).sum() - 2L * options.heapMiB();
    for (WorkerProcess worker : pooled) {
      if (excessMiB > 0) {
        excessMiB -= worker.heapMiB();
        moveToAnnex(worker);
      }
    }
  }

  private void moveToAnnex(WorkerProcess worker) {
    List<RunningStep> steps = worker.takeSteps();
    shared.values().forEach(pool -> pool.end(worker));
    steps.forEach(step -> appetites.crowds(step.job));
    steps.forEach(this::place);
    annex.advance();
  }

  private void cancel(RunningStep step) {
    annex.remove(step);
    step.stop();
    annex.advance();
  }

  private void report(RunningStep step, StepReport report) {
    if (closed) {
      return;
    }
    boolean endsTrial =
        appetites.isOnTrial(step.job)
            && !sharedBy(step.job.runtime()).has(step.worker)
            && !report.hasBegun()
            && !report.hasTrouble();
    if (report.hasBegun()) {
      begun = step.handOver(Join.begunTask(report));
    }
    step.stopFollowing();
    if (endsTrial) {
      appetites.measured(step.job, step.hungerMiB);
      annex.takeWaiting().forEach(this::place);
    }
    try {
      step.done.accept(report);
    } finally {
      stopBegun(step.job.owner());
      annex.advance();
    }
  }

  private void stopBegun(OwnerId researcher) {
    if (begun != null && begun.job.owner().equals(researcher)) {
      begun.stop();
      begun = null;
    }
  }

  private void bury(WorkerProcess worker, WorkerPool ofRuntime, WorkerPipe.Death death) {
    alive.remove(worker);
    List<RunningStep> steps = worker.takeSteps();
    if (closed) {
      return;
    }
    boolean alone = annex.is(worker) && steps.size() == 1;
    if (annex.is(worker)) {
      annex.close();
    } else {
      ofRuntime.died(worker, death);
    }
    // The step that was to blame for these is cancelled or paused, or has reported its trouble.
    boolean innocent =
        worker.hasIgnoredAPause()
            || death.exitStatus() == ChildProtocol.STUCK
            || death.exitStatus() == ChildProtocol.SPOILT;
    if (alone && !innocent) {
      convict(steps.getFirst(), worker, death);
    } else {
      steps.sort(Comparator.comparingInt(step -> -step.hungerMiB));
      steps.forEach(step -> step.deaths += innocent ? 0 : 1);
      suspect(steps, death);
      steps.forEach(this::place);
    }
    annex.advance();
  }

  /** The hungriest step is first. */
  private void suspect(List<RunningStep> steps, WorkerPipe.Death death) {
    for (RunningStep step : steps) {
      boolean hungry =
          death.exitStatus() == ChildJvm.OUT_OF_MEMORY
              && step.hungerMiB >= steps.getFirst().hungerMiB / 4;
      if (hungry || step.deaths >= DEATHS_BEFORE_TRIAL) {
        appetites.suspect(step.job);
      }
    }
  }

  private void convict(RunningStep step, WorkerProcess worker, WorkerPipe.Death death) {
    String trouble = death.reason();
    if (death.exitStatus() == ChildJvm.OUT_OF_MEMORY) {
      appetites.measured(step.job, options.heapMiB());
      trouble =
          (step.hungryTask.isEmpty() ? "a task" : Titles.clip(step.hungryTask, MAX_NAME_CHARS))
              + " needs more than the "
              + options.heapMiB()
              + " MiB of memory that this machine gives to jobs: make it smaller, or submit with"
              + " --memory so that it goes only where it fits";
    }
    // A signal says nothing of the task, nor does a heap in which another job has left its data.
    boolean isFatal =
        (death.exitStatus() == ChildJvm.OUT_OF_MEMORY || death.exitStatus() == ChildJvm.CRASHED)
            && LastTries.hasAllTheHeapFor(this, step.job)
            && worker.hasStarted()
            && worker.hasServedOneJob();
    step.done.accept(StepReport.newBuilder().setTrouble(trouble).setFatal(isFatal).build());
  }

  private final class News implements WorkerProcess.Listener {
    private final WorkerPool ofRuntime;

    News(WorkerPool ofRuntime) {
      this.ofRuntime = ofRuntime;
    }

    @Override
    public void started(String confined) {
      confinement = confined;
      ofRuntime.started();
    }

    @Override
    public void reported(RunningStep step, StepReport report) {
      report(step, report);
    }

    @Override
    public void said(Job job, Note note) {
      notes.accept(job, note);
    }

    /** The collections of a full heap would stop every step in it for seconds. */
    @Override
    public void crowds(RunningStep step) {
      if (ofRuntime.has(step.worker)) {
        appetites.crowds(step.job);
        step.stop();
        place(step);
        annex.advance();
      }
    }

    @Override
    public void overflowed(RunningStep step) {
      appetites.suspect(step.job);
    }

    @Override
    public void died(WorkerProcess worker, WorkerPipe.Death death) {
      bury(worker, ofRuntime, death);
    }
  }
}
