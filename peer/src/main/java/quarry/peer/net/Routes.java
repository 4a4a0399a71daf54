package quarry.peer.net;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.transport.LinkRules;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.wire.Frame;

/** The one link in use to each peer, and the frames that wait while a link is being made. */
final class Routes {
  private static final int MAX_WAITING_PEERS = 4096;

  private record Failure(Address address, long atMs, long backoffMs) {}

  private record Waiting(List<Frame> frames, Outbox.Room room) {}

  private final Host host;
  private final Links links;
  private final Outbox.Room room;
  private final Function<PeerId, @Nullable Address> addresses;
  private final BiConsumer<PeerId, List<Frame>> undeliverable;
  private final Map<PeerId, Link> current = new HashMap<>();
  private final Map<PeerId, Waiting> waiting = new HashMap<>();
  private final Lru<PeerId, Failure> failures = new Lru<>(MAX_WAITING_PEERS);

  /** The peers whose last link went silent, and that have not been dialled since. */
  private final Set<PeerId> wentSilent = Collections.newSetFromMap(new Lru<>(MAX_WAITING_PEERS));

  Routes(
      Host host,
      Links links,
      Outbox.Room room,
      Function<PeerId, @Nullable Address> addresses,
      BiConsumer<PeerId, List<Frame>> undeliverable) {
    this.host = host;
    this.links = links;
    this.room = room;
    this.addresses = addresses;
    this.undeliverable = undeliverable;
  }

  @Nullable Link linkTo(PeerId peer) {
    return current.get(peer);
  }

  List<Link> inUse() {
    return List.copyOf(current.values());
  }

  /** Whether the peer has an address that has not lately failed. */
  boolean looksDiallable(PeerId peer) {
    return addresses.apply(peer) != null && recentFailure(peer) == null;
  }

  /** Whether the last dial of its present address failed, however long ago. */
  boolean hasFailed(PeerId peer) {
    Failure failure = failures.get(peer);
    return failure != null && failure.address().equals(addresses.apply(peer));
  }

  /** Whether there is a link to the peer, or hope of one. */
  boolean mayReach(PeerId peer) {
    return current.containsKey(peer) || looksDiallable(peer);
  }

  /** Makes a link ahead of need, with a frame that asks for nothing. */
  void dialAhead(PeerId peer) {
    if (!current.containsKey(peer) && !waiting.containsKey(peer) && looksDiallable(peer)) {
      send(peer, Link.signal(Frame.Signal.PONG));
    }
  }

  /** Keeps a link open, if called every tick. False once dialling the peer has failed. */
  boolean keepLinked(PeerId peer) {
    if (!mayReach(peer)) {
      return false;
    }
    Link link = current.get(peer);
    if (link == null || link.idleTicks() >= LinkRules.KEEP_ALIVE_TICKS) {
      send(peer, Link.signal(Frame.Signal.PING));
    }
    return true;
  }

  /** Sends on the link to the peer, dialling first if there is none. */
  void send(PeerId to, Frame frame) {
    Link link = current.get(to);
    if (link != null) {
      link.send(frame);
      return;
    }
    Waiting queue = waiting.get(to);
    if (queue == null && waiting.size() < MAX_WAITING_PEERS) {
      queue = startWaiting(to);
    }
    if (queue != null && queue.room().take(frame.getSerializedSize())) {
      queue.frames().add(frame);
    } else {
      host.monitor().count("net_frames_dropped", 1);
    }
  }

  /** Takes a new link into use, unless one that crossed it is to stay. */
  void add(Link link) {
    PeerId peer = link.peer();
    Link old = current.get(peer);
    failures.remove(peer);
    wentSilent.remove(peer);
    if (old != null && beats(old, link)) {
      link.retire();
      return;
    }
    current.put(peer, link);
    if (old != null) {
      old.retire();
    }
    stopWaiting(peer).forEach(link::send);
  }

  /** Says whether the link was the one in use. */
  boolean remove(Link link) {
    boolean wasInUse = current.remove(link.peer(), link);
    if (wasInUse && link.isSuspect()) {
      wentSilent.add(link.peer());
    }
    return wasInUse;
  }

  /**
   * A peer dials again only when it has lost the old link, so the new one wins. But of crossed
   * dials both sides must keep the same one: that which the smaller key made.
   */
  private boolean beats(Link old, Link link) {
    boolean crossed =
        old.wasDialledHere() != link.wasDialledHere()
            && old.hello().getInstance() == link.hello().getInstance()
            && old.ageMs() < LinkRules.CROSSING_MS;
    return crossed && old.wasDialledHere() == (host.self().key().compareTo(link.peer().key()) < 0);
  }

  /** Frames wait out a backoff instead of failing at once, which would make senders spin. */
  private Waiting startWaiting(PeerId to) {
    Waiting queue = new Waiting(new ArrayList<>(), room.share());
    waiting.put(to, queue);
    Failure failure = recentFailure(to);
    long delayMs = failure == null ? 0 : failure.atMs() + failure.backoffMs() - host.loop().nowMs();
    host.loop()
        .after(
            addresses.apply(to) == null ? LinkRules.ADDRESS_WAIT_MS : delayMs,
            () -> dial(to, queue));
    return queue;
  }

  @SuppressWarnings("ReferenceEquality") // Another wait may have begun since this one ended.
  private boolean isStillWaiting(PeerId to, Waiting queue) {
    return waiting.get(to) == queue;
  }

  private void dial(PeerId to, Waiting queue) {
    if (!isStillWaiting(to, queue)) {
      return;
    }
    Address address = addresses.apply(to);
    if (address == null) {
      undeliverable.accept(to, stopWaiting(to));
      return;
    }
    if (wentSilent.remove(to)) {
      host.loop().after(LinkRules.CONNECT_TIMEOUT_MS, () -> doubt(to, address, queue));
    }
    links.dial(
        new Contact(address, to),
        Frame.Hello.Purpose.PEER,
        _ -> {},
        cause -> {
          host.monitor().count("net_dials_failed", 1);
          if (cause instanceof Refused refused && refused.needsTheUser()) {
            host.monitor().event("net_refusals", address + ": " + refused.getMessage());
          }
          if (isStillWaiting(to, queue)) {
            Failure last = recentFailure(to);
            long backoffMs =
                last == null
                    ? LinkRules.FIRST_BACKOFF_MS
                    : Math.min(2 * last.backoffMs(), LinkRules.MAX_BACKOFF_MS);
            failures.put(to, new Failure(address, host.loop().nowMs(), backoffMs));
            undeliverable.accept(to, stopWaiting(to));
          }
        });
  }

  /**
   * A frozen peer's machine still accepts connections, and the handshake has long to fail. Other
   * ways are used meanwhile. The dial goes on, since the peer may only be slow.
   */
  private void doubt(PeerId to, Address address, Waiting queue) {
    if (isStillWaiting(to, queue)) {
      failures.put(to, new Failure(address, host.loop().nowMs(), LinkRules.FIRST_BACKOFF_MS));
    }
  }

  private List<Frame> stopWaiting(PeerId peer) {
    Waiting queue = waiting.remove(peer);
    if (queue == null) {
      return List.of();
    }
    queue.frames().forEach(frame -> queue.room().giveBack(frame.getSerializedSize()));
    return queue.frames();
  }

  private @Nullable Failure recentFailure(PeerId peer) {
    Failure failure = failures.get(peer);
    return failure != null
            && host.loop().nowMs() - failure.atMs() < LinkRules.FAILURE_REMEMBERED_MS
            && failure.address().equals(addresses.apply(peer))
        ? failure
        : null;
  }
}
