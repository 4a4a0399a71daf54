package quarry.peer.workers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import quarry.core.blobs.Chunks;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.kernel.Workers;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Join;
import quarry.model.Named;
import quarry.model.PayloadHash;
import quarry.peer.Hooks;
import quarry.peer.disk.PayloadFiles;
import quarry.runtime.codec.PlainValues;
import quarry.runtime.job.JobPackage;
import quarry.wire.Blob;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Submission;
import quarry.wire.Task;

/** The least that drives real workers as a peer does. The calling thread plays the peer's. */
final class LonePeer implements AutoCloseable {
  record Ran(Task task, StepReport report) {}

  private record Ready(Job job, Task task, Consumer<StepReport> done) {}

  final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
  final PayloadFiles payloads;
  final ProcessWorkers workers;
  final List<Ran> log = new ArrayList<>();
  int slots = 2;

  /** Whose jobs it makes. */
  OwnerId researcher = researcher(0);

  private final Path folder;
  private final ArrayDeque<Ready> ready = new ArrayDeque<>();
  private final Set<Workers.Step> running = new LinkedHashSet<>();

  /** Its workers have the usual priority, or a busy machine would starve them. */
  LonePeer(Path folder, int heapMiB, String... flags) throws IOException {
    this(folder, Hooks.NONE.runtimes(), heapMiB, flags);
  }

  LonePeer(Path folder, Map<String, WorkerCommand> runtimes, int heapMiB, String... flags)
      throws IOException {
    this.folder = folder;
    payloads = new PayloadFiles(folder);
    workers =
        new ProcessWorkers(
            events::add,
            payloads,
            runtimes,
            new ProcessWorkers.Options(heapMiB, List.of(flags), 0));
  }

  static OwnerId researcher(int number) {
    return new OwnerId(Hasher.of("researcher").add(number).hash());
  }

  void store(ByteString chunk) {
    try {
      payloads.put(PayloadHash.inOnePiece(Chunks.hash(chunk), chunk.size()), chunk);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Spoils the payload's file. */
  void damage(Payload payload) throws IOException {
    payloads.sync(payload);
    try (var files =
        Files.newDirectoryStream(
            folder.resolve(PayloadFiles.FOLDER_NAME), Hash.from(payload.getHash()).hex() + "*")) {
      Files.write(files.iterator().next(), new byte[0]);
    }
  }

  Job job(JobPackage job) {
    return job(job, 0);
  }

  Job job(JobPackage job, int memoryMiB) {
    job.inputs().local().getRecipesList().forEach(it -> store(job.inputs().read(it.getPayload())));
    return withoutInputs(job, memoryMiB);
  }

  /** Only its code is on the disk. */
  Job withoutInputs(JobPackage job, int memoryMiB) {
    Submission.Body.Builder body =
        Submission.Body.newBuilder()
            .setCode(blob("code", job.jar()))
            .setRoot(job.root())
            .setRuntime(job.runtime())
            .setMemoryMib(memoryMiB);
    if (job.inputs().tree().hasRoot()) {
      body.setInputTree(job.inputs().tree());
    }
    Hash id = Job.idOf(body.build());
    return new Job(id, researcher, Submission.newBuilder().setBody(body).build());
  }

  private Blob blob(String name, byte[] bytes) {
    Chunks.Split split = Chunks.split(name, ByteString.copyFrom(bytes));
    split.chunks().forEach(this::store);
    return split.blob();
  }

  static StepOrder root(Job job) {
    return StepOrder.newBuilder().setTask(job.body().getRoot()).build();
  }

  /** One step, outside the slots. */
  CompletableFuture<StepReport> start(Job job, StepOrder order) {
    CompletableFuture<StepReport> report = new CompletableFuture<>();
    workers.run(job, order, report::complete);
    return report;
  }

  <T> T await(CompletableFuture<T> future) throws InterruptedException {
    while (!future.isDone()) {
      events.take().run();
    }
    return future.join();
  }

  /** Plays the peer's thread until the condition holds. A test's timeout can interrupt it. */
  void passUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Optional.ofNullable(events.poll(20, TimeUnit.MILLISECONDS)).ifPresent(Runnable::run);
    }
  }

