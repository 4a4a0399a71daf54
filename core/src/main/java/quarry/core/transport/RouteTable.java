package quarry.core.transport;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Monitor;

/** The one link in use to each peer, and the frames that wait while a link is being made. */
public abstract class RouteTable<L extends Connection<F>, F> {
  private static final int MAX_WAITING_PEERS = 4096;

  /** The frames that wait for one peer. */
  public interface Backlog<F> {
    /** False if there is no room for it. */
    boolean offer(F frame);

    List<F> drain();
  }

  private record Failure(String address, long atMs, long backoffMs) {}

  final PeerId self;
  final Clock clock;
  final Monitor monitor;
  private final Map<PeerId, L> current = new HashMap<>();
  private final Map<PeerId, Backlog<F>> waiting = new HashMap<>();
  private final Lru<PeerId, Failure> failures = new Lru<>(MAX_WAITING_PEERS);

  /** The peers whose last link went silent, and that have not been dialled since. */
  private final Set<PeerId> wentSilent = Collections.newSetFromMap(new Lru<>(MAX_WAITING_PEERS));

  private final Lru<PeerId, Long> displacedMs = new Lru<>(LinkRules.IDLE_LINKS);

  protected RouteTable(PeerId self, Clock clock, Monitor monitor) {
    this.self = self;
    this.clock = clock;
    this.monitor = monitor;
  }

  /** The address that the peer has announced, or an empty one. */
  protected abstract String addressOf(PeerId peer);

  /** Later, a link is {@linkplain #add added}, or else the action runs. */
  protected abstract void connect(PeerId to, String address, Runnable failed);

  protected abstract Backlog<F> newBacklog();

  protected abstract void undeliverable(PeerId to, List<F> frames);

  /** A frame that asks for a sign of life. */
  protected abstract F ping();

  /** A frame that asks for nothing. */
  protected abstract F pong();

  public final @Nullable L linkTo(PeerId peer) {
    return current.get(peer);
  }

  /** Whether there is a link to the peer that seems to work. */
  public final boolean isLinked(PeerId peer) {
    L link = current.get(peer);
    return link != null && !link.isSuspect();
  }

  public final List<L> inUse() {
    return List.copyOf(current.values());
  }

  public final int size() {
    return current.size();
  }

  /** Whether the peer has an address that has not lately failed. */
  public final boolean looksDiallable(PeerId peer) {
    return !addressOf(peer).isEmpty() && recentFailure(peer) == null;
  }

  /** Whether the last dial of its present address failed, however long ago. */
  public final boolean hasFailed(PeerId peer) {
    Failure failure = failures.get(peer);
    return failure != null && failure.address().equals(addressOf(peer));
  }

  /** Whether the peer has lately had no room to keep a link of this one's. */
  final boolean isOverrun(PeerId peer) {
    Long atMs = displacedMs.get(peer);
    return atMs != null && clock.nowMs() - atMs < LinkRules.FAILURE_REMEMBERED_MS;
  }

  /** Whether there is a link to the peer, or hope of one. */
  public final boolean mayReach(PeerId peer) {
    return current.containsKey(peer) || looksDiallable(peer);
  }

  /** Makes a link ahead of need. */
  public final void dialAhead(PeerId peer) {
    if (!current.containsKey(peer) && !waiting.containsKey(peer) && looksDiallable(peer)) {
      send(peer, pong());
    }
  }

  /** Keeps a link open, if called every tick. False once dialling the peer has failed. */
  public final boolean keepLinked(PeerId peer) {
    if (!mayReach(peer)) {
      return false;
    }
    L link = current.get(peer);
    if (link == null || link.idleTicks() >= LinkRules.KEEP_ALIVE_TICKS) {
      send(peer, ping());
    }
    return true;
  }

