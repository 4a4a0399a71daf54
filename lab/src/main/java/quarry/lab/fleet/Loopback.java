package quarry.lab.fleet;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import quarry.cli.grid.Ports;
import quarry.peer.keys.Address;

/** Keeps a local fleet's ports from other fleets, since a peer may need its own minutes later. */
public final class Loopback implements AutoCloseable {
  private final List<Socket> reserved = new ArrayList<>();

  public Layout layOut(int peers) throws IOException {
    Ports ports = new Ports();
    List<Address> addresses = new ArrayList<>();
    for (int i = 0; i < 2 * peers; i++) {
      reserved.add(new Socket());
      addresses.add(ports.reserve(reserved.getLast()));
    }
    return new Layout(addresses, 0, 1);
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : reserved) {
      socket.close();
    }
  }
}
