package quarry.peer.volunteer;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Gives a slow sensor's last answer at once, since a pause must never wait for the system. */
final class Polled<T> implements Supplier<T> {
  private static final long ASK_EVERY_SECONDS = 10;

  private final Supplier<T> sensor;
  private volatile T answer;
  private CompletableFuture<?> asking = CompletableFuture.completedFuture(true);

  Polled(Supplier<T> sensor, T first) {
    this.sensor = sensor;
    answer = first;
  }

  @Override
  public T get() {
    if (asking.isDone()) {
      asking =
          CompletableFuture.runAsync(() -> answer = sensor.get())
              .thenRunAsync(
                  () -> {}, CompletableFuture.delayedExecutor(ASK_EVERY_SECONDS, TimeUnit.SECONDS));
    }
    return answer;
  }
}
