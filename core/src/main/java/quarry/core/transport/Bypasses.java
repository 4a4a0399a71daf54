package quarry.core.transport;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Network;
import quarry.core.members.Member;
import quarry.wire.MembersMessage.Routing;
import quarry.wire.MembersMessage.Ways;
import quarry.wire.Message;

/**
 * Takes a pair's traffic off the announced relays. Two peers that write much, or are about to send
 * bulk, tell each other their ways: an address, one on the campus's own network, and an overflow
 * relay. Each dials those in the background, and messages take whichever link comes about.
 */
final class Bypasses {
  private static final int PAIRS_REMEMBERED = 4096;

  /** The exchange and a handshake cost about 3 KB. */
  private static final int WORTH_BYTES = 4096;

  private static final long EXCHANGE_GAP_MS = 60_000;
  private static final long BULK_EXCHANGE_GAP_MS = LinkRules.SPARE_AFTER_TICKS * LinkRules.TICK_MS;
  private static final long ANSWER_MS = 5000;
  private static final long HOLD_MS = 800;
  private static final int MAX_HELD_BYTES = Network.MAX_MESSAGE_BYTES;
  private static final int MAX_DIALS = 32;
  private static final int MAX_DIALS_PER_OWNER = 4;
  private static final int MAX_ADDRESS_CHARS = 300;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final class Pair {
    /** Those sent through relays since the last exchange. */
    long bytes;

    long askedMs = NEVER;
    long answeredMs = NEVER;
    long heardMs = NEVER;

    /** The relay through which the other last wrote, which serves before any is known. */
    @Nullable PeerId heardThrough;

    @Nullable PeerId overflowRelay;
    @Nullable Ways told;

    /** Bulk that waits for a better way, or null if none has to. */
    @Nullable List<Message> held;

    /** Whether the last wait for a direct link was in vain. */
    boolean isWalled;

    /** Whether a direct link may be on its way. */
    boolean hopes;
  }

  private final Router<?, ?> router;
  private final RouteTable<?, ?> routes;
  private final String campus;
  private final OverflowRelay overflow;
  private final Lru<PeerId, Pair> pairs = new Lru<>(PAIRS_REMEMBERED);
  private final Map<PeerId, Pair> holding = new LinkedHashMap<>();
  private final List<OwnerId> diallingFor = new ArrayList<>();
  private @Nullable Ways own;
  private long heldBytes;

  Bypasses(Router<?, ?> router, RouteTable<?, ?> routes, String campus, OverflowRelay overflow) {
    this.router = router;
    this.routes = routes;
    this.campus = campus;
    this.overflow = overflow;
  }

  /** Until the first call this peer knows no way to itself, and begins no exchange. */
  void setAddresses(String address, String campusAddress) {
    Ways.Builder ways = Ways.newBuilder().setAddress(address).setCampusAddress(campusAddress);
    Member relay = overflow.current();
    if (relay != null) {
      ways.setRelay(relay.peer().bytes()).setRelayAddress(relay.presence().address());
    }
    own = ways.build();
  }

  /** This peer's overflow relay may have changed. */
  void noteRelay() {
    if (own != null) {
      setAddresses(own.getAddress(), own.getCampusAddress());
    }
  }

  @Nullable PeerId overflowRelayOf(PeerId peer) {
    Pair pair = pairs.get(peer);
    return pair == null ? null : pair.overflowRelay;
  }

  @Nullable PeerId heardThrough(PeerId peer) {
    Pair pair = pairs.get(peer);
    return pair == null ? null : pair.heardThrough;
  }

  void suggestRelay(PeerId peer, PeerId relay) {
    pairs.computeIfAbsent(peer, _ -> new Pair()).heardThrough = relay;
  }

  /** The message is about to go through a relay. True if it is held back for a better way. */
  boolean holds(PeerId to, Message message) {
    if (own == null) {
      return false;
    }
    Pair pair = pairs.computeIfAbsent(to, _ -> new Pair());
    int bytes = router.sizeOf(message);
    boolean isBulk = bytes > LinkRules.PACKET_BYTES;
    long sinceMs = routes.clock.nowMs() - Math.max(pair.askedMs, pair.answeredMs);
    pair.bytes += bytes;
    if (pair.bytes >= WORTH_BYTES && sinceMs >= (isBulk ? BULK_EXCHANGE_GAP_MS : EXCHANGE_GAP_MS)) {
      ask(to, pair, false);
    }
    if (!isBulk || pair.held == null || heldBytes + bytes > MAX_HELD_BYTES) {
      return false;
    }
    heldBytes += bytes;
    return pair.held.add(message);
  }

