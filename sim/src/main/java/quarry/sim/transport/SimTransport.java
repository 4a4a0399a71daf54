package quarry.sim.transport;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.Peer;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Network;
import quarry.core.members.Members;
import quarry.core.transport.OwnRelays;
import quarry.core.transport.TrafficUse;
import quarry.model.Malformed;
import quarry.sim.world.Machine;
import quarry.wire.Message;

/**
 * One process's links, routes and relays, over its machine's line. It stands for {@code
 * quarry.peer.net.TlsNetwork}. Both take their rules for routes and relays from {@code
 * quarry.core.transport}.
 */
public final class SimTransport implements Network {
  /** A machine's counter of the links that it gave up because it was near the cap on them. */
  public static final String LINKS_EVICTED = "sim_links_evicted";

  final Machine machine;
  final Clock clock;
  final Links links;
  final Routes routes;
  final Relaying relaying;

  private final Function<Machine, SimTransport> transports;
  private final OwnRelays ownRelays;

  /** Says, for each envelope that it should pass on, whether it drops that. */
  BooleanSupplier dropsEnvelope = () -> false;

  private @Nullable Peer peer;
  private String address;

  /**
   * @param relays those that the grid has heard of already
   * @param transports gives the one that a running machine has
   */
  public SimTransport(
      Machine machine,
      Clock clock,
      List<PeerId> relays,
      Function<Machine, SimTransport> transports) {
    this.machine = machine;
    this.clock = clock;
    this.transports = transports;
    address = machine.address();
    links = new Links(this);
    routes = new Routes(this);
    relaying = new Relaying(this, routes);
    ownRelays = new OwnRelays(routes, routes::looksDiallable, relays);
  }

  /** Call it before the peer starts. */
  public void serve(Peer peer) {
    this.peer = peer;
  }

  /** Makes it a relay that answers pings, and drops the envelopes for which the test holds. */
  public void dropEnvelopesWhile(BooleanSupplier test) {
    dropsEnvelope = test;
  }

  /** Call it each second. A peer that was given its address keeps no relays. */
  public void tick(boolean keepsRelays, TrafficUse use) {
    if (!address.equals(machine.address())) {
      address = machine.address();
      links.all().forEach(this::replace);
    }
    links.tick();
    if (keepsRelays) {
      ownRelays.tick(peer().membership().registrars(), members()::sampleListed);
    }
    relaying.tick(
        use,
        machine.line().isBehindNat() ? "" : address,
        Links.campusAddressOf(machine),
        members()::sample,
        machine.env().random());
  }

  /** Those to announce. */
  public List<PeerId> relays() {
    return ownRelays.announced();
  }

  public int openLinks() {
    return links.size();
  }

  @Override
  public void send(PeerId to, Message message) {
    Machine addressee = machine.world().find(to);
    if (message.getSerializedSize() > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "a message takes " + message.getSerializedSize() + " bytes");
    } else if (to.equals(machine.id())) {
      clock.after(0, () -> deliver(machine.identity(), message));
    } else if (addressee == null || machine.world().network().passes(machine, addressee, message)) {
      for (long delayMs : machine.world().network().drawDelaysMs(machine)) {
        if (delayMs == 0) {
          relaying.send(to, message);
        } else {
          clock.after(delayMs, () -> relaying.send(to, message));
        }
      }
    }
  }

  @Override
  public boolean suggestRelay(PeerId to, PeerId relay) {
    return relaying.suggestRelay(to, relay);
  }

  @Override
  public Set<PeerId> slowSenders() {
    Set<PeerId> slow = new LinkedHashSet<>(relaying.slowSenders());
    links.addSlowSendersTo(slow);
    return slow;
  }

  @Override
  public boolean isMidTransfer(PeerId other) {
    Link link = routes.linkTo(other);
    return link != null && link.isSlow();
  }

  @Override
  public boolean isCrowded(PeerId other) {
    Link link = routes.linkTo(other);
    return (link == null ? relaying.hasCrowdedRelay(other) : link.isCrowded()) || links.isCrowded();
  }

  SimTransport transportOf(Machine other) {
    return transports.apply(other);
  }

  Members members() {
    return peer().membership().members();
  }

  void deliver(Identity from, Message message) {
    try {
      if (!relaying.takes(from, message)) {
        peer().receive(from, message);
      }
    } catch (Malformed e) {
      machine.monitor().count("net_frames_malformed", 1);
    }
  }

  void lost(PeerId other) {
    peer().unreachable(other);
  }

  void closed(Link link) {
    links.forget(link);
    // A peer that has only moved is back at its relays, and must keep its loans.
    if (routes.remove(link) && !relaying.probe(link.peer())) {
      lost(link.peer());
    }
  }

  void undeliverable(PeerId to, List<Frame> frames) {
    boolean isLost = false;
    for (Frame frame : frames) {
      if (frame instanceof Frame.Relayed envelope) {
        relaying.retry(to, envelope.to(), envelope);
      }
      isLost |=
          !(frame instanceof Frame.Direct(Message message)
              && relaying.sendThroughRelay(to, message));
    }
    if (isLost) {
      lost(to);
    }
  }

  /** Drops a link from an address that this machine has left. Its peer is not to blame. */
  private void replace(Link link) {
    boolean wasInUse = routes.remove(link);
    link.breakOff();
    if (wasInUse && routes.looksDiallable(link.peer())) {
      routes.send(link.peer(), Frame.Signal.PING);
    }
  }

  private Peer peer() {
    return Objects.requireNonNull(peer);
  }
}
