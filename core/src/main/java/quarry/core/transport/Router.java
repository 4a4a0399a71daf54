package quarry.core.transport;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.RateLimit;
import quarry.core.members.Member;
import quarry.wire.MembersMessage;
import quarry.wire.MembersMessage.Routing;
import quarry.wire.Message;

/**
 * Chooses each message's way. One for a peer that cannot be dialled goes in a signed envelope
 * through one relay, to which the addressee keeps a link.
 */
public abstract class Router<L extends Connection<F>, F> {
  private static final int PATHS_REMEMBERED = 4096;
  private static final int LOAD_NEWS_TICKS = 10;

  /** When a campus is cut off, nearly every detour fails, and each has cost two relays a link. */
  private static final long FAILED_DETOUR_MS = 5_000;

  private static final int FAILED_DETOURS_BURST = 3;

  /** How a relay looks from here, the least promising first. */
  private enum Prospect {
    NONE,
    SUSPECT,
    FAILED_BEFORE,
    DOUBTED,
    SPARE_TO_DIAL,
    SPARE_LINKED,
    OVERRUN,
    TO_DIAL,
    LINKED
  }

  private record Path(PeerId relay, PeerId to) {}

  private final RouteTable<L, F> routes;
  private final Load load = new Load();
  private final OverflowRelay overflow;
  private final Bypasses bypasses;
  private final Receipts receipts;
  private final Lru<Path, Long> failedAtMs = new Lru<>(PATHS_REMEMBERED);
  private final Set<PeerId> toldLoad = new HashSet<>();

  /** The peers that could not be dialled, and for which a relay has been dialled instead. */
  private final Lru<PeerId, Boolean> detours = new Lru<>(LinkRules.IDLE_LINKS);

  private final RateLimit failedDetours =
      new RateLimit(FAILED_DETOUR_MS, FAILED_DETOURS_BURST * FAILED_DETOUR_MS);
  private int ticks;

  @SuppressWarnings("this-escape") // Its parts call it only after it has been made.
  protected Router(RouteTable<L, F> routes, String campus) {
    this.routes = routes;
    overflow = new OverflowRelay(routes, this::tell);
    bypasses = new Bypasses(this, routes, campus, overflow);
    receipts = new Receipts(routes.clock, routes.monitor, this::askForReceipt);
  }

  /** How the peer last said that it can be reached. */
  protected abstract @Nullable Member find(PeerId peer);

  protected abstract F direct(Message message);

  /** The signed envelope, after a notice of it if it is long. */
  protected abstract List<F> seal(PeerId to, Message message);

  protected abstract F emptyEnvelope(PeerId to);

  /** No way to the peer is left. */
  protected abstract void lost(PeerId peer);

  protected int sizeOf(Message message) {
    return message.getSerializedSize();
  }

  /** Call it every tick. Either address may be empty. */
  public final void tick(
      TrafficUse use,
      String address,
      String campusAddress,
      Sampler anyone,
      RandomGenerator random) {
    load.tick(use, routes.size());
    overflow.tick(anyone, random);
    bypasses.setAddresses(address, campusAddress);
    if (++ticks % LOAD_NEWS_TICKS == 0) {
      toldLoad.clear();
    }
  }

  public final void send(PeerId to, Message message) {
    if (isDirect(to) || bestRelay(to) == null || !bypasses.holds(to, message)) {
      sendNow(to, message);
    }
  }

  final void sendNow(PeerId to, Message message) {
    if (routes.linkTo(to) == null) {
      prepare(to);
    }
    if (isDirect(to) || !sendThroughRelay(to, message)) {
      routes.send(to, direct(message));
    }
  }

  /** The relay serves like one through which the peer has written, if there is a link to it. */
  public final boolean suggestRelay(PeerId to, PeerId relay) {
    if (!routes.isLinked(relay)) {
      return false;
    }
    bypasses.suggestRelay(to, relay);
    return true;
  }

  private boolean isDirect(PeerId to) {
    L link = routes.linkTo(to);
    return link == null ? routes.looksDiallable(to) : !link.isSuspect();
  }

  /** False if the peer has no relay that is worth trying. */
  public final boolean sendThroughRelay(PeerId to, Message message) {
    PeerId relay = bestRelay(to);
    if (relay != null) {
      if (routes.linkTo(relay) == null && routes.hasFailed(to)) {
        detours.put(to, true);
      }
      seal(to, message).forEach(frame -> routes.send(relay, frame));
      receipts.sent(relay, to, sizeOf(message) > LinkRules.PACKET_BYTES / 2);
    }
    return relay != null;
  }

  private void askForReceipt(PeerId relay, PeerId to) {
    seal(to, wrap(Routing.newBuilder().setReceiptQuery(true)))
        .forEach(frame -> routes.send(relay, frame));
  }

  final void tell(PeerId to, Routing.Builder message) {
    sendNow(to, wrap(message));
  }

  private static Message wrap(Routing.Builder message) {
    return Message.newBuilder().setMembers(MembersMessage.newBuilder().setRouting(message)).build();
  }

  /** Sends an empty envelope, which comes back if the peer is gone. False if it has no relay. */
  public final boolean probe(PeerId to) {
    PeerId relay = bestRelay(to);
    if (relay != null) {
      routes.send(relay, emptyEnvelope(to));
    }
    return relay != null;
  }

  /** Takes a new link into use. */
  public final void opened(L link) {
    routes.add(link);
    bypasses.releaseReady();
  }

