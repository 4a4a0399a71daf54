package quarry.sim.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.transport.Announcements;
import quarry.core.transport.LinkRules;
import quarry.model.Hash;
import quarry.sim.transport.Frame.Relayed;
import quarry.sim.world.Machine;
import quarry.wire.Message;

/** Messages for peers that cannot be dialled. Each is signed, and passes through one relay. */
final class Relaying {
  private static final int PEERS_REMEMBERED = 4096;

  /** How a relay looks from here, the least promising first. */
  private enum Prospect {
    NONE,
    SUSPECT,
    FAILED_BEFORE,
    TO_DIAL,
    LINKED
  }

  private record Path(PeerId relay, PeerId to) {}

  private final SimTransport owner;
  private final Machine machine;
  private final Routes routes;
  private final Announcements announcements = new Announcements();
  private final Lru<PeerId, PeerId> heardThrough = new Lru<>(PEERS_REMEMBERED);
  private final Lru<Path, Long> failedAtMs = new Lru<>(PEERS_REMEMBERED);
  private long envelopes;

  Relaying(SimTransport owner, Routes routes) {
    this.owner = owner;
    this.routes = routes;
    machine = owner.machine;
  }

  /** False if the peer has no relay that is worth trying. */
  boolean send(PeerId to, Message message) {
    PeerId relay = bestRelay(to);
    if (relay == null) {
      return false;
    }
    machine.spend(machine.world().costs().signUs());
    Relayed envelope = envelope(to, message);
    if (!Link.isSmall(envelope.bytes())) {
      routes.send(
          relay, new Relayed(envelope.sender(), to, null, envelope.name(), envelope.bytes()));
    }
    routes.send(relay, envelope);
    return true;
  }

  /** Sends an empty envelope, which comes back if the peer is gone. False if it has no relay. */
  boolean probe(PeerId to) {
    PeerId relay = bestRelay(to);
    if (relay != null) {
      routes.send(relay, envelope(to, null));
    }
    return relay != null;
  }

  Set<PeerId> slowSenders() {
    return announcements.slowSenders(owner.clock.nowMs());
  }

  boolean hasCrowdedRelay(PeerId peer) {
    return relaysOf(peer).stream()
        .map(routes::linkTo)
        .anyMatch(link -> link != null && link.isCrowded());
  }

  /** Opens an envelope for this peer, or passes it on. */
  void receive(Link from, Relayed envelope) {
    if (envelope.to().equals(machine.id())) {
      open(from.peer(), envelope);
      return;
    }
    Link onward = routes.linkTo(envelope.to());
    if (onward == null || onward.isSuspect()) {
      from.send(new Frame.Bounced(Link.isSmall(envelope.bytes()) ? envelope : envelope.emptied()));
    } else {
      onward.send(envelope);
    }
  }

  /** The relay could not be reached or could not deliver, so try the next. */
  void retry(PeerId relay, Relayed envelope) {
    PeerId to = envelope.to();
    if (!relaysOf(to).contains(relay)) {
      return;
    }
    failedAtMs.put(new Path(relay, to), owner.clock.nowMs());
    PeerId next = routes.linkTo(to) == null ? bestRelay(to) : to;
    if (next == null) {
      owner.lost(to);
    } else {
      routes.send(next, envelope);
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
    heardThrough.put(sender, relay);
    owner.deliver(envelope.sender(), message);
  }

  private @Nullable PeerId bestRelay(PeerId to) {
    PeerId best = null;
    Prospect bestProspect = Prospect.NONE;
    for (PeerId relay : relaysOf(to)) {
      Long failedMs = failedAtMs.get(new Path(relay, to));
      boolean bounced =
          failedMs != null && owner.clock.nowMs() - failedMs < LinkRules.BOUNCE_REMEMBERED_MS;
      Prospect prospect = bounced ? Prospect.NONE : prospectOf(relay);
      if (prospect.compareTo(bestProspect) > 0) {
        best = relay;
        bestProspect = prospect;
      }
    }
    return best;
  }

  private Prospect prospectOf(PeerId relay) {
    Link link = routes.linkTo(relay);
    if (link != null) {
      return link.isSuspect() ? Prospect.SUSPECT : Prospect.LINKED;
    } else if (!routes.looksDiallable(relay)) {
      return Prospect.NONE;
    }
    return routes.hasFailed(relay) ? Prospect.FAILED_BEFORE : Prospect.TO_DIAL;
  }

  private List<PeerId> relaysOf(PeerId peer) {
    Member member = owner.members().find(peer);
    List<PeerId> relays = new ArrayList<>(member == null ? List.of() : member.presence().relays());
    PeerId last = heardThrough.get(peer);
    if (last != null) {
      relays.add(last);
    }
    relays.removeIf(relay -> relay.equals(machine.id()) || relay.equals(peer));
    return relays;
  }
}
