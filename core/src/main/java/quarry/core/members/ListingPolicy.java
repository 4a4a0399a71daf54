package quarry.core.members;

import java.util.Collections;
import java.util.List;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;

/**
 * Decides whether this peer is in the list. A steady one is. A casual one is while the list is
 * short, while it keeps a job, or if its registrars cannot serve it. It leaves the list only when
 * it starts or wakes, or has been relieved of its duties, since by then it has no role that others
 * count on.
 */
final class ListingPolicy {

  /** Places are filled over about so many beats, which is longer than the news of it takes. */
  private static final int BEATS_TO_FILL = 8;

  /** Dead registrars must have had time to be buried, also by a side that doubts itself. */
  private static final long STRANDED_MS = 60_000;

  private static final long STRANDED_PER_PEER_MS = 200;
  private static final long OFFLINE_MS = 30_000;

  enum State {
    /** It is in its own list, and tells nobody so until it knows how long the grid's is. */
    UNDECIDED,
    LISTED,
    UNLISTED
  }

  private final Env env;
  private final MemberList list;
  private final UnlistedEstimate unlistedEstimate;
  private State state = State.UNDECIDED;
  private long registeredMs;
  private long heardMs;

  ListingPolicy(Env env, MemberList list, UnlistedEstimate unlistedEstimate) {
    this.env = env;
    this.list = list;
    this.unlistedEstimate = unlistedEstimate;
  }

  State state() {
    return state;
  }

  boolean isListed() {
    return state == State.LISTED;
  }

  boolean isUnlisted() {
    return state == State.UNLISTED;
  }

  void become(State next) {
    state = next;
    registeredMs = env.clock().nowMs();
  }

  /** Some peer has been heard from, so this one is not offline. */
  void heard() {
    long nowMs = env.clock().nowMs();
    registeredMs = nowMs - heardMs > OFFLINE_MS ? nowMs : registeredMs;
    heardMs = nowMs;
  }

  /** For an unlisted peer, once a beat. Each draws a lot, so that about enough of them enlist. */
  boolean isCalledUp(Listing self) {
    int shortfall = self.shortfall(list.roster().live);
    return shortfall > 0
        && env.random().nextLong(1 + (long) BEATS_TO_FILL * unlistedEstimate.unlisted())
            < shortfall;
  }

  /** For an unlisted peer, once a beat: whether either of its pairs of registrars has failed it. */
  boolean isStranded(List<List<PeerId>> pairs, Neighbours links) {
    long nowMs = env.clock().nowMs();
    List<PeerId> linked = links.neighbours();
    if (nowMs - heardMs > OFFLINE_MS
        || pairs.stream().noneMatch(pair -> Collections.disjoint(pair, linked))) {
      registeredMs = nowMs;
      return false;
    }
    return nowMs - registeredMs > STRANDED_MS + STRANDED_PER_PEER_MS * list.roster().live
        || (pairs.stream().anyMatch(pair -> pair.stream().allMatch(links::isFull))
            // The first few to enlist may make room for the rest.
            && env.random().nextInt(BEATS_TO_FILL) == 0);
  }
}
