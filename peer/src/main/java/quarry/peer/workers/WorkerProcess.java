package quarry.peer.workers;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.peer.disk.PayloadFiles;
import quarry.wire.Blob;
import quarry.wire.FromWorker;
import quarry.wire.InputTree;
import quarry.wire.Note;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.ToWorker;

/**
 * What one worker is running and has loaded. Used on the peer's thread, but for {@link #kill} and
 * {@link #busyCores}.
 */
final class WorkerProcess {
  /** Hears what the worker does. */
  interface Listener {
    void started(String confinement);

    void reported(RunningStep step, StepReport report);

    void said(Job job, Note note);

    /** The step's task is filling the heap. */
    void crowds(RunningStep step);

    /** The step has spoilt the worker, which is ending. Its report follows. */
    void overflowed(RunningStep step);

    void died(WorkerProcess worker, WorkerPipe.Death death);
  }

  private static final int MAX_IDLE_PROGRAMS = 64;

  /** At a time. Each takes memory in the rewriter, and then here until the worker reads it. */
  private static final int MAX_REWRITINGS = 4;

  /** A smaller program stays loaded after its job, so that the next like it finds compiled code. */
  private static final long LARGE_PROGRAM_BYTES = 16 << 20;

  private record Program(Blob code, InputTree inputs) {
    static Program of(Job job) {
      return new Program(job.body().getCode(), job.body().getInputTree());
    }

    /** Its initialisers may hold what they have made of all its inputs. */
    long bytes() {
      return code.getSize() + inputs.getBytes();
    }
  }

  final int maxHeapMiB;
  private final WorkerPipe pipe;
  private final @Nullable Rewriter rewriter;
  private final Semaphore rewritings = new Semaphore(MAX_REWRITINGS);
  private final Listener listener;
  private final long maxProgramBytes;
  private final Map<Long, RunningStep> runs = new LinkedHashMap<>();

  /** By code and inputs, not by job. The one used longest ago is first. */
  private final LinkedHashMap<Program, Long> programs = new LinkedHashMap<>();

  /** The jobs for which it keeps tables, by ID. */
  private final Map<ByteString, Job> served = new HashMap<>();

  /** The jobs in which it has sent a note, and so takes them. */
  private final Map<ByteString, Job> talksIn = new HashMap<>();

  private final WorkerPulse pulse = new WorkerPulse();
  private final PauseWatch pauses = new PauseWatch();
  private long lastId;
  private boolean started;
  private volatile int heapMiB;
  private @Nullable Hash firstJob;
  private boolean hasServedSeveral;
  private volatile double busyCores;

  WorkerProcess(
      WorkerCommand command,
      ProcessWorkers.Options options,
      Executor peerThread,
      PayloadFiles files,
      @Nullable Rewriter rewriter,
      Listener listener) {
    this.rewriter = rewriter;
    this.listener = listener;
    maxHeapMiB = options.heapMiB();
    maxProgramBytes = ((long) options.heapMiB() << 20) / 3;
    pipe =
        new WorkerPipe(
            command,
            options,
            peerThread,
            files,
            this::receive,
            death -> listener.died(this, death));
  }

  void start(RunningStep step) {
    firstJob = firstJob == null ? step.job.id() : firstJob;
    hasServedSeveral |= !step.job.id().equals(firstJob);
    follow(++lastId, step);
    served.put(step.job.id().bytes(), step.job);
    ToWorker.Run.Builder run =
        ToWorker.Run.newBuilder()
            .setRun(step.run)
            .setProgram(program(Program.of(step.job)))
            .setJob(step.job.id().bytes())
            .setRestarts(step.starts++)
            .setOrder(step.order);
    pipe.send(ToWorker.newBuilder().setRun(run));
    step.started();
  }

  void prepare(Job job) {
    if (!programs.containsKey(Program.of(job))) {
      pipe.send(ToWorker.newBuilder().setLoadProgram(program(Program.of(job))));
    }
  }

