package quarry.sim.transport;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.members.Member;
import quarry.core.transport.LinkRules;
import quarry.sim.world.Machine;

/** The one link in use to each peer, and the frames that wait while a link is being made. */
final class Routes {
  private static final int FAILURES_REMEMBERED = 4096;

  private record Failure(String address, long atMs, long backoffMs) {}

  private final SimTransport owner;
  private final Clock clock;
  private final Map<PeerId, Link> current = new HashMap<>();
  private final Map<PeerId, List<Frame>> waiting = new HashMap<>();
  private final Lru<PeerId, Failure> failures = new Lru<>(FAILURES_REMEMBERED);

  Routes(SimTransport owner) {
    this.owner = owner;
    clock = owner.clock;
  }

  @Nullable Link linkTo(PeerId peer) {
    return current.get(peer);
  }

  /** Whether the peer has an address that has not lately failed. */
  boolean looksDiallable(PeerId peer) {
    return !addressOf(peer).isEmpty() && recentFailure(peer) == null;
  }

  /** Whether the last dial of its present address failed, however long ago. */
  boolean hasFailed(PeerId peer) {
    Failure failure = failures.get(peer);
    return failure != null && failure.address().equals(addressOf(peer));
  }

  /** Keeps a link open, if called every tick. False once dialling the peer has failed. */
  boolean keepLinked(PeerId peer) {
    Link link = current.get(peer);
    if (link == null && !looksDiallable(peer)) {
      return false;
    }
    if (link == null || link.idleTicks() >= LinkRules.KEEP_ALIVE_TICKS) {
      send(peer, Frame.Signal.PING);
    }
    return true;
  }

  /** Sends on the link to the peer, dialling first if there is none. */
  void send(PeerId to, Frame frame) {
    Link link = current.get(to);
    if (link != null) {
      link.send(frame);
    } else {
      waiting.computeIfAbsent(to, this::startWaiting).add(frame);
    }
  }

  /** Takes a new link into use, unless one that crossed it is to stay. */
  void add(Link link) {
    PeerId peer = link.peer();
    Link old = current.get(peer);
    failures.remove(peer);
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
    return current.remove(link.peer(), link);
  }

  /** Of crossed dials both ends keep the same one: that which the smaller key made. */
  private boolean beats(Link old, Link link) {
    boolean crossed = old.dialledHere != link.dialledHere && old.ageMs() < LinkRules.CROSSING_MS;
    return crossed
        && old.dialledHere == (owner.machine.id().key().compareTo(link.peer().key()) < 0);
  }

  private List<Frame> startWaiting(PeerId to) {
    List<Frame> queue = new ArrayList<>();
    Failure failure = recentFailure(to);
    long delayMs = failure == null ? 0 : failure.atMs() + failure.backoffMs() - clock.nowMs();
    clock.after(
        addressOf(to).isEmpty() ? LinkRules.ADDRESS_WAIT_MS : delayMs, () -> dial(to, queue));
    return queue;
  }

  @SuppressWarnings("ReferenceEquality") // Another wait may have begun since this one ended.
  private boolean isStillWaiting(PeerId to, List<Frame> queue) {
    return waiting.get(to) == queue;
  }

  private void dial(PeerId to, List<Frame> queue) {
    if (!isStillWaiting(to, queue)) {
      return;
    }
    String address = addressOf(to);
    Machine machine = owner.machine.world().find(to);
    if (address.isEmpty() || machine == null || !machine.hasLine()) {
      owner.undeliverable(to, stopWaiting(to));
      return;
    }
    owner.links.dial(
        machine,
        address,
        () -> {
          if (isStillWaiting(to, queue)) {
            Failure last = recentFailure(to);
            long backoffMs =
                last == null
                    ? LinkRules.FIRST_BACKOFF_MS
                    : Math.min(2 * last.backoffMs(), LinkRules.MAX_BACKOFF_MS);
            failures.put(to, new Failure(address, clock.nowMs(), backoffMs));
            owner.undeliverable(to, stopWaiting(to));
          }
        });
  }

  private List<Frame> stopWaiting(PeerId peer) {
    List<Frame> queue = waiting.remove(peer);
    return queue == null ? List.of() : queue;
  }

  private @Nullable Failure recentFailure(PeerId peer) {
    Failure failure = failures.get(peer);
    return failure != null
            && clock.nowMs() - failure.atMs() < LinkRules.FAILURE_REMEMBERED_MS
            && failure.address().equals(addressOf(peer))
        ? failure
        : null;
  }

  private String addressOf(PeerId peer) {
    Member member = owner.members().find(peer);
    return member == null ? "" : member.presence().address();
  }
}