  /** The question goes through the overflow relay if there is one, and so tests it. */
  private void ask(PeerId to, Pair pair, boolean relayFailed) {
    long nowMs = routes.clock.nowMs();
    PeerId tested = pair.overflowRelay;
    pair.askedMs = nowMs;
    tell(to, pair, Routing.newBuilder().setWantsWays(true).setRelayFailed(relayFailed));
    if (tested == null || !routes.isLinked(tested)) {
      pair.hopes = true;
      hold(to, pair);
      return;
    }
    routes.clock.after(
        ANSWER_MS,
        () -> {
          if (pair.answeredMs < nowMs
              && tested.equals(pair.overflowRelay)
              && !router.hasCrowdedRelay(to)) {
            pair.overflowRelay = null;
            pair.heardThrough = tested.equals(pair.heardThrough) ? null : pair.heardThrough;
            ask(to, pair, true);
          }
        });
  }

  private void tell(PeerId to, Pair pair, Routing.Builder message) {
    Ways.Builder ways = own == null ? Ways.newBuilder() : own.toBuilder();
    Member other = router.find(to);
    if (other == null || !other.identity().campus().equals(campus)) {
      ways.clearCampusAddress();
    }
    pair.told = own;
    pair.bytes = 0;
    router.tell(to, message.setWays(ways));
  }

  @SuppressWarnings("ReferenceEquality") // Another wait may have begun since this one ended.
  private void hold(PeerId to, Pair pair) {
    if (holding.putIfAbsent(to, pair) == null) {
      List<Message> held = new ArrayList<>(0);
      pair.held = held;
      routes.clock.after(
          HOLD_MS,
          () -> {
            if (pair.held == held) {
              pair.isWalled = pair.answeredMs >= pair.askedMs;
              release(to, pair);
            }
          });
    }
  }

  private void release(PeerId to, Pair pair) {
    List<Message> held = Objects.requireNonNullElse(pair.held, List.of());
    pair.held = null;
    holding.remove(to, pair);
    for (Message message : held) {
      heldBytes -= router.sizeOf(message);
      router.sendNow(to, message);
    }
  }

  /** Sends the bulk for which the best way that can be had is open. */
  void releaseReady() {
    for (var waiting :
        holding.isEmpty()
            ? Set.<Map.Entry<PeerId, Pair>>of()
            : new LinkedHashMap<>(holding).entrySet()) {
      Pair pair = waiting.getValue();
      boolean isDirect = routes.isLinked(waiting.getKey());
      pair.isWalled &= !isDirect;
      if (isDirect
          || (!pair.hopes && (pair.overflowRelay == null || routes.isLinked(pair.overflowRelay)))) {
        release(waiting.getKey(), pair);
      }
    }
  }

  /** A message has come through a relay. One who writes often is told if the ways have changed. */
  void heard(PeerId sender, PeerId relay) {
    Pair pair = pairs.computeIfAbsent(sender, _ -> new Pair());
    boolean writesOften = routes.clock.nowMs() - pair.heardMs < BULK_EXCHANGE_GAP_MS;
    pair.heardThrough = relay;
    pair.heardMs = routes.clock.nowMs();
    if (writesOften && pair.told != null && !pair.told.equals(own)) {
      tell(sender, pair, Routing.newBuilder());
    }
  }

  void receive(Identity from, Routing message) {
    Ways ways = message.getWays();
    PeerId peer = from.peer();
    PeerId relay = ways.getRelay().isEmpty() ? null : PeerId.from(ways.getRelay());
    Pair pair = pairs.computeIfAbsent(peer, _ -> new Pair());
    pair.answeredMs = routes.clock.nowMs();
    if (message.getRelayFailed() && own != null && own.equals(pair.told)) {
      overflow.drop();
      noteRelay();
    }
    if (message.getWantsWays()) {
      tell(peer, pair, Routing.newBuilder());
      hold(peer, pair);
    }
    boolean isNear = from.campus().equals(campus) && !ways.getCampusAddress().isEmpty();
    String address = isNear ? ways.getCampusAddress() : ways.getAddress();
    pair.hopes =
        !pair.isWalled && !(address.isEmpty() && (own == null || own.getAddress().isEmpty()));
    pair.overflowRelay = routes.self.equals(relay) || peer.equals(relay) ? null : relay;
    dial(from, peer, address);
    if (pair.overflowRelay != null && !pair.hopes) {
      dial(from, pair.overflowRelay, ways.getRelayAddress());
    }
    releaseReady();
  }

  private void dial(Identity asker, PeerId to, String address) {
    OwnerId owner = asker.owner();
    if (!address.isEmpty()
        && address.length() <= MAX_ADDRESS_CHARS
        && !routes.isLinked(to)
        && diallingFor.size() < MAX_DIALS
        && Collections.frequency(diallingFor, owner) < MAX_DIALS_PER_OWNER) {
      diallingFor.add(owner);
      routes.monitor.count("net_bypass_dials", 1);
      routes.clock.after(LinkRules.CONNECT_TIMEOUT_MS, () -> diallingFor.remove(owner));
      routes.connect(to, address, () -> {});
    }
  }
}
