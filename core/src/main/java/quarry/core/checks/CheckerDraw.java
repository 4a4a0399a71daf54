package quarry.core.checks;

import java.util.ArrayList;
import java.util.Collections;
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
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.stealing.Crew;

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

  private static final double WIDENING = 1.4;

  /** A crew is widened until a host has so many others to draw from. */
  private static final int MIN_POOL = 4;

  /** For so long, a crew that seems empty may only be one whose names have yet to come. */
  private static final long NAMES_MS = 5_000;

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

  /** Peers that have lately let a check wait, and until when they are left out of the pool. */
  private final Lru<PeerId, Long> benchedMs = new Lru<>(POOL_SIZE);

  /** Peers that have been outbid since their last check. */
  private final Lru<PeerId, Boolean> outbid = new Lru<>(2 * POOL_SIZE);

  private long replacedMs;
  private Crew crew = Crew.WHOLE_GRID;

  private @Nullable Supplier<List<PeerId>> only;

  /** How many times the crew it draws from. */
  private double reach = 1;

  private long widenedMs;
  private long narrowsFromMs = Long.MIN_VALUE;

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
    widenedMs = env.clock().nowMs();
  }

  /** Later draws are from this crew. */
  CheckerDraw from(Crew crew) {
    this.crew = crew;
    return this;
  }

  /** All draws are from those whom this names, unless they are benched. */
  CheckerDraw among(Supplier<List<PeerId>> peers) {
    only = peers;
    return this;
  }

  /** How many different people a draw could give, up to {@code most}. */
  int count(int most, Predicate<Identity> wanted) {
    return sample(most, it -> wanted.test(it.identity())).size();
  }

  boolean isWarm() {
    return only != null;
  }

  boolean isOfCrew() {
    return !crew.isWholeGrid();
  }

  /** Takes up to {@code count} cards of different people, all of them wanted. */
  List<Card> draw(int count, Predicate<Identity> wanted) {
    refresh();
    Set<Person> taken = new HashSet<>();
    Predicate<Member> fit = it -> wanted.test(it.identity()) && !taken.contains(it.person());
    List<Card> drawn = new ArrayList<>();
    for (Iterator<Card> each = cards.iterator(); each.hasNext() && drawn.size() < count; ) {
      Card card = each.next();
      if (fit.test(card.member())) {
        each.remove();
        taken.add(card.member().person());
        drawn.add(card);
      }
    }
    if (drawn.isEmpty()) {
      sample(count, fit).forEach(member -> drawn.add(new Card(member, 0)));
    }
    if (drawn.isEmpty()) {
      if (sample(MIN_POOL, _ -> true).size() == MIN_POOL) {
        // They are enough, and it is this batch that has used them all up.
        narrowsFromMs = env.clock().nowMs() + Timings.WIDENED_MS;
      }
      widen();
      if (crew.times(reach).isWholeGrid()) {
        members.sampleFurther();
      }
    }
    return drawn;
  }

  /** Straight from the grid or the crew, since a pool is too small for so many. */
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

  /** A warm peer is soon asked again, since whoever stands in for it must start a worker. */
  void refused(PeerId peer) {
    bench(peer, (isWarm() ? 1 : POOL_SIZE) * Timings.POOL_MS);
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

  private List<Member> sample(int count, Predicate<Member> wanted) {
    if (only == null) {
      return crew.times(reach).sample(members, env.random(), runtime, count, wanted);
    }
    List<PeerId> peers = new ArrayList<>(only.get());
    Collections.shuffle(peers, env.random());
    Set<Person> taken = new HashSet<>(Set.of(env.self().person()));
    return peers.stream()
        .map(members::find)
        .filter(Objects::nonNull)
        .filter(it -> it.abilities().has(runtime) && env.trust().reliesOn(it.identity()))
        .filter(it -> isOffBench(it) && wanted.test(it) && taken.add(it.person()))
        .limit(count)
        .toList();
  }

  /** Too few of the crew can be had. All hosts of a job turn to the same next members. */
  private void widen() {
    long nowMs = env.clock().nowMs();
    Crew reached = crew.times(reach);
    if (nowMs - widenedMs >= Timings.TICK_MS
        && !reached.isWholeGrid()
        && (nowMs - widenedMs >= NAMES_MS
            || !reached.sample(members, env.random(), "", 1, _ -> true).isEmpty())) {
      widenedMs = nowMs;
      reach *= WIDENING;
    }
  }

  /**
   * Each member beyond the crew must fetch the job, so they are left once the nearer ones will do.
   */
  private void narrow() {
    long nowMs = env.clock().nowMs();
    while (reach > 1
        && nowMs >= narrowsFromMs
        && crew.times(reach / WIDENING)
                .sample(members, env.random(), runtime, MIN_POOL, this::isOffBench)
                .size()
            == MIN_POOL) {
      reach = Math.max(1, reach / WIDENING);
    }
  }

  private boolean isOffBench(Member member) {
    return benchedMs.getOrDefault(member.peer(), Long.MIN_VALUE) <= env.clock().nowMs();
  }

  private void refresh() {
    narrow();
    if (only != null) {
      List<PeerId> peers = only.get();
      pool.removeIf(member -> !peers.contains(member.peer()));
      cards.removeIf(card -> !peers.contains(card.member().peer()));
    }
    pool.removeIf(this::isGone);
    cards.removeIf(card -> isGone(card.member()));
    long nowMs = env.clock().nowMs();
    if (pool.isEmpty()) {
      replacedMs = nowMs;
    } else if (nowMs - replacedMs
        >= (isOfCrew() || isForLargeInputs ? Timings.CREW_POOL_MS : Timings.POOL_MS)) {
      replacedMs = nowMs;
      pool.removeFirst();
    }
    if (cards.size() >= Math.max(1, pool.size())) {
      return;
    }
    Set<Person> taken = new HashSet<>(Set.of(env.self().person()));
    pool.forEach(member -> taken.add(member.person()));
    int size = isForLargeInputs ? POOL_SIZE_FOR_LARGE_INPUTS : POOL_SIZE;
    pool.addAll(sample(size - pool.size(), it -> !taken.contains(it.person()) && isOffBench(it)));
    if (isOfCrew() && pool.size() < MIN_POOL && sample(MIN_POOL, _ -> true).size() < MIN_POOL) {
      widen();
    }
    List<Member> round = new ArrayList<>(pool);
    Collections.shuffle(round, env.random());
    round.forEach(member -> cards.add(new Card(member, 0)));
  }

  private boolean isGone(Member member) {
    return !crew.times(reach * WIDENING).contains(member.owner())
        || !members.isAlive(member.peer())
        || !env.trust().reliesOn(member.identity());
  }
}