  /** The same, until the worker has used so much more CPU time. */
  void passCpu(ProcessHandle worker, int seconds) throws InterruptedException {
    Duration end = cpuTime(worker).plusSeconds(seconds);
    passUntil(() -> cpuTime(worker).compareTo(end) >= 0);
  }

  static Duration cpuTime(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow();
  }

  /** The live workers, which a heap that no other test uses tells from others. */
  List<ProcessHandle> processes() {
    return withHeap(workers.heapMib());
  }

  static List<ProcessHandle> withHeap(int mib) {
    String flag = "-Xmx" + mib + "m";
    return ProcessHandle.current()
        .children()
        .filter(child -> child.info().commandLine().orElse("").contains(flag))
        .toList();
  }

  /** Runs the whole job. The report holds its outcome, or the first trouble. */
  CompletableFuture<StepReport> solve(Job job) {
    CompletableFuture<StepReport> end = new CompletableFuture<>();
    ready.addFirst(new Ready(job, job.body().getRoot(), end::complete));
    fill();
    return end;
  }

  Object valueOf(StepReport report) {
    assertThat(report.getOutcome().hasValue()).as("%s", report).isTrue();
    return PlainValues.decode(Named.readInto(report.getOutcome(), this::read).getValue());
  }

  ByteString read(Payload payload) {
    ByteBuffer bytes = ByteBuffer.allocate((int) payload.getSize());
    try {
      payloads.read(payload, 0, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteString.copyFrom(bytes.flip());
  }

  /** Runs the logged step again as a checker would, and compares. */
  void check(Job job, Ran ran) throws InterruptedException {
    StepOrder.Builder order = StepOrder.newBuilder().setTask(ran.task).setCut(ran.report.getCut());
    StepReport again = await(start(job, order.setMaxFuel(ran.report.getFuel()).build()));
    assertThat(again.toBuilder().clearCpuMicros().clearSpanMicros().build())
        .isEqualTo(ran.report.toBuilder().clearCpuMicros().clearSpanMicros().clearBegun().build());
  }

  private void fill() {
    while (running.size() < slots && !ready.isEmpty() && workers.hasRoom(ready.getFirst().job)) {
      run(ready.removeFirst());
    }
    if (running.size() < slots && ready.isEmpty()) {
      running.forEach(Workers.Step::hurry);
    }
  }

  private void run(Ready next) {
    Workers.Step[] step = new Workers.Step[1];
    step[0] =
        workers.run(
            next.job,
            StepOrder.newBuilder().setTask(next.task).build(),
            report -> {
              running.remove(step[0]);
              log.add(new Ran(next.task, report));
              if (report.hasGraph()) {
                open(next, report);
              } else {
                next.done.accept(report);
              }
              fill();
            });
    running.add(step[0]);
  }

  private void open(Ready parent, StepReport report) {
    Join[] join = new Join[1];
    List<Ready> fired = new ArrayList<>();
    boolean[] ended = {false};
    Runnable advance =
        () -> {
          fired.reversed().forEach(ready::addFirst);
          fired.clear();
          Outcome result = join[0].result();
          if (result != null && !ended[0]) {
            ended[0] = true;
            parent.done.accept(StepReport.newBuilder().setOutcome(result).build());
          }
        };
    join[0] =
        new Join(
            report.getGraph(),
            (vertex, task) -> {
              Consumer<StepReport> done =
                  end -> {
                    if (end.hasTrouble()) {
                      parent.done.accept(end);
                    } else {
                      join[0].resolve(vertex, end.getOutcome());
                      advance.run();
                    }
                  };
              boolean begun = join[0] == null && report.hasBegun() && vertex == report.getBegun();
              fired.add(begun ? 0 : fired.size(), new Ready(parent.job, task, done));
            });
    advance.run();
  }

  @Override
  public void close() {
    List<ProcessHandle> running = processes();
    workers.close();
    running.forEach(worker -> worker.onExit().orTimeout(60, TimeUnit.SECONDS).join());
  }
}
