package quarry.peer.keys;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Limits the wait for a disk. Nothing can break off a call that hangs in the kernel, so the call
 * runs on another thread, and goes on when its caller has given up.
 */
public final class DiskWait {
  /** Enough for a drive that has to spin up, or that is behind with others' writes. */
  public static final Duration PATIENT = Duration.ofSeconds(20);

  /** Leaves a reply half of the 10 s that a submission may take. */
  public static final Duration FOR_A_REPLY = Duration.ofSeconds(5);

  private static final int MAX_OVERDUE = 256;
  private static final AtomicInteger OVERDUE = new AtomicInteger();
  private static final ScopedValue<Boolean> LIMITED = ScopedValue.newInstance();
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("quarry-files").factory());

  /** Reads from the disk. */
  public interface Call<T extends @Nullable Object> {
    T make() throws IOException;
  }

  /** Changes the disk. */
  public interface Change {
    void make() throws IOException;
  }

  /** The disk has not answered in time, and the call may still take effect. */
  public static final class Overdue extends IOException {
    private final transient CompletableFuture<?> call;

    private Overdue(Path file, Duration limit, CompletableFuture<?> call) {
      super("the disk of " + file + " has not answered in " + limit.toSeconds() + " s");
      this.call = call;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The call's failure has no one to go to.
    public void whenOver(Runnable action) {
      call.whenComplete((_, _) -> action.run());
    }
  }

  private DiskWait() {}

  public static void run(Duration limit, Path file, Change change) throws IOException {
    boolean _ =
        get(
            limit,
            file,
            () -> {
              change.make();
              return true;
            });
  }

  /** Inside another such call, only the outer limit holds. */
  public static <T extends @Nullable Object> T get(Duration limit, Path file, Call<T> call)
      throws IOException {
    if (LIMITED.isBound()) {
      return call.make();
    } else if (OVERDUE.get() >= MAX_OVERDUE) {
      throw new IOException("cannot use " + file + ", since the disk hangs");
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            result.complete(ScopedValue.where(LIMITED, true).call(call::make));
          } catch (IOException | RuntimeException | Error e) {
            result.completeExceptionally(e);
          }
        };
    try {
      THREADS.execute(task);
    } catch (OutOfMemoryError noThread) {
      throw new IOException("cannot use " + file + ", since no thread can be started", noThread);
    }
    try {
      return result.get(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      Overdue overdue = new Overdue(file, limit, result);
      OVERDUE.incrementAndGet();
      overdue.whenOver(OVERDUE::decrementAndGet);
      throw overdue;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("stopped while it waited for " + file);
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException bug -> throw bug;
        case Error error -> throw error;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }
}
