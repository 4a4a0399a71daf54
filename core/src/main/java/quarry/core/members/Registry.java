package quarry.core.members;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.transport.LinkRules;
import quarry.model.Malformed;
import quarry.wire.MembersMessage.Beat;
import quarry.wire.MembersMessage.Notices;
import quarry.wire.MembersMessage.SegmentAnswer;
import quarry.wire.MembersMessage.SegmentQuery;

/** The unlisted peers that are registered here. Their beats renew a lease, and fetch the news. */
final class Registry {
  private static final int MAX_REGISTERED = 256;

  /**
   * Those who could be registrars are turned away first, so that they enlist and share the load.
   */
  private static final int MAX_WITH_DIALABLE = 192;

  private static final int LEASE_BEATS = Registrars.PER_PEER + 2;
  private static final int NEWS_KEPT = 1024;

  private static final class Lease {
    Listing listing;
    long untilMs;

    /** How many items of news there had been at its last beat. */
    long told;

    Lease(Listing listing, long told) {
      this.listing = listing;
      this.told = told;
    }
  }

  private final Env env;
  private final MemberList list;
  private final Map<PeerId, Lease> leases = new LinkedHashMap<>();
  private final Deque<Listing> news = new ArrayDeque<>(0);
  private long newsCount;

  Registry(Env env, MemberList list) {
    this.env = env;
    this.list = list;
  }

  int size() {
    return leases.size();
  }

  /**
   * Those for whom this is the first registrar by position, so that each is named by one of its
   * four.
   */
  Stream<PeerId> ofOwnSegment() {
    if (leases.isEmpty() || Registrars.count(list.roster()) == 0) {
      return Stream.empty();
    }
    int rank = Registrars.rankAt(list.roster(), Listing.positionOf(env.self().owner()));
    Arc own = Registrars.segment(list.roster(), rank);
    return listings().filter(it -> own.contains(it.position)).map(Listing::peer);
  }

  @Nullable Listing get(PeerId peer) {
    Lease lease = leases.isEmpty() ? null : leases.get(peer);
    return lease == null ? null : lease.listing;
  }

  /** Takes a peer's own entry. False if there is no room for it. */
  boolean register(Listing listing) {
    Lease lease = leases.get(listing.peer());
    if (lease != null) {
      lease.listing = listing;
    } else if (hasRoomFor(listing)) {
      leases.put(listing.peer(), new Lease(listing, newsCount));
    } else {
      env.monitor().count("members_registrations_refused", 1);
      return false;
    }
    return true;
  }

  private boolean hasRoomFor(Listing listing) {
    long ofOwner = listings().filter(other -> other.position == listing.position).count();
    return ofOwner < MemberList.MAX_MACHINES_PER_OWNER
        && size() < (listing.registers ? MAX_WITH_DIALABLE : MAX_REGISTERED);
  }

  /** The news since the peer's last beat, or null if its present entry is not registered. */
  @Nullable Notices renew(PeerId peer, Beat beat) {
    Lease lease = leases.get(peer);
    if (lease == null
        || !(beat.hasSelf() || beat.getSelfFingerprint() == lease.listing.fingerprint)) {
      return null;
    }
    long beatMs = Math.clamp(beat.getPeriodMs(), list.beatMs(), MemberList.MAX_BEAT_MS);
    lease.untilMs = env.clock().nowMs() + LEASE_BEATS * beatMs;
    Notices.Builder notices = Notices.newBuilder();
    for (var latest = news.descendingIterator(); lease.told++ < newsCount && latest.hasNext(); ) {
      latest.next().addTo(notices);
    }
    lease.told = newsCount;
    return notices.build();
  }

  void noteNews(Listing listing) {
    if (!leases.isEmpty()) {
      newsCount++;
      news.add(listing);
      if (news.size() > NEWS_KEPT) {
        news.remove();
      }
    }
  }

  void remove(PeerId peer) {
    leases.remove(peer);
  }

  void clear() {
    leases.clear();
  }

  /** A beat may wait long behind bulk, on the peer's line or on this one's. */
  void expire() {
    long nowMs = env.clock().nowMs();
    long longestMs = LinkRules.CROWDED_TICKS * LinkRules.TICK_MS;
    leases
        .values()
        .removeIf(lease ->
            nowMs > lease.untilMs
                && (nowMs > lease.untilMs + longestMs
                    || !env.network().isCrowded(lease.listing.peer())));
  }

  SegmentAnswer answer(SegmentQuery query) {
    Malformed.unless(query.getHeldCount() <= Segment.MAX_HELD, "too many entries are held");
    Arc arc = new Arc(query.getFirst(), query.getLast());
    Set<Long> held = new HashSet<>(query.getHeldList());
    SegmentAnswer.Builder answer = SegmentAnswer.newBuilder().setNumber(query.getNumber());
    for (Listing listing : listings().filter(it -> arc.contains(it.position)).toList()) {
      if (held.contains(listing.fingerprint)) {
        answer.addKept(listing.fingerprint);
      } else {
        answer.addEntries(listing.entry());
      }
    }
    return answer.build();
  }

  static void check(SegmentAnswer answer) {
    Malformed.unless(
        answer.getEntriesCount() + answer.getKeptCount() <= MAX_REGISTERED,
        "a registrar names too many peers");
  }

  void checkInvariants() {
    if (size() > MAX_REGISTERED || !listings().allMatch(Listing::isUnlisted)) {
      throw new IllegalStateException("the registry is overfull, or holds a listed peer");
    }
  }

  private Stream<Listing> listings() {
    return leases.values().stream().map(lease -> lease.listing);
  }
}
