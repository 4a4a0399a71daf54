package quarry.peer.http;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Cuts off a reader that stalls. An interrupt closes the socket to which its thread is writing. */
final class WatchedOutput extends FilterOutputStream {
  private final Duration limit;
  private final BooleanSupplier isInTheWay;

  WatchedOutput(OutputStream out, Duration limit, BooleanSupplier isInTheWay) {
    super(out);
    this.limit = limit;
    this.isInTheWay = isInTheWay;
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
          if (isInTheWay.getAsBoolean()) {
            writer.interrupt();
          }
        };
    Future<?> alarm =
        ForkJoinPool.commonPool()
            .scheduleWithFixedDelay(cutOff, limit.toSeconds(), 1, TimeUnit.SECONDS);
    try {
      writing.writeTo(out);
    } finally {
      alarm.cancel(false);
    }
  }
}
