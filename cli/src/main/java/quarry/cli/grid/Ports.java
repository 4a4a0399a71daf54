package quarry.cli.grid;

import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ThreadLocalRandom;
import quarry.peer.keys.Address;

/**
 * Hands out free loopback ports. They lie below the range that systems use for outgoing
 * connections, so that a stopped peer's port is still free when it starts again.
 */
public final class Ports {
  private static final int FIRST = 12_000;
  private static final int COUNT = 20_000;

  private int cursor = ThreadLocalRandom.current().nextInt(COUNT);

  public Address next() throws IOException {
    try (Socket socket = new Socket()) {
      return reserve(socket);
    }
  }

  /**
   * Binds the socket to a port, which this class then gives to nobody else until the socket closes.
   * On Linux a peer can listen there meanwhile.
   */
  public synchronized Address reserve(Socket socket) throws IOException {
    socket.setReuseAddress(false);
    for (int tried = 0; tried < COUNT; tried++) {
      Address address = new Address("127.0.0.1", FIRST + cursor++ % COUNT);
      try {
        socket.bind(address.resolve());
        socket.setReuseAddress(true);
        return address;
      } catch (BindException taken) {
        // The next one may be free.
      }
    }
    throw new IOException("no loopback port is free");
  }

  static boolean isFree(Address address) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(address.resolve());
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
