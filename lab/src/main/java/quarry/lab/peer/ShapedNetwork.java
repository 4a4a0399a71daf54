package quarry.lab.peer;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import quarry.lab.fleet.Layout;
import quarry.peer.keys.Address;
import quarry.peer.net.LocalNetwork;
import quarry.sim.scenarios.fleet.Seat;
import quarry.sim.world.Geography;
import quarry.sim.world.Line;
import tools.jackson.databind.json.JsonMapper;

/**
 * Gives a real peer the line, the distances and the NAT of its {@link Seat}, with no privileges.
 * Only a dialler knows both ends of a connection, so it imposes the NAT, and the delay both ways.
 */
public final class ShapedNetwork implements LocalNetwork {
  /** Stands before a host's name in the address that only its own campus can dial. */
  private static final String INSIDE = "inside.";

  private record Listener(Address address, Seat seat) {}

  private final Map<InetSocketAddress, Seat> seats = new HashMap<>();
  private final Seat own;
  private final Line line;
  private final AtomicLong carriedBytes = new AtomicLong();

  ShapedNetwork(Path map, Address listen) {
    for (Listener listener : JsonMapper.shared().readValue(map, Listener[].class)) {
      seats.put(listener.address().resolve(), listener.seat());
    }
    own = Objects.requireNonNull(seats.get(listen.resolve()));
    line = new Line(own.mbitPerS(), own.behindNat());
  }

  /** Writes which seat listens at each address. */
  public static void writeMap(Path map, Layout layout, List<Seat> seats) {
    List<Address> addresses = layout.addresses();
    JsonMapper.shared()
        .writeValue(
            map,
            IntStream.range(0, addresses.size())
                .mapToObj(i -> new Listener(addresses.get(i), seats.get(i / 2)))
                .toList());
  }

  Seat seat() {
    return own;
  }

  /** In and out since the last call, TLS included. */
  long takeCarriedBytes() {
    return carriedBytes.getAndSet(0);
  }

  @Override
  public List<InetSocketAddress> route(Address address) {
    boolean isInside = address.host().startsWith(INSIDE);
    String host = address.host().substring(isInside ? INSIDE.length() : 0);
    InetSocketAddress socket = new Address(host, address.port()).resolve();
    Seat other = seats.get(socket);
    return other != null && (isInside ? other.campus() == own.campus() : !other.behindNat())
        ? List.of(socket)
        : List.of();
  }

  @Override
  public void attach(Channel channel) {
    Seat dialled =
        channel.parent() == null ? seats.get((InetSocketAddress) channel.remoteAddress()) : null;
    long delayUs = dialled == null ? 0 : Geography.campusDelayUs(own.campus(), dialled.campus());
    channel.pipeline().addFirst(new ShapedConnection(line, delayUs, carriedBytes::addAndGet));
  }

  @Override
  public String campusAddress(Address bound, String found) {
    return INSIDE + bound;
  }
}
