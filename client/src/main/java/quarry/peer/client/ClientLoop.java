package quarry.peer.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import quarry.core.kernel.Clock;

/** The thread on which the client's protocol runs, and the way for other threads to wait on it. */
final class ClientLoop implements Clock, Executor, AutoCloseable {
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("quarry-client").factory(), new DiscardPolicy());
  private final Set<Consumer<Throwable>> waiting = ConcurrentHashMap.newKeySet();

  ClientLoop() {
    thread.setRemoveOnCancelPolicy(true);
  }

  @Override
  public long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long wallMs() {
    return System.currentTimeMillis();
  }

  @Override
  public Timer after(long delayMs, Runnable action) {
    ScheduledFuture<?> timer = thread.schedule(guard(action), delayMs, TimeUnit.MILLISECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public void execute(Runnable action) {
    thread.execute(guard(action));
  }

  /** Starts an operation on the loop, and blocks until it calls back. */
  <T> T await(Consumer<Consumer<T>> operation) throws IOException {
    return await(operation, new LinkedBlockingQueue<>());
  }

  /** The same, and meanwhile runs the errands. A user's code must never hold up the loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // Adding to the queue cannot fail.
  <T> T await(Consumer<Consumer<T>> operation, BlockingQueue<Runnable> errands) throws IOException {
    CompletableFuture<T> result = new CompletableFuture<>();
    Consumer<Throwable> failure = result::completeExceptionally;
    waiting.add(failure);
    try {
      if (thread.isShutdown()) {
        throw closed();
      }
      execute(() -> {
        try {
          operation.accept(result::complete);
        } catch (RuntimeException e) {
          // A bad argument is no reason to fail other threads' calls.
          failure.accept(e);
        }
      });
      result.whenComplete((_, _) -> errands.add(() -> {}));
      while (!result.isDone()) {
        errands.take().run();
      }
      for (Runnable errand; (errand = errands.poll()) != null; ) {
        errand.run();
      }
      return result.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof GridException unanswered) {
        throw unanswered;
      }
      throw new IllegalStateException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      waiting.remove(failure);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
    abort(closed());
  }

  /** No bug: a peer that stops may have requests under way, which may or may not take effect. */
  private static GridException closed() {
    return new GridException.NoAnswer("no answer: the client was closed");
  }

  /** An executor swallows what is thrown, which would leave callers waiting for ever. */
  private Runnable guard(Runnable action) {
    return () -> {
      try {
        action.run();
      } catch (RuntimeException | VirtualMachineError e) {
        abort(e);
      }
    };
  }

  private void abort(Throwable cause) {
    waiting.forEach(failure -> failure.accept(cause));
  }
}
