package quarry.core.checks;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.members.Abilities;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.wire.CheckMessage;

/**
 * The peers that this one has drawn to check its jobs of one runtime, and has not used yet. Each
 * draw is used exactly once. A peer that claims to be free can so change which batch it gets, but
 * not how many.
 *
 * <p>Draws come from a small pool that is replaced one by one, so that links stay open and job code
 * stays warm, yet no pairing lasts.
 */
final class CheckerDraw {
  private static final int POOL_SIZE = 10;

  /** Each checker of a host comes to fetch all the inputs that this host reads again and again. */
  private static final int POOL_SIZE_FOR_LARGE_INPUTS = 3;

  /** A host has a card for each core, so that all give the same part of their time. */
  private static final int MAX_CARDS_EACH = 4;

  /** A draw that has lost so many times to one that could start sooner is used as it is. */
  private static final int MAX_PASSES = 16;

  /** More than an honest witness lets pass with no audit. */
  private static final int ITEMS_PER_WITNESS = 100;

  /** One turn of one peer as a checker. */
  record Card(Member member, int passes) {
    boolean isOverdue() {
      return passes >= MAX_PASSES;
    }
  }

  private final Env env;
  private final Members members;
  private final String runtime;
  private final boolean isForLargeInputs;
  private final List<Member> pool = new ArrayList<>();
  private final List<Card> cards = new ArrayList<>();

  /** Peers that have no room or have let a check wait, and until when they are not drawn. */
  private final Lru<PeerId, Long> benchedMs = new Lru<>(4 * POOL_SIZE);

  /**
   * Hosts that have said that a check must wait there, and until when their cards are kept back.
   */
  private final Lru<PeerId, Long> busyMs = new Lru<>(2 * POOL_SIZE);

  private final Lru<PeerId, Integer> cores = new Lru<>(4 * POOL_SIZE);

  /** Peers that have been outbid since their last check. */
  private final Lru<PeerId, Boolean> outbid = new Lru<>(2 * POOL_SIZE);

  private long replacedMs;
  private @Nullable Supplier<List<PeerId>> hosts;

  /** The witness that is shown every batch for now, and how many items it has seen. */
  private @Nullable Member witness;

  private int shown;

  CheckerDraw(Env env, Members members, String runtime) {
    this(env, members, runtime, false);
  }

  CheckerDraw(Env env, Members members, String runtime, boolean isForLargeInputs) {
    this.isForLargeInputs = isForLargeInputs;
    this.env = env;
    this.members = members;
    this.runtime = runtime;
  }

  /** All draws are from those whom this names, and not from the whole grid. */
  CheckerDraw among(Supplier<List<PeerId>> hosts) {
    this.hosts = hosts;
    return this;
  }

  /** How many different people a draw could give, up to {@code most}. */
  int count(int most, Predicate<Identity> wanted) {
    return sample(most, it -> wanted.test(it.identity())).size();
  }

  boolean isOfHosts() {
    return hosts != null;
  }

  /** Takes up to {@code count} cards of different people, all of them wanted. */
  List<Card> draw(int count, Predicate<Identity> wanted) {
    refresh();
    Set<Person> taken = new HashSet<>();
    Predicate<Member> fit = it -> wanted.test(it.identity()) && !taken.contains(it.person());
    List<Card> drawn = new ArrayList<>();
    for (Predicate<Member> now : List.of(fit.and(it -> isOver(busyMs, it)), fit)) {
      for (Iterator<Card> each = cards.iterator(); each.hasNext() && drawn.size() < count; ) {
        Card card = each.next();
        if (now.test(card.member())) {
          each.remove();
          taken.add(card.member().person());
          drawn.add(card);
        }
      }
    }
    if (drawn.isEmpty()) {
      sample(count, fit).forEach(member -> drawn.add(new Card(member, 0)));
    }
    if (drawn.isEmpty() && !isOfHosts()) {
      members.sampleFurther();
    }
    return drawn;
  }

  /** Past the pool, which is too small for so many. */
  List<Card> drawMany(int count, Predicate<Identity> wanted) {
    List<Member> many = sample(count, it -> wanted.test(it.identity()));
    return many.isEmpty() ? draw(count, wanted) : many.stream().map(it -> new Card(it, 0)).toList();
  }

  /** The same witness as last time, if it will do: only it can tell how long ago an audit was. */
  List<Card> drawWitness(Predicate<Identity> wanted) {
    if (witness != null && !isGone(witness) && wanted.test(witness.identity())) {
      return List.of(new Card(witness, 0));
    }
    List<Card> drawn = draw(1, wanted);
    witness = drawn.isEmpty() ? null : drawn.getFirst().member();
    shown = 0;
    return drawn;
  }

