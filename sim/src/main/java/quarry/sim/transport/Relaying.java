package quarry.sim.transport;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.transport.Announcements;
import quarry.core.transport.Router;
import quarry.model.Hash;
import quarry.sim.transport.Frame.Relayed;
import quarry.sim.world.Machine;
import quarry.wire.Message;

/**
 * Makes, passes on and opens the envelopes of a simulated peer, and charges for their signatures.
 */
final class Relaying extends Router<Link, Frame> {
  private final SimTransport owner;
  private final Machine machine;
  private final Announcements announcements = new Announcements();
  private long envelopes;

  Relaying(SimTransport owner, Routes routes) {
    super(routes, owner.machine.identity().campus());
    this.owner = owner;
    machine = owner.machine;
  }

  @Override
  protected @Nullable Member find(PeerId peer) {
    return owner.members().find(peer);
  }

  @Override
  protected void lost(PeerId peer) {
    owner.lost(peer);
  }

  @Override
  protected int sizeOf(Message message) {
    return direct(message).bytes();
  }

  @Override
  protected Frame direct(Message message) {
    return new Frame.Direct(message);
  }

  @Override
  protected Frame emptyEnvelope(PeerId to) {
    return envelope(to, null);
  }

  @Override
  protected List<Frame> seal(PeerId to, Message message) {
    machine.spend(machine.world().costs().signUs());
    Relayed whole = envelope(to, message);
    return Link.isSmall(whole.bytes())
        ? List.of(whole)
        : List.of(new Relayed(whole.sender(), to, null, whole.name(), whole.bytes()), whole);
  }

  Set<PeerId> slowSenders() {
    return announcements.slowSenders(owner.clock.nowMs());
  }

  /** Opens an envelope for this peer, or passes it on. */
  void receive(Link from, Relayed envelope) {
    if (envelope.to().equals(machine.id())) {
      open(from.peer(), envelope);
    } else if (!owner.dropsEnvelope.getAsBoolean()
        && !passOn(envelope.to(), envelope, envelope.bytes())) {
      from.send(new Frame.Bounced(Link.isSmall(envelope.bytes()) ? envelope : envelope.emptied()));
    }
  }

  private Relayed envelope(PeerId to, @Nullable Message message) {
    return new Relayed(machine.identity(), to, message, new Hash(envelopes++, 0, 0, 0), 0);
  }

  private void open(PeerId relay, Relayed envelope) {
    PeerId sender = envelope.sender().peer();
    Message message = envelope.message();
    if (message == null && envelope.announcedBytes() == 0) {
      return;
    }
    machine.spend(machine.world().costs().verifyUs());
    long nowMs = owner.clock.nowMs();
    if (message == null) {
      announcements.announced(sender, envelope.name(), envelope.announcedBytes(), nowMs);
      return;
    }
    if (!Link.isSmall(envelope.bytes())) {
      announcements.arrived(sender, envelope.name(), envelope.bytes(), nowMs);
    }
    heard(sender, relay);
    owner.deliver(envelope.sender(), message);
  }
}
