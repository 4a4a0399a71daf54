package quarry.peer.net;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.transport.RouteTable;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.wire.Frame;

/** The routes of a real peer, which dials over TLS. */
final class Routes extends RouteTable<Link, Frame> {
  private final Host host;
  private final Links links;
  private final Outbox.Room room;
  private final Function<PeerId, @Nullable Address> addresses;
  private final BiConsumer<PeerId, List<Frame>> undeliverable;

  Routes(
      Host host,
      Links links,
      Outbox.Room room,
      Function<PeerId, @Nullable Address> addresses,
      BiConsumer<PeerId, List<Frame>> undeliverable) {
    super(host.self(), host.loop(), host.monitor());
    this.host = host;
    this.links = links;
    this.room = room;
    this.addresses = addresses;
    this.undeliverable = undeliverable;
  }

  @Override
  protected String addressOf(PeerId peer) {
    return Objects.toString(addresses.apply(peer), "");
  }

  @Override
  protected void connect(PeerId to, String address, Runnable failed) {
    Contact contact;
    try {
      contact = new Contact(Address.parse(address), to);
    } catch (IllegalArgumentException nonsense) {
      host.loop().execute(failed);
      return;
    }
    links.dial(
        contact,
        Frame.Hello.Purpose.PEER,
        _ -> {},
        cause -> {
          host.monitor().count("net_dials_failed", 1);
          if (cause instanceof Refused refused && refused.needsTheUser()) {
            host.monitor().event("net_refusals", address + ": " + refused.getMessage());
          }
          failed.run();
        });
  }

  @Override
  protected Backlog<Frame> newBacklog() {
    return new Waiting(new ArrayList<>(), room.share());
  }

  @Override
  protected void undeliverable(PeerId to, List<Frame> frames) {
    undeliverable.accept(to, frames);
  }

  @Override
  protected Frame ping() {
    return Link.signal(Frame.Signal.PING);
  }

  @Override
  protected Frame pong() {
    return Link.signal(Frame.Signal.PONG);
  }

  private record Waiting(List<Frame> frames, Outbox.Room room) implements Backlog<Frame> {
    @Override
    public boolean offer(Frame frame) {
      return room.take(frame.getSerializedSize()) && frames.add(frame);
    }

    @Override
    public List<Frame> drain() {
      frames.forEach(frame -> room.giveBack(frame.getSerializedSize()));
      return frames;
    }
  }
}
