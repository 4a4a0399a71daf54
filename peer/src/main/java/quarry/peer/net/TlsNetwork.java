package quarry.peer.net;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Network;
import quarry.core.kernel.Protocols;
import quarry.core.members.Member;
import quarry.core.transport.Sampler;
import quarry.model.Malformed;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.TlsKey;
import quarry.peer.keys.Version;
import quarry.wire.ClientReply;
import quarry.wire.Frame;
import quarry.wire.Frame.Hello;
import quarry.wire.Frame.Refusal.Code;
import quarry.wire.MemberCertificate;
import quarry.wire.Message;

/** Carries messages between keys, directly or through a relay, and clients' calls, on one port. */
public final class TlsNetwork implements Network {
  private static final int MAX_CALLS_PER_CLIENT = 1024;

  private final Host host;
  private final Receiver receiver;
  private final Protocols spoken;
  private final Greeter greeter;
  private final Sockets sockets;
  private final Links links;
  private final Routes routes;
  private final Relaying relaying;
  private final RelaySearch search;
  private final SpareRelays spares;
  private final Clones clones;
  private final Map<Link, Integer> callsUnderWay = new HashMap<>();
  private final DialBack dialBack;

  public TlsNetwork(Host host, TlsKey key, Receiver receiver) throws IOException {
    this(host, key, receiver, Protocols.OF_THIS_RELEASE);
  }

  TlsNetwork(Host host, TlsKey key, Receiver receiver, Protocols spoken) throws IOException {
    this.host = host;
    this.receiver = receiver;
    this.spoken = spoken;
    Outbox.Room room = new Outbox.Room(host.limits().queuedBytes());
    greeter = new Greeter(host.signer().identity(), key, host.trust(), spoken);
    sockets = new Sockets(host, key, greeter, room);
    links = new Links(host, sockets, greeter, new Dispatch());
    routes = new Routes(host, links, room, this::addressOf, this::undeliverable);
    spares = new SpareRelays(host.self(), routes);
    relaying = new Relaying(host, routes, receiver, this::lost, spares::offered);
    search = new RelaySearch(host, routes, relaying, receiver);
    clones = new Clones(host, greeter.instance());
    dialBack = new DialBack(host, links);
  }

  /** Call it before {@link #bind}. */
  public void placeIn(LocalNetwork network) {
    sockets.placeIn(network);
  }

  /** Takes the port, and says which it got. Not for the loop's thread. */
  public Address bind(Address address) throws IOException {
    return sockets.bind(address, links.acceptor());
  }

  /** Begins to accept connections. */
  public void start() {
    sockets.startAccepting();
    host.loop().every(host.limits().tickMs(), links::tick);
  }

  /** After a second {@link #bind}: accepts there, and makes every link anew. */
  public void moved() {
    sockets.startAccepting();
    routes.inUse().forEach(this::replace);
  }

  /** Drops a link from an address that this machine has left. Its peer is not to blame. */
  void replace(Link link) {
    routes.remove(link);
    link.wire().close(new IOException("this machine has moved"));
    // The other side's link is dead too, and a new one is the quickest way to say so.
    if (routes.looksDiallable(link.peer())) {
      routes.send(link.peer(), Link.signal(Frame.Signal.PING));
    }
  }

  @Override
  public void send(PeerId to, Message message) {
    host.monitor().count("net_messages_sent", 1);
    if (to.equals(host.self())) {
      host.loop().execute(() -> receiver.receive(host.signer().identity(), message));
      return;
    }
    relaying.send(to, message);
  }

  /** Call it every tick: see {@link quarry.core.transport.Router#tick}. */
  public void balance(
      long bytesPerDay,
      String address,
      String campusAddress,
      Sampler anyone,
      RandomGenerator random) {
    relaying.tick(trafficCap().use(bytesPerDay), address, campusAddress, anyone, random);
  }

  @Override
  public String release() {
    return Version.CURRENT + "-" + Version.PLATFORM;
  }

  @Override
  public int newestProtocol() {
    return spoken.newest();
  }

  /** That of the link to the peer, or 0 if there is none. */
  int protocolWith(PeerId peer) {
    Link link = routes.linkTo(peer);
    return link == null ? 0 : greeter.protocolWith(link.hello());
  }

  @Override
  public boolean suggestRelay(PeerId to, PeerId relay) {
    return relaying.suggestRelay(to, relay);
  }

  @Override
  public Set<PeerId> slowSenders() {
    Stream<PeerId> direct = routes.inUse().stream().filter(Link::sendsSlowly).map(Link::peer);
    return Stream.concat(direct, relaying.slowSenders().stream()).collect(Collectors.toSet());
  }

  @Override
  public boolean isMidTransfer(PeerId peer) {
    Link link = routes.linkTo(peer);
    return link != null && link.isSlow();
  }

  @Override
  public boolean isCrowded(PeerId peer) {
    Link link = routes.linkTo(peer);
    return (link == null ? relaying.hasCrowdedRelay(peer) : link.isCrowded()) || links.isCrowded();
  }

