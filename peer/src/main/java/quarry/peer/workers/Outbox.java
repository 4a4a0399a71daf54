package quarry.peer.workers;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import quarry.runtime.worker.Frames;
import quarry.wire.ToWorker;

/**
 * Writes to a worker without ever blocking the sender. While the pipe is sure to have room the
 * sender writes itself, since waking a thread for it would take longer than a small step does.
 */
final class Outbox {
  /** The smallest pipe of any system that a peer runs on. */
  private static final int PIPE_BYTES = 4096;

  /** Something to write. */
  interface Writing {
    void to(OutputStream out) throws IOException;
  }

  /** The first is under way. */
  private final ArrayDeque<Writing> queue = new ArrayDeque<>();

  private @Nullable OutputStream pipe;
  private long sentBytes;
  private volatile long readBytes;

  synchronized void send(ToWorker message) {
    if (message.getSerializedSize() > Frames.BLOCK_BYTES) {
      // Many orders may share one large input, and each would wait here as a copy of it.
      sentBytes += Integer.BYTES + message.getSerializedSize();
      queue.add(out -> Frames.write(message, out));
      notifyAll();
      return;
    }
    try {
      byte[] frame = Frames.of(message);
      sentBytes += frame.length;
      long unreadBytes = sentBytes - readBytes;
      if (pipe != null && queue.isEmpty() && unreadBytes > 0 && unreadBytes <= PIPE_BYTES) {
        pipe.write(frame);
        pipe.flush();
      } else {
        queue.add(out -> out.write(frame));
        notifyAll();
      }
    } catch (IOException dead) {
      // Whoever reads from the worker reports that.
    }
  }

  /** Sends the message, and right after it so many more bytes. */
  synchronized void send(ToWorker message, int size, Writing following) {
    send(message);
    sentBytes += size;
    queue.add(following);
    notifyAll();
  }

  /** Has the writing thread do what may block. */
  synchronized void later(Runnable task) {
    queue.add(_ -> task.run());
    notifyAll();
  }

  void workerHasRead(long bytes) {
    readBytes = bytes;
  }

  /** Writes what the senders could not, until the worker dies or this thread is interrupted. */
  void drainTo(OutputStream out) {
    try (out) {
      synchronized (this) {
        pipe = out;
      }
      while (true) {
        awaitFirst().to(out);
        out.flush();
        synchronized (this) {
          queue.remove();
        }
      }
    } catch (IOException | InterruptedException over) {
      // Whoever reads from the worker reports its death.
    }
  }

  private synchronized Writing awaitFirst() throws InterruptedException {
    while (queue.isEmpty()) {
      wait();
    }
    return queue.element();
  }
}
