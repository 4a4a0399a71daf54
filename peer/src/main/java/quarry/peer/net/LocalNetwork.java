package quarry.peer.net;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import quarry.peer.keys.Address;

/** The network around this machine. The lab puts slow lines and NAT in its place. */
public interface LocalNetwork {
  LocalNetwork REAL = new LocalNetwork() {};

  /** Where a dial goes, or null if it is dropped on the way. It may block. */
  default @Nullable InetSocketAddress route(Address address) {
    return address.resolve();
  }

  /** Gets each new connection, before any byte passes. */
  default void attach(Channel channel) {}

  /** Where its own campus can dial a peer that has found this address for that, or none. */
  default String campusAddress(Address bound, String found) {
    return found;
  }
}
