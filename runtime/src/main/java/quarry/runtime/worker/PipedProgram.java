package quarry.runtime.worker;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.runtime.engine.Program;
import quarry.runtime.inputs.InputCache;
import quarry.runtime.inputs.JobInputs;
import quarry.runtime.sandbox.Rewritten;
import quarry.runtime.sandbox.Translated;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.wire.FromWorker;
import quarry.wire.Rewriting;
import quarry.wire.ToWorker;

/**
 * A job's code, loaded on a thread of its own. The initialisers are job code, so they run only
 * while a step that is not paused waits for them.
 */
final class PipedProgram {
  private final ToWorker.Define definition;
  private final PipedCode code;
  private final Executor threads;
  private final InputCache cache;
  private final RelayedReads reads = new RelayedReads(this::leash, this::wakeWaiting);
  private final Set<WorkerRun> waiting = new HashSet<>();
  private @Nullable CompletableFuture<Program> loaded;

  /** From the first initialiser to the end of the load. */
  private @Nullable Leash leash;

  PipedProgram(
      ToWorker.Define definition,
      Consumer<FromWorker.Builder> peer,
      Executor threads,
      InputCache cache) {
    this.cache = cache;
    this.definition = definition;
    code = new PipedCode(definition, peer);
    this.threads = threads;
  }

  void deliver(ByteString chunk) {
    code.deliver(chunk);
  }

  /** Ends a load, to which no more chunks will come. */
  synchronized void drop() {
    cache.release(definition.getInputs().getRoot());
    code.drop();
    steer();
  }

  /** Starts the load, unless that is under way or has come to a program or a refusal. */
  synchronized CompletableFuture<Program> load() {
    if (loaded == null) {
      CompletableFuture<Program> started = new CompletableFuture<>();
      loaded = started;
      threads.execute(() -> loadInto(started));
    }
    return loaded;
  }

  /** Blocks the run's thread. It fails with a refusal, or because a chunk is missing. */
  Program get(WorkerRun run) throws ExecutionException, InterruptedException {
    CompletableFuture<Program> program = load();
    if (!program.isDone()) {
      setWaiting(run, true);
      try {
        var _ = program.whenComplete((_, _) -> run.leash.wake());
        while (!program.isDone()) {
          reads.relay(run.inputs);
          run.leash.await(() -> program.isDone() || reads.isWaiting());
        }
      } finally {
        setWaiting(run, false);
      }
    }
    return program.get();
  }

  /** Call it when a run has been paused or resumed. */
  synchronized void steer() {
    if (leash != null && code.isDropped()) {
      leash.cancel();
    } else if (leash != null) {
      leash.setRestarts(waiting.stream().mapToInt(WorkerRun::restarts).max().orElse(0));
      leash.setPaused(waiting.stream().allMatch(run -> run.leash.isHeld()));
    }
  }

  private synchronized void setWaiting(WorkerRun run, boolean waits) {
    var _ = waits ? waiting.add(run) : waiting.remove(run);
    steer();
  }

  private synchronized void wakeWaiting() {
    waiting.forEach(run -> run.leash.wake());
  }

  private void loadInto(CompletableFuture<Program> result) {
    try {
      result.complete(read());
    } catch (Refusal e) {
      result.completeExceptionally(e);
    } catch (IOException | StepStopped e) {
      forgetLoad();
      result.completeExceptionally(e);
    } catch (StackOverflowError e) {
      overflowed(e);
    }
  }

  private Program read() throws Refusal, IOException {
    JobInputs inputs = new JobInputs(definition.getInputs(), reads, cache);
    try {
      byte[] bytes = code.fetch();
      Rewritten.Cache shared =
          (jar, leftOut, anew) -> {
            Rewriting.Builder order = Rewriting.newBuilder();
            order.setLeftOut(ByteString.copyFrom(Rewritten.termsOf(leftOut)));
            order.setBridge(
                Arrays.equals(jar, bytes) ? ByteString.EMPTY : ByteString.copyFrom(jar));
            Optional<Rewritten> made = code.rewritten(order).flatMap(Rewritten::parse);
            return made.isPresent() ? made.get() : anew.call();
          };
      return ScopedValue.where(Rewritten.CACHE, shared)
          .where(Translated.ELSEWHERE, this::translated)
          .call(() -> Program.load(bytes, inputs, () -> leash().heed()));
    } finally {
      releaseThread();
    }
  }

  private Optional<Translated> translated() {
    return code.rewritten(Rewriting.newBuilder().setTranslate(true)).map(Translated::parse);
  }

  private synchronized Leash leash() {
    if (leash == null) {
      leash = new Leash();
      steer();
    }
    return Objects.requireNonNull(leash);
  }

  private synchronized void releaseThread() {
    if (leash != null) {
      leash.close();
      leash = null;
    }
  }

  private synchronized void forgetLoad() {
    loaded = null;
  }

  private synchronized void overflowed(StackOverflowError error) {
    Worker.endSpoilt(error, waiting);
  }
}
