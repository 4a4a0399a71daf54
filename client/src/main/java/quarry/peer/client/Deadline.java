package quarry.peer.client;

import java.util.function.Consumer;
import java.util.stream.IntStream;
import quarry.core.client.Gateways;
import quarry.core.kernel.Clock;

/** One time limit for several calls in a row. It is for the client's thread. */
final class Deadline {
  private static final long LOOK_AGAIN_MS = 250;

  private final Clock clock;
  private final Gateways gateways;
  private long atMs;

  Deadline(Clock clock, Gateways gateways, long atMs) {
    this.clock = clock;
    this.gateways = gateways;
    this.atMs = atMs;
  }

  Deadline later(long byMs) {
    return new Deadline(clock, gateways, atMs + byMs);
  }

  /** The call, with {@code late} for its answer once the time is up. */
  <T> Consumer<Consumer<T>> limit(T late, Consumer<Consumer<T>> call) {
    return done -> new Watch<>(late, done).begin(call);
  }

  private final class Watch<T> {
    private final T late;
    private final Consumer<T> done;
    private Clock.Timer timer = () -> {};

    Watch(T late, Consumer<T> done) {
      this.late = late;
      this.done = done;
    }

    void begin(Consumer<Consumer<T>> call) {
      lookLater();
      call.accept(answer -> {
        timer.cancel();
        done.accept(answer);
      });
    }

    private void lookLater() {
      long sinceMs = clock.nowMs();
      timer = clock.after(Math.clamp(atMs - sinceMs, 0, LOOK_AGAIN_MS), () -> look(sinceMs));
    }

    /** The time in which a long reply arrives slowly is the link's, and does not count. */
    private void look(long sinceMs) {
      if (IntStream.range(0, gateways.count()).anyMatch(gateways::sendsSlowly)) {
        atMs = Math.max(atMs + clock.nowMs() - sinceMs, clock.nowMs() + LOOK_AGAIN_MS);
      }
      if (clock.nowMs() >= atMs) {
        done.accept(late);
      } else {
        lookLater();
      }
    }
  }
}