  /** A witness may be one that audits nothing, so it is replaced when it must have audited. */
  void witnessed(PeerId peer, int items) {
    if (isWitness(peer)) {
      shown += items;
      witness = shown >= ITEMS_PER_WITNESS ? null : witness;
    }
  }

  private boolean isWitness(PeerId peer) {
    return witness != null && witness.peer().equals(peer);
  }

  /** Returns a card that was not used. */
  void putBack(Card card) {
    cards.addFirst(new Card(card.member(), card.passes() + 1));
  }

  /**
   * Its peer had no core after all. Were the draw spent, one that never says so would check more
   * than others. But it comes back only once for each check, or a peer could pick among batches.
   */
  void outbid(Card card) {
    if (outbid.put(card.member().peer(), true) == null) {
      putBack(card);
    }
  }

  void checked(PeerId peer) {
    outbid.remove(peer);
  }

  /** What a checker says of itself with each answer. Only a draw among hosts heeds it. */
  void heard(PeerId peer, CheckMessage answer) {
    if (isOfHosts()) {
      cores.put(peer, Math.clamp(answer.getCores(), 1, MAX_CARDS_EACH));
      busyMs.put(peer, env.clock().nowMs() + Integer.toUnsignedLong(answer.getWaitMs()));
      if (answer.getFullMs() > 0) {
        bench(peer, answer.getFullMs());
      }
    }
  }

  /** A host is soon asked again, since whoever stands in for it must load the job. */
  void refused(PeerId peer) {
    bench(peer, (isOfHosts() ? 1 : POOL_SIZE) * Timings.POOL_MS);
  }

  /** The peer has kept a check waiting, or has not done it. */
  void bench(PeerId peer) {
    bench(peer, POOL_SIZE * Timings.POOL_MS);
  }

  void bench(PeerId peer, long forMs) {
    benchedMs.merge(peer, env.clock().nowMs() + forMs, Math::max);
    witness = isWitness(peer) ? null : witness;
    pool.removeIf(member -> member.peer().equals(peer));
    cards.removeIf(card -> card.member().peer().equals(peer));
  }

  /** Loans mostly stay on a campus, whose machines are the likeliest to share a bug. */
  private List<Member> sample(int count, Predicate<Member> wanted) {
    if (hosts == null) {
      return members.sampleWith(runtime, count, wanted);
    }
    List<PeerId> peers = new ArrayList<>(hosts.get());
    Collections.shuffle(peers, env.random());
    Set<Person> taken = new HashSet<>(Set.of(env.self().person()));
    return peers.stream()
        .map(members::find)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(it -> it.identity().campus().equals(env.self().campus())))
        .filter(it -> it.abilities().has(runtime) || it.abilities().equals(Abilities.UNSAID))
        .filter(it -> env.trust().reliesOn(it.identity()) && isOver(benchedMs, it))
        .filter(it -> wanted.test(it) && taken.add(it.person()))
        .limit(count)
        .toList();
  }

  private boolean isOver(Lru<PeerId, Long> untilMs, Member member) {
    return untilMs.getOrDefault(member.peer(), Long.MIN_VALUE) <= env.clock().nowMs();
  }

  private void refresh() {
    if (hosts != null) {
      List<PeerId> peers = hosts.get();
      pool.removeIf(member -> !peers.contains(member.peer()));
      cards.removeIf(card -> !peers.contains(card.member().peer()));
    }
    pool.removeIf(this::isGone);
    cards.removeIf(card -> isGone(card.member()));
    long nowMs = env.clock().nowMs();
    if (pool.isEmpty()) {
      replacedMs = nowMs;
    } else if (nowMs - replacedMs
        >= (isOfHosts() || isForLargeInputs ? Timings.HOSTS_POOL_MS : Timings.POOL_MS)) {
      replacedMs = nowMs;
      pool.removeFirst();
    }
    if (cards.size() >= Math.max(1, pool.size())) {
      return;
    }
    Set<Person> taken = new HashSet<>(Set.of(env.self().person()));
    pool.forEach(member -> taken.add(member.person()));
    int size = isForLargeInputs ? POOL_SIZE_FOR_LARGE_INPUTS : POOL_SIZE;
    pool.addAll(
        sample(size - pool.size(), it -> !taken.contains(it.person()) && isOver(benchedMs, it)));
    List<Card> round = new ArrayList<>();
    for (Member member : pool) {
      round.addAll(Collections.nCopies(cores.getOrDefault(member.peer(), 1), new Card(member, 0)));
    }
    Collections.shuffle(round, env.random());
    cards.addAll(round);
  }

  private boolean isGone(Member member) {
    return !members.isAlive(member.peer()) || !env.trust().reliesOn(member.identity());
  }
}
