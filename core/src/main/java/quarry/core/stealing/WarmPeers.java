package quarry.core.stealing;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.members.Members;
import quarry.wire.StealingMessage;

/**
 * Which peers have a worker for which researcher. A peer says so in its requests for work, and on a
 * small grid tells everyone of each change. It is a hint, which only saves starts.
 */
final class WarmPeers {
  /** A peer that names more is believed for no more, so it cannot draw everyone's work. */
  private static final int MAX_TENANTS = 16;

  private static final int MAX_PEERS = 2 * Lifelines.SMALL_GRID;

  /** On a large grid nobody tells of a worker's end. An idle one lasts this long. */
  private static final long TOLD_MS = 60_000;

  /** Work that was sent to a peer may wait so long for its turn there. */
  private static final long SENT_MS = 10_000;

  private record Told(List<Long> tenants, long atMs) {}

  private record Sent(PeerId peer, OwnerId researcher) {}

  private record Times(long readyMs, long lastMs) {}

  private final Env env;
  private final Members members;
  private final Lru<PeerId, Told> told = new Lru<>(MAX_PEERS);
  private final Lru<Sent, Times> sent = new Lru<>(MAX_PEERS);

  /** Every researcher in those two, or null if they have changed. */
  private @Nullable Set<Long> named;

  private Set<Long> announced = Set.of();

  WarmPeers(Env env, Members members) {
    this.env = env;
    this.members = members;
  }

  /** This peer's own, the latest first, by the first eight bytes of their keys. */
  static List<Long> tenantsHere(Env env) {
    List<OwnerId> all = env.workers().tenants().all();
    return all.isEmpty()
        ? List.of()
        : all.reversed().stream().limit(MAX_TENANTS).map(it -> it.key().a()).toList();
  }

  void announce() {
    List<Long> tenants = tenantsHere(env);
    if ((tenants.size() != announced.size() || !announced.containsAll(tenants))
        && Lifelines.isSmallGrid(members)) {
      announced = Set.copyOf(tenants);
      var news = StealingMessage.newBuilder().setMoved(true);
      members
          .sample(Lifelines.SMALL_GRID, _ -> true)
          .forEach(member -> StealingMessages.send(env, member.peer(), news));
    }
  }

  void heard(PeerId peer, List<Long> tenants) {
    named = null;
    Told before =
        tenants.isEmpty()
            ? told.remove(peer)
            : told.put(
                peer, new Told(tenants.stream().limit(MAX_TENANTS).toList(), env.clock().nowMs()));
    if (before != null) {
      sent.keySet().removeIf(it -> it.peer().equals(peer) && isEnded(it, before, tenants));
    }
  }

  private void note(Sent work, long readyMs) {
    sent.values().removeIf(it -> !isRecent(it));
    sent.put(work, new Times(readyMs, env.clock().nowMs()));
    named = null;
  }

  private static boolean isEnded(Sent it, Told before, List<Long> now) {
    long researcher = it.researcher().key().a();
    return before.tenants().contains(researcher) && !now.contains(researcher);
  }

  /** The peer is being sent the researcher's work. Says for how long it may yet be starting. */
  long sendsTo(PeerId peer, OwnerId researcher) {
    long startMs = env.workers().tenants().startMs();
    if (startMs == 0 || peer.equals(env.self().peer())) {
      return 0;
    }
    long nowMs = env.clock().nowMs();
    Times before = sent.get(new Sent(peer, researcher));
    long readyMs =
        !has(peer, researcher)
            ? nowMs + Timings.STARTS_OF_PATIENCE * startMs
            : before == null ? nowMs : before.readyMs();
    note(new Sent(peer, researcher), readyMs);
    return Math.max(0, readyMs - nowMs);
  }

  /** The peer has lent this one a task that it spawned. */
  void hosts(PeerId peer, OwnerId researcher) {
    if (env.workers().tenants().startMs() > 0 && !peer.equals(env.self().peer())) {
      note(new Sent(peer, researcher), env.clock().nowMs());
    }
  }

  /** The peer has not taken that work after all. */
  void refusedBy(PeerId peer, OwnerId researcher) {
    sent.remove(new Sent(peer, researcher));
  }

  boolean has(PeerId peer, OwnerId researcher) {
    if (peer.equals(env.self().peer())) {
      return env.workers().tenants().all().contains(researcher);
    }
    Told word = told.get(peer);
    Times times = sent.get(new Sent(peer, researcher));
    return (word != null && names(word, researcher)) || (times != null && isRecent(times));
  }

  /** The other live peers that have, or are about to. */
  List<PeerId> of(OwnerId researcher) {
    Set<PeerId> peers = new LinkedHashSet<>();
    told.forEach((peer, word) -> {
      if (names(word, researcher)) {
        peers.add(peer);
      }
    });
    sent.forEach((it, times) -> {
      if (it.researcher().equals(researcher) && isRecent(times)) {
        peers.add(it.peer());
      }
    });
    return peers.stream().filter(members::isAlive).toList();
  }

  /** It is asked of each waiting root at each event, and mostly answered without a search. */
  boolean hasAny(OwnerId researcher) {
    if (named == null) {
      named = new HashSet<>();
      for (Told word : told.values()) {
        named.addAll(word.tenants());
      }
      for (Sent it : sent.keySet()) {
        named.add(it.researcher().key().a());
      }
    }
    return named.contains(researcher.key().a()) && !of(researcher).isEmpty();
  }

  private boolean names(Told word, OwnerId researcher) {
    return word.tenants().contains(researcher.key().a())
        && (Lifelines.isSmallGrid(members) || word.atMs() > env.clock().nowMs() - TOLD_MS);
  }

  private boolean isRecent(Times times) {
    return times.lastMs() > env.clock().nowMs() - SENT_MS;
  }
}
