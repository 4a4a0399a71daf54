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

  /** The first is being written. */
  private final ArrayDeque<byte[]> frames = new ArrayDeque<>();

  private @Nullable OutputStream pipe;
  private long sentBytes;
  private volatile long readBytes;

  void send(ToWorker message) {
    try {
      send(Frames.of(message));
    } catch (IOException dead) {
      // Whoever reads from the worker reports that.
    }
  }

  private synchronized void send(byte[] frame) throws IOException {
    sentBytes += frame.length;
    long unreadBytes = sentBytes - readBytes;
    if (pipe != null && frames.isEmpty() && unreadBytes > 0 && unreadBytes <= PIPE_BYTES) {
      write(pipe, frame);
    } else {
      frames.add(frame);
      notifyAll();
    }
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
        write(out, awaitFirst());
        synchronized (this) {
          frames.remove();
        }
      }
    } catch (IOException | InterruptedException over) {
      // Whoever reads from the worker reports its death.
    }
  }

  private synchronized byte[] awaitFirst() throws InterruptedException {
    while (frames.isEmpty()) {
      wait();
    }
    return frames.element();
  }

  private static void write(OutputStream out, byte[] frame) throws IOException {
    out.write(frame);
    out.flush();
  }
}