  /** Opens a link to whoever answers there. Calls one of the two back, later. */
  public void meet(Contact contact, Consumer<Member> met, Consumer<IOException> failed) {
    Member.Presence presence = new Member.Presence(contact.address().toString(), List.of(), false);
    links.dial(contact, Hello.Purpose.PEER, who -> met.accept(new Member(who, presence)), failed);
  }

  /** Where another process with this machine's key has been seen, if one has. */
  public @Nullable String clonedAt() {
    return clones.ownCloneAt();
  }

  public TrafficCap trafficCap() {
    return sockets.cap();
  }

  Routes routes() {
    return routes;
  }

  Links links() {
    return links;
  }

  RelaySearch search() {
    return search;
  }

  SpareRelays spares() {
    return spares;
  }

  DialBack dialBack() {
    return dialBack;
  }

  @Nullable Address addressOf(PeerId peer) {
    Member member = receiver.find(peer);
    if (member == null || member.presence().address().isEmpty()) {
      return null;
    }
    try {
      return Address.parse(member.presence().address());
    } catch (IllegalArgumentException nonsense) {
      return null;
    }
  }

  private void undeliverable(PeerId peer, List<Frame> frames) {
    boolean lost = frames.isEmpty();
    for (Frame frame : frames) {
      if (frame.hasRelayed()) {
        relaying.retry(peer, frame.getRelayed());
      }
      lost |=
          frame.hasMessage()
              ? !relaying.sendThroughRelay(peer, frame.getMessage())
              : !isTentative(frame);
    }
    if (lost) {
      lost(peer);
    }
  }

  /** Such frames are expected to fail, and one search for a relay must not set off another. */
  private static boolean isTentative(Frame frame) {
    return frame.hasSought()
        || frame.getRelayed().getOffer()
        || frame.getSignal() == Frame.Signal.PONG;
  }

  private void lost(PeerId peer) {
    search.missed(peer);
    receiver.unreachable(peer);
  }

  private void serve(Link client, Frame.Call call) {
    if (callsUnderWay.merge(client, 1, Integer::sum) > MAX_CALLS_PER_CLIENT) {
      client.wire().refuse(new Refused(Code.BUSY, "Too many requests are under way at once."));
      return;
    }
    long id = call.getId();
    receiver.serve(client.other(), call.getRequest(), reply -> answer(client, id, reply));
  }

  private void answer(Link client, long id, ClientReply reply) {
    if (callsUnderWay.computeIfPresent(client, (_, calls) -> calls - 1) != null) {
      Frame.Answer.Builder answer = Frame.Answer.newBuilder().setId(id).setReply(reply);
      client.send(Frame.newBuilder().setAnswer(answer).build());
    }
  }

  private final class Dispatch implements Link.Listener {
    @Override
    public void opened(Link link) {
      if (link.isClient()) {
        return;
      }
      clones.check(link, routes.linkTo(link.peer()));
      if (link.peer().equals(host.self())) {
        link.retire();
      } else {
        relaying.opened(link);
      }
    }

    @Override
    public void received(Link link, Frame frame) {
      if (!links.stillAdmitted(link)) {
        return;
      }
      try {
        if (frame.hasCharter()) {
          receiver.offer(frame.getCharter());
        } else if (!link.isClient()) {
          fromPeer(link, frame);
        } else if (frame.hasCall()) {
          serve(link, frame.getCall());
        } else {
          host.monitor().count("net_frames_unknown", 1);
        }
      } catch (Malformed e) {
        host.monitor().event("net_frames_malformed", link.other() + ": " + e.getMessage());
      }
    }

    private void fromPeer(Link link, Frame frame) {
      switch (frame.getKindCase()) {
        case MESSAGE -> {
          host.monitor().count("net_messages_received", 1);
          if (!relaying.takes(link.other(), frame.getMessage())) {
            receiver.receive(link.other(), frame.getMessage());
          }
        }
        case RELAYED -> relaying.receive(link, frame.getRelayed());
        case BOUNCED -> relaying.retry(link.peer(), frame.getBounced());
        case SOUGHT -> search.help(link, PeerId.from(frame.getSought()));
        case DIAL_BACK -> dialBack.serve(link, frame.getDialBack());
        case DIALLED_BACK -> dialBack.answered(link, frame.getDialledBack());
        case CLONED_AT -> clones.told(link, frame.getClonedAt());
        // A newer release may add kinds that an older one can do without.
        default -> host.monitor().count("net_frames_unknown", 1);
      }
    }

    @Override
    public void findRenewal(Identity member, Consumer<MemberCertificate> done) {
      receiver.findRenewal(member, done);
    }

    @Override
    public void retired(Link link) {
      routes.remove(link);
    }

    @Override
    public void closed(Link link, IOException cause) {
      links.forget(link);
      callsUnderWay.remove(link);
      if (cause instanceof Refused refused && refused.needsTheUser()) {
        host.monitor().event("net_refusals", link.other() + ": " + refused.getMessage());
      }
      if (routes.remove(link)) {
        host.monitor().count("net_links_broken", 1);
        // A peer that has only moved is back at its relays, and must keep its loans.
        if (!relaying.probe(link.peer())) {
          receiver.unreachable(link.peer());
        }
      }
    }
  }
}
