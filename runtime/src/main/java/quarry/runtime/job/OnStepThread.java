package quarry.runtime.job;

import java.io.UncheckedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import quarry.runtime.sandbox.Rewritten;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.MachineErrors;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.sandbox.support.StepThread;

/** Runs job code for a caller on an ordinary thread, and waits for it. */
final class OnStepThread {
  interface Action<T> {
    T run() throws Refusal, RefusedJob;
  }

  private OnStepThread() {}

  static <T> T call(Action<T> action) throws RefusedJob {
    FutureTask<T> future = new FutureTask<>(action::run);
    var cache = ScopedValue.where(Rewritten.CACHE, Rewritten.CACHE.orElse((_, _, it) -> it.call()));
    new StepThread(() -> cache.run(future), "job").start();
    try {
      return future.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while running a job", e);
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case StackOverflowError error -> throw new RefusedJob(MachineErrors.describe(error));
        case StepStopped stop when stop.getCause() instanceof UncheckedIOException lostInput ->
            throw lostInput;
        case Error error -> throw error;
        case RuntimeException bug -> throw bug;
        case null -> throw new IllegalStateException(e);
        case Throwable refusal -> throw new RefusedJob(String.valueOf(refusal.getMessage()));
      }
    }
  }
}
