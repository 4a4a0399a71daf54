package quarry.peer.http;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Lets one reply be made and sent at a time. A reader that stalls while others wait is cut off. */
final class Turns {
  private static final long QUEUE_LIMIT_S = 60;
  private static final long STALL_LIMIT_S = 10;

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
          reply.body().writeTo(new Watched(out));
          // The server's own last writes can stall too.
          release.run();
        };
    return new Reply(reply.status(), reply.type(), reply.headers(), reply.length(), body, release);
  }

  /** An interrupt closes the socket to which its thread is writing. */
  private final class Watched extends FilterOutputStream {
    Watched(OutputStream out) {
      super(out);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      watch(it -> it.write(bytes, from, length));
    }

    @Override
    public void write(int oneByte) throws IOException {
      watch(it -> it.write(oneByte));
    }

    @Override
    public void flush() throws IOException {
      watch(OutputStream::flush);
    }

    private void watch(Reply.Body writing) throws IOException {
      Thread writer = Thread.currentThread();
      Runnable cutOff =
          () -> {
            if (turn.hasQueuedThreads()) {
              writer.interrupt();
            }
          };
      Future<?> alarm =
          ForkJoinPool.commonPool()
              .scheduleWithFixedDelay(cutOff, STALL_LIMIT_S, 1, TimeUnit.SECONDS);
      try {
        writing.writeTo(out);
      } finally {
        alarm.cancel(false);
      }
    }
  }
}
