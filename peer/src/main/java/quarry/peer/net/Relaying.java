package quarry.peer.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.transport.Announcements;
import quarry.core.transport.LinkRules;
import quarry.core.transport.RateLimit;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.Frame;
import quarry.wire.Frame.Relayed;
import quarry.wire.Message;

/**
 * Messages for peers that cannot be dialled. Each is signed by its sender for its addressee, and
 * passes through one relay, to which the addressee keeps a link.
 */
final class Relaying {
  private static final int PEERS_REMEMBERED = 4096;

  private static final Hash OFFER = Hasher.of("offer to relay 1").hash();

  /** How a relay looks from here, the least promising first. */
  private enum Prospect {
    NONE,
    SUSPECT,
    FAILED_BEFORE,
    SPARE_TO_DIAL,
    SPARE_LINKED,
    TO_DIAL,
    LINKED
  }

  private record Path(PeerId relay, PeerId to) {}

  private final Host host;
  private final Routes routes;
  private final Receiver receiver;
  private final Consumer<PeerId> lost;
  private final Consumer<Identity> offered;
  private final Announcements announcements = new Announcements();

  /** The relay through which each peer last wrote, which serves before gossip names any. */
  private final Lru<PeerId, PeerId> heardThrough = new Lru<>(PEERS_REMEMBERED);

  private final Lru<Path, Long> failedAtMs = new Lru<>(PEERS_REMEMBERED);
  private final Lru<OwnerId, RateLimit> rates = new Lru<>(PEERS_REMEMBERED);

  Relaying(
      Host host,
      Routes routes,
      Receiver receiver,
      Consumer<PeerId> lost,
      Consumer<Identity> offered) {
    this.host = host;
    this.routes = routes;
    this.receiver = receiver;
    this.lost = lost;
    this.offered = offered;
  }

  /** False if the peer has no relay that is worth trying. */
  boolean send(PeerId to, Message message) {
    PeerId relay = bestRelay(to);
    if (relay == null) {
      return false;
    }
    ByteString bytes = message.toByteString();
    Hash hash = hash(bytes);
    Relayed signed =
        Relayed.newBuilder()
            .setTo(to.bytes())
            .setSignature(host.signer().sign(digest(to, hash)))
            .build();
    if (!Packets.isSmall(bytes.size())) {
      post(relay, signed.toBuilder().setAnnounced(hash.bytes()).setAnnouncedBytes(bytes.size()));
    }
    post(relay, signed.toBuilder().setMessage(bytes));
    return true;
  }

  /** Offers to be the peer's relay, once by every way that may lead there. */
  void offer(PeerId to) {
    Relayed.Builder offer =
        Relayed.newBuilder()
            .setTo(to.bytes())
            .setOffer(true)
            .setSignature(host.signer().sign(digest(to, OFFER)));
    Stream<PeerId> ways =
        routes.linkTo(to) == null
            ? Stream.concat(Stream.of(to), announcedBy(to).stream())
            : Stream.of(to);
    ways.filter(way -> !way.equals(host.self()) && routes.mayReach(way))
        .forEach(way -> post(way, offer));
  }

  /** Whether the peer has said how to reach it, and none of that works from here. */
  boolean isWalledOff(PeerId peer) {
    Member member = receiver.find(peer);
    List<PeerId> relays = announcedBy(peer);
    return member != null
        && !(member.presence().address().isEmpty() && relays.isEmpty())
        && !routes.mayReach(peer)
        && relays.stream().noneMatch(relay -> relay.equals(host.self()) || routes.mayReach(relay));
  }

  /**
   * The drawn relays of a peer with spares have failed someone, so they are not dialled in turn.
   */
  void prepare(PeerId to) {
    List<PeerId> relays = announcedBy(to);
    if (relays.size() > LinkRules.DRAWN_RELAYS) {
      relays.stream()
          .limit(LinkRules.DRAWN_RELAYS)
          .filter(relay -> !relay.equals(host.self()))
          .forEach(routes::dialAhead);
    }
  }

  private void post(PeerId relay, Relayed.Builder envelope) {
    routes.send(relay, Frame.newBuilder().setRelayed(envelope).build());
  }

  Set<PeerId> slowSenders() {
    return announcements.slowSenders(host.loop().nowMs());
  }

  boolean hasCrowdedRelay(PeerId peer) {
    return relaysOf(peer).stream()
        .map(routes::linkTo)
        .anyMatch(link -> link != null && link.isCrowded());
  }

  /** Sends an empty envelope, which comes back if the peer is gone. False if it has no relay. */
  boolean probe(PeerId to) {
    PeerId relay = bestRelay(to);
    if (relay != null) {
      post(relay, Relayed.newBuilder().setTo(to.bytes()));
    }
    return relay != null;
  }

  /** Opens an envelope for this peer, or passes it on. */
  void receive(Link from, Relayed envelope) {
    PeerId to = PeerId.from(envelope.getTo());
    if (to.equals(host.self())) {
      open(from.peer(), envelope);
      return;
    }
    Link onward = routes.linkTo(to);
    if (onward == null || onward.isSuspect()) {
      boolean small = Packets.isSmall(envelope.getSerializedSize());
      Relayed returned = small ? envelope : envelope.toBuilder().clearMessage().build();
      from.send(Frame.newBuilder().setBounced(returned).build());
    } else {
      host.monitor().count("net_messages_passed_on", 1);
      onward.send(Frame.newBuilder().setRelayed(envelope).build());
    }
  }