  /** Sends on the link to the peer, dialling first if there is none. */
  public final void send(PeerId to, F frame) {
    L link = current.get(to);
    if (link != null) {
      link.send(frame);
      return;
    }
    Backlog<F> queue = waiting.get(to);
    if (queue == null && waiting.size() < MAX_WAITING_PEERS) {
      queue = startWaiting(to);
    }
    if (queue == null || !queue.offer(frame)) {
      monitor.count("net_frames_dropped", 1);
    }
  }

  /** Takes a new link into use, unless one that crossed it is to stay. */
  public final void add(L link) {
    PeerId peer = link.peer();
    L old = current.get(peer);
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
  public final boolean remove(L link) {
    boolean wasInUse = current.remove(link.peer(), link);
    if (wasInUse && link.isSuspect()) {
      wentSilent.add(link.peer());
    }
    if (wasInUse && link.wasDisplaced()) {
      displacedMs.put(link.peer(), clock.nowMs());
    }
    return wasInUse;
  }

  /**
   * A peer dials again only when it has lost the old link, so the new one wins. But of crossed
   * dials both sides must keep the same one: that which the smaller key made.
   */
  private boolean beats(L old, L link) {
    boolean crossed =
        old.wasDialledHere() != link.wasDialledHere()
            && old.instance() == link.instance()
            && old.ageMs() < LinkRules.CROSSING_MS;
    return crossed && old.wasDialledHere() == (self.key().compareTo(link.peer().key()) < 0);
  }

  /** Frames wait out a backoff instead of failing at once, which would make senders spin. */
  private Backlog<F> startWaiting(PeerId to) {
    Backlog<F> queue = newBacklog();
    waiting.put(to, queue);
    Failure failure = recentFailure(to);
    long delayMs = failure == null ? 0 : failure.atMs() + failure.backoffMs() - clock.nowMs();
    clock.after(
        addressOf(to).isEmpty() ? LinkRules.ADDRESS_WAIT_MS : delayMs, () -> dial(to, queue));
    return queue;
  }

  @SuppressWarnings("ReferenceEquality") // Another wait may have begun since this one ended.
  private boolean isStillWaiting(PeerId to, Backlog<F> queue) {
    return waiting.get(to) == queue;
  }

  private void dial(PeerId to, Backlog<F> queue) {
    if (!isStillWaiting(to, queue)) {
      return;
    }
    String address = addressOf(to);
    if (address.isEmpty()) {
      undeliverable(to, stopWaiting(to));
      return;
    }
    if (wentSilent.remove(to)) {
      clock.after(LinkRules.CONNECT_TIMEOUT_MS, () -> doubt(to, address, queue));
    }
    connect(
        to,
        address,
        () -> {
          if (isStillWaiting(to, queue)) {
            Failure last = recentFailure(to);
            long backoffMs =
                last == null
                    ? LinkRules.FIRST_BACKOFF_MS
                    : Math.min(2 * last.backoffMs(), LinkRules.MAX_BACKOFF_MS);
            failures.put(to, new Failure(address, clock.nowMs(), backoffMs));
            undeliverable(to, stopWaiting(to));
          }
        });
  }

  /**
   * A frozen peer's machine still accepts connections, and the handshake has long to fail. Other
   * ways are used meanwhile. The dial goes on, since the peer may only be slow.
   */
  private void doubt(PeerId to, String address, Backlog<F> queue) {
    if (isStillWaiting(to, queue)) {
      failures.put(to, new Failure(address, clock.nowMs(), LinkRules.FIRST_BACKOFF_MS));
    }
  }

  private List<F> stopWaiting(PeerId peer) {
    Backlog<F> queue = waiting.remove(peer);
    return queue == null ? List.of() : queue.drain();
  }

  private @Nullable Failure recentFailure(PeerId peer) {
    Failure failure = failures.get(peer);
    return failure != null
            && clock.nowMs() - failure.atMs() < LinkRules.FAILURE_REMEMBERED_MS
            && failure.address().equals(addressOf(peer))
        ? failure
        : null;
  }
}
