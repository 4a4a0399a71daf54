package quarry.peer.volunteer;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Gives a slow sensor's last answer at once, since a pause must never wait for the system. */
final class Polled implements BooleanSupplier {
  private static final long ASK_EVERY_SECONDS = 10;

  private final BooleanSupplier sensor;
  private volatile boolean answer;
  private CompletableFuture<?> asking = CompletableFuture.completedFuture(true);

  Polled(BooleanSupplier sensor) {
    this.sensor = sensor;
  }

  @Override
  public boolean getAsBoolean() {
    if (asking.isDone()) {
      asking =
          CompletableFuture.runAsync(() -> answer = sensor.getAsBoolean())
              .thenRunAsync(
                  () -> {}, CompletableFuture.delayedExecutor(ASK_EVERY_SECONDS, TimeUnit.SECONDS));
    }
    return answer;
  }
}
