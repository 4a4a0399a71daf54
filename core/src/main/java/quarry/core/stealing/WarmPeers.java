package quarry.core.stealing;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.wire.StealingMessage;

/**
 * Which peers have a worker for which researcher. A peer says so in its requests for work, and on a
 * small grid tells everyone of each change. It also shows so by lending, borrowing or asking for a
 * check, which makes it a <em>host</em>. It is a hint, which only saves starts and fetches.
 */
final class WarmPeers {
  /** A peer that names more is believed for no more, so it cannot draw everyone's work. */
  private static final int MAX_TENANTS = 16;

  private static final int MAX_PEERS = 2 * Lifelines.SMALL_GRID;

  private static final int MAX_JOBS = 32;
  private static final int MAX_PEERS_OF_A_JOB = 32;

  /** On a large grid nobody tells of a worker's end. An idle one lasts this long. */
  private static final long TOLD_MS = 60_000;

  /** Work that was sent to a peer may wait so long for its turn there. */
  private static final long SENT_MS = 10_000;

  /** On a large grid, a host is taken to stay one for so long after its last sign. */
  private static final long HOST_MS = 120_000;

  private record Told(List<Long> tenants, long atMs) {}

  private record JobOf(OwnerId researcher, Hash id) {}

  private record Sent(PeerId peer, OwnerId researcher) {}

  private record Times(long readyMs, long untilMs, long hostsUntilMs) {}

  private final Env env;
  private final Members members;
  private final Lru<PeerId, Told> told = new Lru<>(MAX_PEERS);
  private final Lru<Sent, Times> sent = new Lru<>(MAX_PEERS);

  /**
   * By job: the peers that have loaded it, for a loan or a check that this one took part in, and
   * whether each hosts it.
   */
  private final Lru<JobOf, Lru<PeerId, Boolean>> loaded = new Lru<>(MAX_JOBS);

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
    if (!Lifelines.isSmallGrid(members)) {
      return;
    }
    List<Long> tenants = tenantsHere(env);
    if (tenants.size() != announced.size() || !announced.containsAll(tenants)) {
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

  private void note(Sent work, long readyMs, boolean hosts) {
    sent.values().removeIf(it -> !isRecent(it));
    boolean isSmall = Lifelines.isSmallGrid(members);
    long untilMs = env.clock().nowMs() + (isSmall ? SENT_MS : hosts ? HOST_MS : TOLD_MS);
    Times before = sent.getOrDefault(work, new Times(0, untilMs, Long.MIN_VALUE));
    sent.put(
        work,
        new Times(
            readyMs, Math.max(untilMs, before.untilMs()), hosts ? untilMs : before.hostsUntilMs()));
    named = null;
  }

  /** With free starts, any peer of a small grid is as good as another. */
  private boolean isWorthNoting(PeerId peer) {
    return !peer.equals(env.self().peer())
        && (env.workers().tenants().startMs() > 0 || members.size() > Lifelines.SMALL_GRID);
  }

  private static boolean isEnded(Sent it, Told before, List<Long> now) {
    long researcher = it.researcher().key().a();
    return before.tenants().contains(researcher) && !now.contains(researcher);
  }

  /** The peer is being sent the researcher's work. Says for how long it may yet be starting. */
  long sendsTo(PeerId peer, Job job, boolean isLoan) {
    if (!isWorthNoting(peer)) {
      return 0;
    }
    noteLoad(peer, job, isLoan);
    OwnerId researcher = job.owner();
    long startMs = env.workers().tenants().startMs();
    long nowMs = env.clock().nowMs();
    Times before = sent.get(new Sent(peer, researcher));
    long readyMs =
        !has(peer, researcher)
            ? nowMs + Timings.STARTS_OF_PATIENCE * startMs
            : before == null ? nowMs : before.readyMs();
    note(new Sent(peer, researcher), readyMs, isLoan);
    return Math.max(0, readyMs - nowMs);
  }

  void hosts(PeerId peer, Job job) {
    if (isWorthNoting(peer)) {
      noteLoad(peer, job, true);
      hosts(peer, job.owner());
    }
  }

  private void noteLoad(PeerId peer, Job job, boolean hosts) {
    loaded
        .computeIfAbsent(new JobOf(job.owner(), job.id()), _ -> new Lru<>(MAX_PEERS_OF_A_JOB))
        .merge(peer, hosts, Boolean::logicalOr);
  }

  /**
   * Those of {@link #of} that need not load and compile the job either. It names none for a
   * researcher's only job, which all of those have. Nor does it for one that has spread while it
   * {@code mayTakeAll} of them: each thief would name only its lender, who would check them all.
   */
  List<PeerId> withLoaded(Job job, boolean mayTakeAll) {
    Lru<PeerId, Boolean> peers = loaded.get(new JobOf(job.owner(), job.id()));
    long jobs = loaded.keySet().stream().filter(it -> it.researcher().equals(job.owner())).count();
    return peers == null || jobs == 1 || (mayTakeAll && peers.containsValue(true))
        ? List.of()
        : of(job.owner()).stream().filter(peers::containsKey).toList();
  }

  /** The peer runs the researcher's tasks. */
  void hosts(PeerId peer, OwnerId researcher) {
    if (isWorthNoting(peer)) {
      note(new Sent(peer, researcher), env.clock().nowMs(), true);
    }
  }

  /** Those of {@link #of} that are not only checkers, or only warm from earlier work. */
  List<PeerId> hostsOf(OwnerId researcher) {
    long nowMs = env.clock().nowMs();
    return sent.entrySet().stream()
        .filter(it -> it.getKey().researcher().equals(researcher))
        .filter(it -> it.getValue().hostsUntilMs() > nowMs)
        .map(it -> it.getKey().peer())
        .filter(members::isAlive)
        .toList();
  }

  /** The peer has not taken that work after all. A host is only busy. */
  void refusedBy(PeerId peer, OwnerId researcher) {
    sent.computeIfPresent(
        new Sent(peer, researcher), (_, it) -> it.hostsUntilMs() > env.clock().nowMs() ? it : null);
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
    return times.untilMs() > env.clock().nowMs();
  }
}
