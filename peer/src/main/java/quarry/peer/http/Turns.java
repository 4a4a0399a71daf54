package quarry.peer.http;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Lets one reply be made and sent at a time. A reader that stalls while others wait is cut off. */
final class Turns {
  private static final long QUEUE_LIMIT_S = 60;
  private static final Duration STALL_LIMIT = Duration.ofSeconds(10);

  private final Semaphore turn = new Semaphore(1, true);

  interface Maker {
    Reply make() throws IOException;
  }

  Reply take(Maker maker) throws IOException, InterruptedException {
    if (!turn.tryAcquire(QUEUE_LIMIT_S, TimeUnit.SECONDS)) {
      throw Problem.busy("this peer is sending other large results", 1);
    }
    Reply reply;
    try {
      reply = maker.make();
    } catch (IOException | RuntimeException | Error e) {
      turn.release();
      throw e;
    }
    AtomicBoolean held = new AtomicBoolean(true);
    Runnable release =
        () -> {
          if (held.getAndSet(false)) {
            reply.sent().run();
            turn.release();
          }
        };
    Reply.Body body =
        out -> {
          reply.body().writeTo(new WatchedOutput(out, STALL_LIMIT, turn::hasQueuedThreads));
          // The server's own last writes can stall too.
          release.run();
        };
    return new Reply(reply.status(), reply.type(), reply.headers(), reply.length(), body, release);
  }
}