  void follow(long run, RunningStep step) {
    step.worker = this;
    step.run = run;
    runs.put(run, step);
  }

  void unfollow(long run) {
    runs.remove(run);
  }

  void setPaused(long run, boolean paused) {
    ToWorker.Builder message = ToWorker.newBuilder();
    pipe.send(paused ? message.setPauseRun(run) : message.setResumeRun(run));
  }

  void keep(long run, StepOrder order) {
    ToWorker.Keep.Builder keep = ToWorker.Keep.newBuilder().setRun(run);
    pipe.send(ToWorker.newBuilder().setKeep(keep.setOrder(order.toBuilder().clearTask())));
  }

  void hurry(long run) {
    pipe.send(ToWorker.newBuilder().setHurryRun(run));
  }

  void cancel(long run) {
    pipe.send(ToWorker.newBuilder().setCancelRun(run));
  }

  void hear(Job job, Note note) {
    if (talksIn.containsKey(job.id().bytes())) {
      var heard = ToWorker.Heard.newBuilder().setJob(job.id().bytes()).setNote(note);
      pipe.send(ToWorker.newBuilder().setHeard(heard));
    }
  }

  void forget(Job job) {
    dropTables(job);
    if (Program.of(job).bytes() > LARGE_PROGRAM_BYTES) {
      dropIfIdle(Program.of(job));
    }
  }

  private void dropTables(Job job) {
    served.remove(job.id().bytes());
    talksIn.remove(job.id().bytes());
    pipe.send(ToWorker.newBuilder().setForgetJob(job.id().bytes()));
  }

  /** Whether it came as far as reading its first step. */
  boolean hasStarted() {
    return started;
  }

  void enforcePauses() {
    pauses.start();
  }

  boolean hasIgnoredAPause() {
    return pauses.isIgnored();
  }

  boolean hasServedOneJob() {
    return !hasServedSeveral;
  }

  /** What it last said that its heap takes. */
  int heapMiB() {
    return heapMiB;
  }

  double busyCores() {
    return busyCores;
  }

  boolean isIdle() {
    return runs.isEmpty();
  }

  boolean hasCore() {
    for (RunningStep step : runs.values()) {
      if (step.hasCore()) {
        return true;
      }
    }
    return false;
  }

  Collection<RunningStep> steps() {
    return runs.values();
  }

  int needMiB(Appetites appetites) {
    return runs.values().stream().mapToInt(step -> appetites.needMiB(step.job)).sum();
  }

  /** The steps that were running when the process died. */
  List<RunningStep> takeSteps() {
    List<RunningStep> steps = new ArrayList<>(runs.values());
    steps.forEach(RunningStep::stopFollowing);
    return steps;
  }

  /** A worker that is frozen is killed, and its steps are then run again as after any death. */
  void tick() {
    if (!isIdle() && pulse.hasFrozen(pipe.cpuTime())) {
      kill();
    }
  }

  void kill() {
    heapMiB = 0;
    pipe.kill();
  }

  private long program(Program program) {
    Long known = programs.get(program);
    long id = known != null ? known : ++lastId;
    programs.putLast(program, id);
    if (known == null) {
      makeRoom();
      ToWorker.Define.Builder define = ToWorker.Define.newBuilder().setProgram(id);
      define.setCodeBytes((int) program.code().getSize()).setInputs(program.inputs());
      pipe.send(ToWorker.newBuilder().setDefine(define.setHasRewriter(rewriter != null)));
    }
    return id;
  }

  private void makeRoom() {
    long loadedBytes = programs.keySet().stream().mapToLong(this::weight).sum();
    for (Program oldest : List.copyOf(programs.keySet()).subList(0, programs.size() - 1)) {
      if ((programs.size() > MAX_IDLE_PROGRAMS || loadedBytes > maxProgramBytes)
          && dropIfIdle(oldest)) {
        loadedBytes -= weight(oldest);
      }
    }
  }

