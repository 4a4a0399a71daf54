package quarry.runtime.worker;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import quarry.runtime.codec.PayloadCache;
import quarry.runtime.confine.Confinement;
import quarry.runtime.inputs.InputCache;
import quarry.runtime.sandbox.support.MachineErrors;
import quarry.runtime.sandbox.support.StepThread;
import quarry.runtime.search.Memory;
import quarry.wire.FromWorker;
import quarry.wire.ToWorker;

/**
 * The process in which a peer runs job code, with a thread for each step. All that it knows comes
 * through standard input, and it ends when that closes. When anything goes wrong with the process
 * itself it just exits: the peer starts another, and finds out which step was to blame.
 */
public final class Worker {
  private final Nursery nursery = new Nursery();
  private final PeerPipe peer = new PeerPipe();
  private final PayloadCache cache = new PayloadCache(Runtime.getRuntime().maxMemory() / 16);
  private final InputCache inputs = new InputCache();
  private final Map<Long, PipedProgram> programs = new HashMap<>();
  private final Map<ByteString, Memory> memories = new ConcurrentHashMap<>();
  private final Map<Long, WorkerRun> runs = new ConcurrentHashMap<>();
  private final Executor threads =
      Executors.newCachedThreadPool(body -> new StepThread(body, "step"));

  private final PeerFiles files;

  private Worker(PeerFiles files) {
    this.files = files;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    WorkerRun.prepare();
    Optional<Path> folder =
        Optional.ofNullable(System.getenv(ChildProtocol.PAYLOADS_VARIABLE)).map(Path::of);
    Worker worker = new Worker(new PeerFiles(folder.orElse(Path.of(""))));
    String confinement = ChildStart.confine(folder.stream().toArray(Path[]::new));
    if (Confinement.isOnTrial() || Boolean.getBoolean(WarmUp.PROPERTY)) {
      // The first message tells the peer that a job can run so confined.
      CompletableFuture.runAsync(WarmUp::run, worker.threads).join();
    }
    worker.peer.greet(confinement);
    CpuGauge.report(
        () -> !worker.runs.isEmpty(),
        cores ->
            worker.peer.send(
                FromWorker.newBuilder()
                    .setBusyCores(cores)
                    .setHasUnheededPause(Leash.isAnyPauseUnheeded())
                    .setHeapMib((int) (Runtime.getRuntime().totalMemory() >> 20))));
    worker.threads.execute(worker::serve);
    Thread.currentThread().join();
  }

  /** An overflow can strike anywhere, and leave a class or a table that all jobs use half made. */
  static void endSpoilt(StackOverflowError error, Collection<WorkerRun> toBlame) {
    toBlame.forEach(run -> run.reportOverflow(MachineErrors.describe(error)));
    Runtime.getRuntime().halt(ChildProtocol.SPOILT);
  }

  /** The thread that reads an order runs it, so that no step waits for another to wake. */
  private void serve() {
    ToWorker message = peer.read();
    for (; !message.hasRun(); message = peer.read()) {
      receive(message);
    }
    ToWorker.Run order = message.getRun();
    PipedProgram program = Objects.requireNonNull(programs.get(order.getProgram()));
    MemoryGauge memory = new MemoryGauge(bytes -> nursery.allocated(bytes, runningSteps()));
    WorkerRun run =
        new WorkerRun(
            order, program, peer, new PipedDepot(order.getRun(), peer, cache, files), memory);
    Memory found = memories.computeIfAbsent(order.getJob(), _ -> new Memory());
    runs.put(order.getRun(), run);
    threads.execute(this::serve);
    run.run(found);
    runs.remove(order.getRun());
  }

  /** A step that is paused, as for its inputs, allocates nothing. */
  private int runningSteps() {
    int steps = 0;
    for (WorkerRun run : runs.values()) {
      steps += run.leash.isHeld() ? 0 : 1;
    }
    return steps;
  }

  private void receive(ToWorker message) {
    switch (message.getKindCase()) {
      case DEFINE ->
          programs.put(
              message.getDefine().getProgram(),
              new PipedProgram(message.getDefine(), peer::send, threads, inputs));
      case KEEP ->
          run(message.getKeep().getRun()).ifPresent(run -> run.keep(message.getKeep().getOrder()));
      case FETCHED -> {
        ByteString bytes = peer.readBytes(message.getFetched().getSize());
        run(message.getFetched().getRun())
            .ifPresent(run -> run.depot.deliver(message.getFetched(), bytes));
      }
      case LOAD_PROGRAM -> {
        var _ = Objects.requireNonNull(programs.get(message.getLoadProgram())).load();
      }
      case INPUT_ARRIVED ->
          run(message.getInputArrived().getRun())
              .ifPresent(run -> run.inputs.arrived(message.getInputArrived().getRange()));
      case STORED ->
          run(message.getStored().getRun())
              .ifPresent(run -> run.depot.deliverName(message.getStored()));
      case HURRY_RUN -> run(message.getHurryRun()).ifPresent(WorkerRun::hurry);
      case CHUNK ->
          Optional.ofNullable(programs.get(message.getChunk().getProgram()))
              .ifPresent(program -> program.deliver(message.getChunk().getData()));
      case PAUSE_RUN -> run(message.getPauseRun()).ifPresent(run -> run.setPaused(true));
      case RESUME_RUN -> run(message.getResumeRun()).ifPresent(run -> run.setPaused(false));
      case CANCEL_RUN -> run(message.getCancelRun()).ifPresent(WorkerRun::cancel);
      case HEARD ->
          Optional.ofNullable(memories.get(message.getHeard().getJob()))
              .ifPresent(memory ->
                  memory.teams.hear(
                      message.getHeard().getNote(), peer.postOf(message.getHeard().getJob())));
      case FORGET_JOB -> memories.remove(message.getForgetJob());
      case DROP_PROGRAM -> Objects.requireNonNull(programs.remove(message.getDropProgram())).drop();
      default -> throw new IllegalStateException("the peer sent " + message.getKindCase());
    }
  }

  private Optional<WorkerRun> run(long id) {
    return Optional.ofNullable(runs.get(id));
  }
}
