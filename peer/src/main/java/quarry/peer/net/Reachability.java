package quarry.peer.net;

import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.transport.OwnRelays;
import quarry.core.transport.Sampler;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.wire.Frame;

/**
 * Works out how others can reach this peer. Unless it was given an address it keeps relays, also
 * when dialling back worked: the peer that tried may have been inside the same firewall. So may the
 * relays be, which only a sender can tell: see {@link RelaySearch}.
 */
public final class Reachability {
  private static final int PROBE_RETRY_TICKS = 5;
  private static final int PROBE_AGAIN_TICKS = 600;

  /** Where a member says that it could dial this peer, if anywhere. */
  private record Word(OwnerId member, @Nullable Address address) {}

  private final TlsNetwork network;
  private final Sampler sampler;
  private final int port;
  private final boolean given;
  private final OwnRelays relays;
  private List<PeerId> registrars = List.of();

  /** Relays that this peer has lately failed to dial, though it has a link to them. */
  private final Set<PeerId> shut = new HashSet<>();

  private @Nullable Address address;
  private long ticks;
  private long probeAtTick;
  private @Nullable Word unconfirmed;

  /** If {@code given} is not null it is simply believed. */
  public Reachability(TlsNetwork network, Sampler sampler, int port, @Nullable Address given) {
    this.network = network;
    this.sampler = sampler;
    this.port = port;
    this.given = given != null;
    address = given;
    relays = new OwnRelays(network.routes(), this::isOpen, List.of());
  }

  /** Only a peer that can be dialled is ever steady. */
  public Member.Presence presence(boolean mostlyAwake) {
    return new Member.Presence(
        address == null ? "" : address.toString(),
        Stream.concat(relays.announced().stream(), network.spares().linked().stream())
            .distinct()
            .toList(),
        address != null && mostlyAwake);
  }

  /** Where a peer on the same network could dial this one. Empty if that is not known. */
  public String campusAddress() {
    return given
        ? ""
        : relays.announced().stream()
            .map(network.routes()::linkTo)
            .filter(Objects::nonNull)
            .filter(link -> !link.wire().local().getAddress().isLoopbackAddress())
            .findFirst()
            .map(link -> new Address(Address.of(link.wire().local()).host(), port).toString())
            .orElse("");
  }

  /** Those at which this peer is looked up become its relays. */
  public void prefer(List<PeerId> registrars) {
    this.registrars = registrars;
  }

  public void tick() {
    ticks++;
    network.search().tick(sampler);
    network.spares().tick();
    if (!given) {
      noticeMove();
    }
    // Spares alone would leave a peer in the hands of those who chose themselves.
    if (!given || !relays.announced().isEmpty() || !network.spares().linked().isEmpty()) {
      relays.tick(registrars, sampler);
    }
    if (ticks % PROBE_AGAIN_TICKS == 0) {
      dialRelaysAfresh();
    }
    if (!given && ticks >= probeAtTick) {
      probe();
    }
  }

  private void noticeMove() {
    Map<InetAddress, Boolean> held = new HashMap<>();
    for (Link link : network.routes().inUse()) {
      if (!held.computeIfAbsent(link.wire().local().getAddress(), Reachability::isOwn)) {
        network.replace(link);
        address = null;
        probeAtTick = ticks;
      }
    }
  }

  private static boolean isOwn(InetAddress address) {
    try {
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (SocketException e) {
      return false;
    }
  }

  /** A firewall that begins to drop connections leaves the link to a relay alone. */
  private boolean isOpen(PeerId relay) {
    return network.routes().looksDiallable(relay) && !shut.contains(relay);
  }

  /** A relay that was given its address goes on announcing it from behind such a firewall. */
  private void dialRelaysAfresh() {
    shut.retainAll(relays.announced());
    for (PeerId relay : relays.announced()) {
      Address announced = network.addressOf(relay);
      if (announced != null) {
        network
            .links()
            .dial(
                new Contact(announced, relay),
                Frame.Hello.Purpose.PROBE,
                _ -> shut.remove(relay),
                _ -> shut.add(relay));
      }
    }
  }

  private void probe() {
    List<Link> links = new ArrayList<>(probers().isEmpty() ? network.routes().inUse() : probers());
    if (links.isEmpty()) {
      return;
    }
    Collections.shuffle(links);
    // The farther away the prober, the more its word is worth.
    Link prober =
        Collections.min(
            links, Comparator.comparingInt(link -> nearness(link.wire().remote().getAddress())));
    probeAtTick = ticks + PROBE_RETRY_TICKS;
    network.dialBack().ask(prober, port, found -> weigh(prober, found));
  }

  /** One member's word may be its own fault or a lie, and must not cost a keeper its post. */
  private void weigh(Link prober, @Nullable Address found) {
    OwnerId member = prober.other().owner();
    boolean isOwn = new Address(Address.of(prober.wire().local()).host(), port).equals(found);
    boolean isSeconded =
        unconfirmed != null
            && Objects.equals(unconfirmed.address(), found)
            && (!unconfirmed.member().equals(member) || (found == null && probers().isEmpty()));
    if (isOwn || isSeconded) {
      address = found;
      unconfirmed = null;
      probeAtTick = ticks + PROBE_AGAIN_TICKS;
    } else if (found == null || found.port() == port) {
      unconfirmed = new Word(member, found);
    }
  }

  /** The links of the members whose word would be news. */
  private List<Link> probers() {
    return network.routes().inUse().stream()
        .filter(link -> unconfirmed == null || !link.other().owner().equals(unconfirmed.member()))
        .toList();
  }

  private static int nearness(InetAddress address) {
    return address.isLoopbackAddress() ? 2 : address.isSiteLocalAddress() ? 1 : 0;
  }
}
