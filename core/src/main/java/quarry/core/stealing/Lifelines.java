package quarry.core.stealing;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;

/**
 * The peers that an idle one asks for work: neighbours and recent lenders, or everyone on a small
 * grid. Each either may have work, or has said that it has none and will make an offer when it
 * does.
 */
final class Lifelines {
  /** As many links as a peer keeps open. */
  static final int SMALL_GRID = 64;

  private static final int IN_LARGE_GRID = 24;

  /** A link that is quiet for longer may have been closed. */
  private static final long LINK_MS = 10_000;

  /** A victim may forget a parked request, so one this old is made again in a new idle spell. */
  static final long PARKED_MS = 3_000;

  /** On a small grid it is made again in the same spell too, before the quiet link is closed. */
  private static final long RENEW_MS = 40_000;

  private static final long COLLEAGUE_MS = 300_000;

  private static final class Lifeline {
    final boolean near;
    long parkedMs = Long.MIN_VALUE;

    /** When it last answered or made an offer. */
    long heardMs = Long.MIN_VALUE;

    /** When it last lent this peer a task, borrowed one, or had it check one. */
    long workedWithMs = Long.MIN_VALUE;

    Lifeline(boolean near) {
      this.near = near;
    }
  }

  private final Env env;
  private final Members members;

  /** The one to drop next comes first. */
  private final LinkedHashMap<PeerId, Lifeline> lifelines = new LinkedHashMap<>(4);

  Lifelines(Env env, Members members) {
    this.env = env;
    this.members = members;
  }

  /** The first few entries of a newcomer's list are no small grid: each would cost a dial. */
  static boolean isSmallGrid(Members members) {
    return members.settled() && members.size() <= SMALL_GRID;
  }

  Set<PeerId> peers() {
    return Collections.unmodifiableSet(lifelines.keySet());
  }

  boolean has(PeerId peer) {
    return lifelines.containsKey(peer);
  }

  /** Takes new neighbours, and on a small grid everyone. */
  void lookAround() {
    members.neighbours().forEach(this::meet);
    if (isSmallGrid(members) && lifelines.size() < members.size() - 1) {
      members
          .sample(SMALL_GRID, member -> !has(member.peer()))
          .forEach(member -> meet(member.peer()));
    }
  }

  /** Notes a peer that has just had work to spare. */
  void keep(PeerId peer) {
    Lifeline lifeline = lifelines.containsKey(peer) ? lifelines.get(peer) : open(peer);
    lifeline.parkedMs = Long.MIN_VALUE;
    lifeline.heardMs = env.clock().nowMs();
    lifelines.putLast(peer, lifeline);
    while (lifelines.size() > capacity()) {
      lifelines.pollFirstEntry();
    }
  }

  /** Notes a peer that has tasks of a job whose files are here. */
  void workedWith(PeerId peer) {
    keep(peer);
    Objects.requireNonNull(lifelines.get(peer)).workedWithMs = env.clock().nowMs();
  }

  Optional<PeerId> anyColleague() {
    List<PeerId> all = lifelines.keySet().stream().filter(this::isColleague).toList();
    return all.isEmpty()
        ? Optional.empty()
        : Optional.of(all.get(env.random().nextInt(all.size())));
  }

  boolean isColleague(PeerId peer) {
    Lifeline lifeline = lifelines.get(peer);
    return lifeline != null && lifeline.workedWithMs > env.clock().nowMs() - COLLEAGUE_MS;
  }

  /** Notes that the peer will make an offer when it has work. */
  void parkedAt(PeerId peer, boolean answered) {
    Lifeline lifeline = lifelines.get(peer);
    if (lifeline != null) {
      lifeline.parkedMs = env.clock().nowMs();
      lifeline.heardMs = answered ? lifeline.parkedMs : lifeline.heardMs;
    }
  }

  /** Any of them may have work again. */
  void unpark() {
    lifelines.values().forEach(lifeline -> lifeline.parkedMs = Long.MIN_VALUE);
  }

  void drop(PeerId peer) {
    lifelines.remove(peer);
  }

  /**
   * One that may have work, on this campus if there is one. Otherwise at random: going back to the
   * last lender drains it down to its smallest tasks.
   *
   * @param quick only one whose link is open, as a loan that comes late finds its core taken
   */
  @Nullable PeerId draw(
      long idleSinceMs, boolean quick, boolean nearFirst, Predicate<PeerId> except) {
    long nowMs = env.clock().nowMs();
    boolean small = isSmallGrid(members);
    long staleMs = Math.max(idleSinceMs - PARKED_MS, small ? nowMs - RENEW_MS : Long.MIN_VALUE);
    PeerId drawn = null;
    boolean near = false;
    int open = 0;
    for (Map.Entry<PeerId, Lifeline> entry : lifelines.entrySet()) {
      Lifeline lifeline = entry.getValue();
      boolean isNear = nearFirst && lifeline.near;
      if (lifeline.parkedMs <= staleMs
          && (isNear || !near)
          && (!quick || small || lifeline.heardMs > nowMs - LINK_MS)
          && !except.test(entry.getKey())) {
        open = isNear == near ? open + 1 : 1;
        near = isNear;
        drawn = env.random().nextInt(open) == 0 ? entry.getKey() : drawn;
      }
    }
    return drawn;
  }

  private void meet(PeerId peer) {
    if (lifelines.size() < capacity() && !has(peer)) {
      lifelines.putFirst(peer, open(peer));
    }
  }

  private Lifeline open(PeerId peer) {
    Member member = members.find(peer);
    return new Lifeline(member != null && member.identity().campus().equals(env.self().campus()));
  }

  private int capacity() {
    return isSmallGrid(members) ? SMALL_GRID : IN_LARGE_GRID;
  }
}
