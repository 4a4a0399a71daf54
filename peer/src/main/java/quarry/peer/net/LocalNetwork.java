package quarry.peer.net;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.List;
import quarry.peer.keys.Address;

/** The network around this machine. The lab puts slow lines and NAT in its place. */
public interface LocalNetwork {
  LocalNetwork REAL = new LocalNetwork() {};

  /** Where a dial goes, in turn; nowhere if it is dropped on the way. It may block. */
  default List<InetSocketAddress> route(Address address) {
    return address.resolveAll();
  }

  /** Gets each new connection, before any byte passes. */
  default void attach(Channel channel) {}

  /** Where its own campus can dial a peer that has found this address for that, or none. */
  default String campusAddress(Address bound, String found) {
    return found;
  }
}
