package quarry.core.members;

import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.transport.LinkRules;

/** What this peer remembers of the unlisted peers that it deals with. */
final class UnlistedPeerCache {
  private static final int REMEMBERED = 2048;

  /** The way by which a message came stays open for at least this long. */
  private static final long WAY_BACK_MS = (LinkRules.SPARE_AFTER_TICKS - 2) * LinkRules.TICK_MS;

  /** After this long with no sign of a peer, it may have slept and woken elsewhere. */
  private static final long CURRENT_MS = 60_000;

  /** A relay that a third peer suggested is tried for so long, and carries an exchange as long. */
  private static final long SUGGESTED_MS = 2_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  static final class Acquaintance {
    /** With no address or relays, if it has only been heard from. */
    @Nullable Member member;

    /** Whether its registrars, when last asked, did not have it. */
    boolean absent;

    /** When it last showed that it is awake, or was first asked about. */
    long signMs;

    long soughtMs = NEVER;
    private long heardMs = NEVER;
    private long currentMs = NEVER;

    /** When a relay was suggested, unless it has been looked up since. */
    private long suggestedMs = NEVER;

    /** Whether the ways in its entry have failed since a registrar last gave it. */
    boolean hasFailed;
  }

  private final Clock clock;
  private final Lru<PeerId, Acquaintance> known = new Lru<>(REMEMBERED);

  UnlistedPeerCache(Clock clock) {
    this.clock = clock;
  }

  @Nullable Acquaintance get(PeerId peer) {
    return known.isEmpty() ? null : known.get(peer);
  }

  Acquaintance of(PeerId peer) {
    return known.computeIfAbsent(
        peer,
        _ -> {
          Acquaintance stranger = new Acquaintance();
          stranger.signMs = clock.nowMs();
          return stranger;
        });
  }

  void heard(Identity from) {
    Acquaintance it = of(from.peer());
    if (it.member == null) {
      it.member = new Member(from, Member.Presence.UNKNOWN);
    }
    it.absent = false;
    it.signMs = clock.nowMs();
    it.heardMs = it.signMs;
    it.currentMs = isCurrent(it) ? it.signMs : NEVER;
  }

  void suggested(PeerId peer) {
    of(peer).suggestedMs = clock.nowMs();
  }

  /** Whether an exchange has outlasted a suggested relay's turn. It says so once. */
  boolean takeDueLookup(PeerId peer) {
    Acquaintance it = get(peer);
    if (it == null || it.suggestedMs == NEVER || isSuggested(it)) {
      return false;
    }
    it.suggestedMs = NEVER;
    return !isCurrent(it);
  }

  /** A registrar has it now. */
  void found(Member member) {
    Acquaintance it = of(member.peer());
    it.member = member;
    it.hasFailed = false;
    it.absent = false;
    it.signMs = clock.nowMs();
    it.currentMs = it.signMs;
  }

  /** It was drawn from a sample, whose entries may be old, and is worth another try. */
  void drawn(Member member) {
    Acquaintance it = of(member.peer());
    it.absent = false;
    if (!isCurrent(it) && !hasStandingRelays(it)) {
      it.member = member;
    }
  }

  /** No registrar has it. One that has been heard from since they were asked is there anyway. */
  void missed(PeerId peer) {
    Acquaintance it = of(peer);
    it.absent = it.heardMs < it.soughtMs;
    it.hasFailed = true;
    it.currentMs = NEVER;
    if (it.absent && it.member != null) {
      it.member = new Member(it.member.identity(), Member.Presence.UNKNOWN, it.member.abilities());
    }
  }

  void unreachable(PeerId peer) {
    Acquaintance it = get(peer);
    if (it != null) {
      it.hasFailed = true;
      it.signMs = NEVER;
      it.heardMs = NEVER;
      it.suggestedMs = NEVER;
      it.currentMs = NEVER;
    }
  }

  /** Whether a message to it is likely to arrive with no look-up. */
  boolean hasWayTo(Acquaintance it) {
    return isCurrent(it)
        || clock.nowMs() - it.heardMs < WAY_BACK_MS
        || hasStandingRelays(it)
        || isSuggested(it);
  }

  private boolean isSuggested(Acquaintance it) {
    return clock.nowMs() - it.suggestedMs < SUGGESTED_MS;
  }

  /** A peer behind NAT keeps its relays wherever it wakes, and they say at once if it has gone. */
  private static boolean hasStandingRelays(Acquaintance it) {
    return !it.hasFailed
        && it.member != null
        && it.member.presence().address().isEmpty()
        && !it.member.presence().relays().isEmpty();
  }

  private boolean isCurrent(Acquaintance it) {
    return clock.nowMs() - it.currentMs < CURRENT_MS;
  }
}
