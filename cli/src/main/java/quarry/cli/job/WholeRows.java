package quarry.cli.job;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Passes bytes on only between rows, since a row that is cut in its value shows another value. */
final class WholeRows extends ByteArrayOutputStream {
  private static final int BATCH_BYTES = 64 << 10;

  /** A pipe that nobody reads must not keep the process. */
  private static final int LAST_WRITE_SECONDS = 5;

  private final OutputStream out;
  private final Semaphore turn = new Semaphore(1, true);

  WholeRows(OutputStream out) {
    this.out = out;
  }

  void endRow() throws IOException {
    if (size() >= BATCH_BYTES) {
      passOn();
    }
  }

  void passOn() throws IOException {
    turn.acquireUninterruptibly();
    try {
      writeTo(out);
    } finally {
      reset();
      turn.release();
    }
  }

  /** For a process that is ending. It lets a write finish, and no other begin. */
  void freeze() {
    try {
      boolean _ = turn.tryAcquire(LAST_WRITE_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
