package quarry.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;

/** A way to a local port that passes no more replies once so many bytes have gone out. */
final class FailingLink implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ServerSocket server = new ServerSocket(0, 8, LOOPBACK);
  private final AtomicLong bytesLeft;

  FailingLink(int port, long bytes) throws IOException {
    bytesLeft = new AtomicLong(bytes);
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket near = server.accept();
          Socket far = new Socket(LOOPBACK, port);
          Thread.startVirtualThread(() -> pass(near, far, true));
          Thread.startVirtualThread(() -> pass(far, near, false));
        }
      } catch (IOException closed) {
        // The test is over.
      }
    });
  }

  int port() {
    return server.getLocalPort();
  }

  private void pass(Socket from, Socket to, boolean isOut) {
    try (from;
        to) {
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
        if (bytesLeft.addAndGet(isOut ? -length : 0) > 0 || isOut) {
          to.getOutputStream().write(buffer, 0, length);
        }
      }
    } catch (IOException closed) {
      // One side has hung up.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