  /** The relay could not be reached or could not deliver, so try the next. */
  void retry(PeerId relay, Relayed envelope) {
    PeerId to = PeerId.from(envelope.getTo());
    if (envelope.getOffer() || !relaysOf(to).contains(relay)) {
      return;
    }
    failedAtMs.put(new Path(relay, to), host.loop().nowMs());
    Link direct = routes.linkTo(to);
    PeerId next = direct == null ? bestRelay(to) : to;
    if (next == null) {
      lost.accept(to);
    } else {
      routes.send(next, Frame.newBuilder().setRelayed(envelope).build());
    }
  }

  private void open(PeerId relay, Relayed envelope) {
    ByteString bytes = envelope.getMessage();
    if (bytes.isEmpty() && envelope.getAnnounced().isEmpty() && !envelope.getOffer()) {
      return;
    }
    Hash hash;
    Identity sender;
    try {
      hash =
          envelope.getOffer()
              ? OFFER
              : bytes.isEmpty() ? Hash.from(envelope.getAnnounced()) : hash(bytes);
      sender = host.trust().signatures().signer(digest(host.self(), hash), envelope.getSignature());
    } catch (Malformed e) {
      // Nobody is named: it may be the relay's work, or that of whoever gave it to the relay.
      host.monitor().count("net_frames_malformed", 1);
      return;
    }
    RateLimit rate = rateOf(sender.owner());
    long nowMs = host.loop().nowMs();
    // The link cannot be read more slowly, since it carries other members' messages too.
    if (rate.delayMs(nowMs, 0) > 0) {
      host.monitor().count("net_frames_dropped", 1);
      return;
    }
    if (envelope.getOffer()) {
      offered.accept(sender);
      return;
    }
    if (bytes.isEmpty()) {
      announcements.announced(sender.peer(), hash, envelope.getAnnouncedBytes(), nowMs);
      return;
    }
    if (!Packets.isSmall(bytes.size())) {
      announcements.arrived(sender.peer(), hash, bytes.size(), nowMs);
    }
    try {
      Message message =
          Incoming.parse(
              Message.parser(), bytes, weight -> rate.delayMs(nowMs, Limits.packetsFor(weight)));
      heardThrough.put(sender.peer(), relay);
      host.monitor().count("net_messages_relayed_here", 1);
      receiver.receive(sender, message);
    } catch (InvalidProtocolBufferException | Malformed e) {
      host.monitor().event("net_frames_malformed", sender + ": " + e.getMessage());
    }
  }

  private RateLimit rateOf(OwnerId owner) {
    RateLimit rate = rates.get(owner);
    if (rate == null) {
      rate = new RateLimit(host.limits().packetsPerOwnerPerSecond());
      rates.put(owner, rate);
    }
    return rate;
  }

  private @Nullable PeerId bestRelay(PeerId to) {
    PeerId best = null;
    Prospect bestProspect = Prospect.NONE;
    for (PeerId relay : relaysOf(to)) {
      Long failedMs = failedAtMs.get(new Path(relay, to));
      if (failedMs != null && host.loop().nowMs() - failedMs < LinkRules.BOUNCE_REMEMBERED_MS) {
        continue;
      }
      Prospect prospect =
          prospectOf(relay, announcedBy(to).indexOf(relay) >= LinkRules.DRAWN_RELAYS);
      if (prospect.compareTo(bestProspect) > 0) {
        best = relay;
        bestProspect = prospect;
      }
    }
    return best;
  }

  /** A spare chose itself and may be a liar, so it serves only where the drawn relays fail. */
  private Prospect prospectOf(PeerId relay, boolean isSpare) {
    Link link = routes.linkTo(relay);
    if (link != null) {
      return link.isSuspect()
          ? Prospect.SUSPECT
          : isSpare ? Prospect.SPARE_LINKED : Prospect.LINKED;
    }
    if (!routes.looksDiallable(relay)) {
      return Prospect.NONE;
    }
    if (routes.hasFailed(relay)) {
      return Prospect.FAILED_BEFORE;
    }
    return isSpare ? Prospect.SPARE_TO_DIAL : Prospect.TO_DIAL;
  }

  private List<PeerId> announcedBy(PeerId peer) {
    Member member = receiver.find(peer);
    return member == null ? List.of() : member.presence().relays();
  }

  private List<PeerId> relaysOf(PeerId peer) {
    List<PeerId> relays = new ArrayList<>(announcedBy(peer));
    PeerId last = heardThrough.get(peer);
    if (last != null) {
      relays.add(last);
    }
    relays.removeIf(relay -> relay.equals(host.self()) || relay.equals(peer));
    return relays;
  }

  static Hash hash(ByteString message) {
    return Hasher.of("relayed message 1").add(message).hash();
  }

  static Hash digest(PeerId to, Hash message) {
    return Hasher.of("relayed 2").add(to.key()).add(message).hash();
  }
}
