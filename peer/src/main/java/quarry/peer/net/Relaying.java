package quarry.peer.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.RateLimit;
import quarry.core.members.Member;
import quarry.core.transport.Announcements;
import quarry.core.transport.Router;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.Frame;
import quarry.wire.Frame.Relayed;
import quarry.wire.Message;

/** Signs, passes on and opens the envelopes of a real peer. */
final class Relaying extends Router<Link, Frame> {
  private static final int PEERS_REMEMBERED = 4096;

  private static final Hash OFFER = Hasher.of("offer to relay 1").hash();

  private final Host host;
  private final Routes routes;
  private final Receiver receiver;
  private final Consumer<PeerId> lost;
  private final Consumer<Identity> offered;
  private final Announcements announcements = new Announcements();

  private final Lru<OwnerId, RateLimit> rates = new Lru<>(PEERS_REMEMBERED);

  Relaying(
      Host host,
      Routes routes,
      Receiver receiver,
      Consumer<PeerId> lost,
      Consumer<Identity> offered) {
    super(routes, host.signer().identity().campus());
    this.host = host;
    this.routes = routes;
    this.receiver = receiver;
    this.lost = lost;
    this.offered = offered;
  }

  @Override
  protected @Nullable Member find(PeerId peer) {
    return receiver.find(peer);
  }

  @Override
  protected void lost(PeerId peer) {
    lost.accept(peer);
  }

  @Override
  protected Frame direct(Message message) {
    return Frame.newBuilder().setMessage(message).build();
  }

  @Override
  protected Frame emptyEnvelope(PeerId to) {
    return frame(Relayed.newBuilder().setTo(to.bytes()));
  }

  @Override
  protected List<Frame> seal(PeerId to, Message message) {
    ByteString bytes = message.toByteString();
    Hash hash = hash(bytes);
    Relayed signed =
        Relayed.newBuilder()
            .setTo(to.bytes())
            .setSignature(host.signer().sign(digest(to, hash)))
            .build();
    Frame whole = frame(signed.toBuilder().setMessage(bytes));
    return Packets.isSmall(bytes.size())
        ? List.of(whole)
        : List.of(
            frame(signed.toBuilder().setAnnounced(hash.bytes()).setAnnouncedBytes(bytes.size())),
            whole);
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
        .forEach(way -> routes.send(way, frame(offer)));
  }

  private static Frame frame(Relayed.Builder envelope) {
    return Frame.newBuilder().setRelayed(envelope).build();
  }

  Set<PeerId> slowSenders() {
    return announcements.slowSenders(host.loop().nowMs());
  }

  /** Opens an envelope for this peer, or passes it on. */
  void receive(Link from, Relayed envelope) {
    PeerId to = PeerId.from(envelope.getTo());
    if (to.equals(host.self())) {
      open(from.peer(), envelope);
      return;
    }
    if (!passOn(
        to, Frame.newBuilder().setRelayed(envelope).build(), envelope.getSerializedSize())) {
      boolean small = Packets.isSmall(envelope.getSerializedSize());
      Relayed returned = small ? envelope : envelope.toBuilder().clearMessage().build();
      from.send(Frame.newBuilder().setBounced(returned).build());
    }
  }

  /** An offer is sent by every way at once, so it is not tried again. */
  void retry(PeerId relay, Relayed envelope) {
    if (!envelope.getOffer()) {
      retry(relay, PeerId.from(envelope.getTo()), frame(envelope.toBuilder()));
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
    if (rate.delayMs(nowMs) > 0) {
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
              Message.parser(), bytes, weight -> rate.book(nowMs, Limits.packetsFor(weight)));
      heard(sender.peer(), relay);
      host.monitor().count("net_messages_relayed_here", 1);
      if (!host.trust().admits(sender) || !takes(sender, message)) {
        receiver.receive(sender, message);
      }
    } catch (InvalidProtocolBufferException | Malformed e) {
      host.monitor().event("net_frames_malformed", sender + ": " + e.getMessage());
    }
  }

  private RateLimit rateOf(OwnerId owner) {
    RateLimit rate = rates.get(owner);
    if (rate == null) {
      rate = RateLimit.perSecond(host.limits().packetsPerOwnerPerSecond());
      rates.put(owner, rate);
    }
    return rate;
  }

  static Hash hash(ByteString message) {
    return Hasher.of("relayed message 1").add(message).hash();
  }

  static Hash digest(PeerId to, Hash message) {
    return Hasher.of("relayed 2").add(to.key()).add(message).hash();
  }
}
