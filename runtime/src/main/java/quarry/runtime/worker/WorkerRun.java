package quarry.runtime.worker;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import quarry.runtime.engine.Host;
import quarry.runtime.engine.LargeRoot;
import quarry.runtime.engine.Limits;
import quarry.runtime.engine.Program;
import quarry.runtime.engine.StepRunner;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.search.Memory;
import quarry.wire.Failure;
import quarry.wire.FromWorker;
import quarry.wire.Note;
import quarry.wire.Outcome;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.ToWorker;

/** A step on its thread, and then the step of each task that it has begun. */
final class WorkerRun implements Host {
  private static final long MEMORY_GAP_NANOS = 500_000;

  final PipedDepot depot;
  final PipedInputs inputs;
  final Leash leash = new Leash();

  private final ToWorker.Run first;
  private final PipedProgram program;
  private final PeerPipe peer;
  private final MemoryGauge memory;

  private volatile boolean hurried;
  private long gaugedNanos = System.nanoTime();
  private volatile @Nullable StepOrder begunOrder;
  private volatile @Nullable StepRunner runner;

  /** Make it on the thread that will run it. */
  WorkerRun(
      ToWorker.Run first,
      PipedProgram program,
      PeerPipe peer,
      PipedDepot depot,
      MemoryGauge memory) {
    this.first = first;
    this.program = program;
    this.peer = peer;
    this.memory = memory;
    this.depot = depot;
    inputs = new PipedInputs(first.getRun(), peer, depot, leash);
    leash.setRestarts(first.getRestarts());
  }

  /** Loads the native libraries behind its gauges, while the process still may. */
  static void prepare() {
    new MemoryGauge(_ -> {}).news(0);
    Leash.THREADS.getCurrentThreadCpuTime();
  }

  void run(Memory found) {
    try (leash) {
      Program loaded = program.get(this).with(found).readingFrom(inputs);
      StepRunner started = new StepRunner(loaded, Limits.STANDARD, this, depot, _ -> {});
      runner = started;
      leash.heed();
      StepOrder order = first.getOrder();
      Task task = LargeRoot.resolve(order.getTask(), loaded.inputs());
      send(started.run(order.toBuilder().setTask(task).build()));
    } catch (ExecutionException notLoaded) {
      send(reportOf(Objects.requireNonNull(notLoaded.getCause())));
    } catch (StepStopped | InterruptedException stopped) {
      // Its data is missing, or else the peer has cancelled it and ignores this.
      send(reportOf(stopped));
      runner = null;
      memory.abandon();
    } catch (StackOverflowError e) {
      Worker.endSpoilt(e, List.of(this));
    }
  }

  private static StepReport reportOf(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    if (cause instanceof Refusal) {
      Failure.Builder failure = Failure.newBuilder().setKind("refused").setMessage(message);
      return StepReport.newBuilder().setOutcome(Outcome.newBuilder().setFailure(failure)).build();
    }
    return StepReport.newBuilder().setTrouble(message).build();
  }

  void reportOverflow(String trouble) {
    StepReport.Builder report =
        StepReport.newBuilder().setTrouble(trouble).setCpuMicros(leash.workedNanos() / 1000);
    send(FromWorker.Report.newBuilder().setReport(report).setOverflowed(true));
  }

  int restarts() {
    return first.getRestarts();
  }

  @Override
  public long nanos() {
    leash.heed();
    long nowNanos = System.nanoTime();
    if (nowNanos - gaugedNanos >= MEMORY_GAP_NANOS) {
      gaugedNanos = nowNanos;
      tellHunger(Objects.requireNonNull(runner));
    }
    return nowNanos - leash.waitedNanos();
  }

  private void tellHunger(StepRunner running) {
    FromWorker.Hunger.Builder hunger = memory.news(running.callNumber());
    if (hunger != null) {
      hunger.setRun(first.getRun()).setTask(running.taskName());
      peer.send(FromWorker.newBuilder().setHunger(hunger));
    }
  }

  @Override
  public long cpuNanos() {
    return Leash.THREADS.getCurrentThreadCpuTime();
  }

  @Override
  public boolean isHurried() {
    return hurried;
  }

  @Override
  public void post(Note note) {
    peer.postOf(first.getJob()).accept(note);
  }

  @Override
  public void begun(StepReport report) {
    begunOrder = null;
    leash.beginsAnew();
    send(report);
  }

  @Override
  public StepOrder begunOrder() {
    leash.await(() -> begunOrder != null);
    return Objects.requireNonNull(begunOrder);
  }

  void keep(StepOrder order) {
    hurried = false;
    leash.setPaused(false);
    begunOrder = order;
    leash.wake();
  }

  void hurry() {
    hurried = true;
  }

  void setPaused(boolean pause) {
    leash.setPaused(pause);
    program.steer();
  }

  void cancel() {
    leash.cancel();
    Optional.ofNullable(runner).ifPresent(StepRunner::cancel);
  }

  private void send(StepReport report) {
    send(FromWorker.Report.newBuilder().setReport(report));
  }

  private void send(FromWorker.Report.Builder report) {
    peer.send(FromWorker.newBuilder().setReport(report.setRun(first.getRun())));
  }
}