  /** Large inputs are read by tasks, and must not make two such jobs unload each other in turn. */
  private long weight(Program program) {
    return Math.min(program.bytes(), maxProgramBytes / 4);
  }

  private boolean dropIfIdle(Program program) {
    boolean idle = runs.values().stream().noneMatch(step -> Program.of(step.job).equals(program));
    Long id = idle ? programs.remove(program) : null;
    if (id != null) {
      // A job's tables hold objects of its program's classes, and so must not outlast those.
      for (Job job : List.copyOf(served.values())) {
        if (Program.of(job).equals(program)) {
          dropTables(job);
        }
      }
      pipe.send(ToWorker.newBuilder().setDropProgram(id));
    }
    return id != null;
  }

  private void receive(FromWorker message) {
    pulse.heard();
    if (message.hasConfinement()) {
      started = true;
      listener.started(message.getConfinement());
      return;
    }
    if (message.hasBusyCores()) {
      busyCores = message.getBusyCores();
      heapMiB = Math.clamp(message.getHeapMib(), 0, maxHeapMiB);
      pauses.heard(message, runs.values());
      if (pauses.isIgnored()) {
        kill();
      }
      return;
    }
    if (message.hasHunger()) {
      RunningStep step = runs.get(message.getHunger().getRun());
      if (step != null) {
        step.hungers(message.getHunger());
        if (message.getHunger().getCrowds()) {
          listener.crowds(step);
        }
      }
      return;
    }
    if (message.hasSaid()) {
      pass(message.getSaid());
      return;
    }
    if (message.hasWant()) {
      supply(message.getWant());
      return;
    }
    if (message.hasNeed()) {
      serve(message.getNeed());
      return;
    }
    RunningStep step = runs.get(message.getReport().getRun());
    if (step != null) {
      StepReport report = message.getReport().getReport();
      if (message.getReport().getOverflowed()) {
        listener.overflowed(step);
        report = report.toBuilder().setFatal(true).build();
      }
      listener.reported(step, report);
    }
  }

  private void pass(FromWorker.Said said) {
    for (RunningStep step : runs.values()) {
      if (step.job.id().bytes().equals(said.getJob())) {
        talksIn.put(said.getJob(), step.job);
      }
    }
    Job job = talksIn.get(said.getJob());
    if (job != null) {
      listener.said(job, said.getNote());
    }
  }

  private void supply(FromWorker.Want want) {
    RunningStep step = runs.get(want.getRun());
    if (step == null) {
      return;
    }
    if (want.hasAwaited()) {
      var arrived = ToWorker.InputArrived.newBuilder().setRun(want.getRun());
      step.supply.await(
          want.getAwaited(),
          range -> pipe.send(ToWorker.newBuilder().setInputArrived(arrived.setRange(range))));
    } else {
      step.supply.prefetch(want.getChunksList());
    }
  }

  private void serve(FromWorker.Need need) {
    Blob code = codeOf(need.getProgram());
    if (!need.hasRewriting()) {
      pipe.sendChunk(need, code);
    } else if (code != null && rewriter != null && rewritings.tryAcquire()) {
      rewriter.rewrite(
          code,
          need.getRewriting(),
          classes -> {
            ToWorker.Chunk.Builder answer =
                ToWorker.Chunk.newBuilder().setProgram(need.getProgram());
            pipe.send(ToWorker.newBuilder().setChunk(answer.setData(classes)));
            pipe.whenSent(rewritings::release);
          });
    } else {
      pipe.sendChunk(need, null);
    }
  }

  /** A worker can ask only for the code of programs that it was given. */
  private @Nullable Blob codeOf(long id) {
    for (Map.Entry<Program, Long> program : programs.entrySet()) {
      if (program.getValue() == id) {
        return program.getKey().code();
      }
    }
    return null;
  }
}