  /** Handles the message if it is about routes, and says whether it was. */
  public final boolean takes(Identity from, Message message) {
    if (!message.getMembers().hasRouting()) {
      return false;
    }
    Routing routing = message.getMembers().getRouting();
    switch (routing.getKindCase()) {
      case WAYS -> bypasses.receive(from, routing);
      case LOAD_QUERY -> tell(from.peer(), Routing.newBuilder().setLoadPercent(load.percent()));
      case LOAD_PERCENT -> {
        overflow.heard(from.peer(), routing.getLoadPercent());
        bypasses.noteRelay();
      }
      case RECEIPT_QUERY ->
          tell(from.peer(), Routing.newBuilder().setReceipt(receipts.answer(from.peer())));
      case RECEIPT -> receipts.confirmed(from.peer(), routing.getReceipt());
      case KIND_NOT_SET -> routes.monitor.count("net_frames_unknown", 1);
    }
    return true;
  }

  /** An envelope's signature has held. */
  protected final void heard(PeerId sender, PeerId relay) {
    receipts.received(sender, relay);
    bypasses.heard(sender, relay);
  }

  /** As a relay. False if the envelope must go back, since there is no link to its addressee. */
  protected final boolean passOn(PeerId to, F envelope, int bytes) {
    L link = routes.linkTo(to);
    if (link == null || link.isSuspect()) {
      return false;
    }
    // One that is only answered through this relay would gain nothing by taking another.
    boolean isRegular =
        link.ageMs() > LOAD_NEWS_TICKS * LinkRules.TICK_MS || routes.size() <= LinkRules.IDLE_LINKS;
    if (isRegular && OverflowRelay.isLoaded(load.percent()) && toldLoad.add(to)) {
      tell(to, Routing.newBuilder().setLoadPercent(load.percent()));
    }
    if (bytes > LinkRules.PACKET_BYTES && !load.mayPassOnBulk()) {
      // Sending it back would say that the addressee is gone.
      routes.monitor.count("net_bulk_not_passed_on", 1);
    } else {
      routes.monitor.count("net_messages_passed_on", 1);
      routes.send(to, envelope);
    }
    return true;
  }

  /** The relay could not be reached or could not deliver, so try the next. */
  public final void retry(PeerId relay, PeerId to, F envelope) {
    if (!relaysOf(to).contains(relay)) {
      return;
    }
    failedAtMs.put(new Path(relay, to), routes.clock.nowMs());
    PeerId next = routes.linkTo(to) == null ? bestRelay(to) : to;
    if (next == null) {
      if (detours.remove(to) != null && failedDetours.hasRoom(routes.clock.nowMs())) {
        failedDetours.charge(routes.clock.nowMs(), 1);
      }
      lost(to);
    } else {
      routes.send(next, envelope);
    }
  }

  /** Whether the peer has said how to reach it, and none of that works from here. */
  public final boolean isWalledOff(PeerId peer) {
    Member member = find(peer);
    List<PeerId> relays = announcedBy(peer);
    return member != null
        && !(member.presence().address().isEmpty() && relays.isEmpty())
        && !routes.mayReach(peer)
        && relays.stream().noneMatch(relay -> relay.equals(routes.self) || routes.mayReach(relay));
  }

  public final boolean hasCrowdedRelay(PeerId peer) {
    return relaysOf(peer).stream()
        .map(routes::linkTo)
        .anyMatch(link -> link != null && link.isCrowded());
  }

  /**
   * The drawn relays of a peer with spares have failed someone, so they are not dialled in turn.
   */
  private void prepare(PeerId to) {
    List<PeerId> relays = announcedBy(to);
    if (relays.size() > LinkRules.DRAWN_RELAYS) {
      relays.stream()
          .limit(LinkRules.DRAWN_RELAYS)
          .filter(relay -> !relay.equals(routes.self))
          .forEach(routes::dialAhead);
    }
  }

  private @Nullable PeerId bestRelay(PeerId to) {
    List<PeerId> announced = announcedBy(to);
    boolean mayDial = !routes.hasFailed(to) || failedDetours.hasRoom(routes.clock.nowMs());
    PeerId best = null;
    Prospect bestProspect = Prospect.NONE;
    for (PeerId relay : relaysOf(to)) {
      Long failedMs = failedAtMs.get(new Path(relay, to));
      if ((failedMs != null && routes.clock.nowMs() - failedMs < LinkRules.BOUNCE_REMEMBERED_MS)
          || !(mayDial || routes.linkTo(relay) != null)) {
        continue;
      }
      Prospect prospect = prospectOf(relay, announced.indexOf(relay) >= LinkRules.DRAWN_RELAYS);
      if (prospect.compareTo(Prospect.DOUBTED) > 0 && receipts.doubts(relay, to)) {
        prospect = Prospect.DOUBTED;
      }
      if (prospect == Prospect.LINKED) {
        return relay;
      } else if (prospect.compareTo(bestProspect) > 0) {
        best = relay;
        bestProspect = prospect;
      }
    }
    return best;
  }

  /** A spare chose itself and may be a liar, so it serves only where the drawn relays fail. */
  private Prospect prospectOf(PeerId relay, boolean isSpare) {
    L link = routes.linkTo(relay);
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
    return isSpare
        ? Prospect.SPARE_TO_DIAL
        : routes.isOverrun(relay) ? Prospect.OVERRUN : Prospect.TO_DIAL;
  }

  protected final List<PeerId> announcedBy(PeerId peer) {
    Member member = find(peer);
    return member == null ? List.of() : member.presence().relays();
  }

  private List<PeerId> relaysOf(PeerId peer) {
    List<PeerId> relays = new ArrayList<>(announcedBy(peer));
    PeerId further = bypasses.overflowRelayOf(peer);
    if (further != null && routes.linkTo(further) != null) {
      relays.addFirst(further);
    }
    PeerId last = bypasses.heardThrough(peer);
    if (last != null) {
      relays.add(last);
    }
    relays.removeIf(relay -> relay.equals(routes.self) || relay.equals(peer));
    return relays;
  }
}
