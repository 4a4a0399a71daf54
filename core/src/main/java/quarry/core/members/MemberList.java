package quarry.core.members;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.MembersMessage.Entry;
import quarry.wire.MembersMessage.ShortEntry;

/** This peer's own view of the grid. */
final class MemberList {
  static final int MIN_BEAT_MS = 1000;
  static final int MAX_BEAT_MS = 2000;

  static final int MAX_MACHINES_PER_OWNER = Identity.USUAL_MACHINES;

  /** Up to here a grid is small: its peers may drop each other without a full verdict. */
  private static final int SMALL_GRID = 128;

  private final Env env;
  private final Rosters shared;
  private final Map<String, Integer> liveByCampus = new TreeMap<>();
  private Roster roster = Roster.EMPTY;
  private long changes;

  MemberList(Env env, Rosters shared) {
    this.env = env;
    this.shared = shared;
  }

  void open() {
    roster = shared.open(env.self().peer(), liveByCampus);
  }

  Roster roster() {
    return roster;
  }

  Map<String, Integer> liveByCampus() {
    return liveByCampus;
  }

  boolean isSmall() {
    return roster.live <= SMALL_GRID;
  }

  /** Whether the list has ever been long enough for a peer to stay out of it. */
  boolean mayOmitPeers() {
    return roster.size > SMALL_GRID;
  }

  /** A small list is copied in no time. */
  boolean isWorthSaving() {
    return !isSmall() && shared.mayBeSaved();
  }

  /** How many listings have been put or removed. */
  long changes() {
    return changes;
  }

  /** How many owners must find a peer silent before everyone believes it. */
  int quorum() {
    return Math.clamp((roster.liveOwners + 1) / 2, 1, Listing.MAX_WITNESSES);
  }

  /** A large grid has more news and more hops, and beats more slowly to stay cheap. */
  int beatMs() {
    return Math.min(MAX_BEAT_MS, MIN_BEAT_MS + roster.live / 2);
  }

  Listing verify(Entry entry) {
    return shared.verify(entry, env.trust().signatures());
  }

  Listing verifyUnlisted(Entry entry) {
    Listing listing = verify(entry);
    Malformed.unless(listing.isUnlisted() && listing.witnesses == 0, "a listed peer is registered");
    return listing;
  }

  /**
   * Null if it cannot be made whole from this list: a signer is unknown, or the signatures fail.
   */
  @Nullable Listing verify(ShortEntry entry) {
    Listing held =
        roster.get(entry.getSignatures(0).getPosition(), entry.getSignatures(0).getTag());
    Listing recalled = held == null ? null : shared.recall(held.peer(), entry);
    Entry whole = recalled == null ? Listing.expand(entry, roster) : null;
    try {
      return whole == null ? recalled : verify(whole);
    } catch (Malformed e) {
      return null;
    }
  }

  @Nullable Listing get(PeerId peer) {
    Listing hint = shared.locate(peer);
    Listing listing = hint == null ? null : roster.get(hint.position, hint.tag);
    return listing != null && listing.peer().equals(peer) ? listing : null;
  }

  /** As {@link #get}, but null too if the list only says to ask the peer's registrars. */
  @Nullable Listing standing(PeerId peer) {
    Listing listing = get(peer);
    return listing == null || listing.kind == Listing.Kind.WITHDRAWN ? null : listing;
  }

  boolean isAlive(PeerId peer) {
    Listing listing = get(peer);
    return listing != null && listing.alive;
  }

  /** Replaces the machine's listing. Refuses a machine for which its owner has no room. */
  boolean put(Listing listing) {
    Listing old = roster.get(listing.position, listing.tag);
    if (listing.isUnlisted()
        || (old == null ? !makeRoom(listing) : !old.peer().equals(listing.peer()))) {
      return false;
    }
    change(listing.position, old, shared.keep(listing));
    return true;
  }

  private boolean makeRoom(Listing listing) {
    Listing elsewhere = shared.locate(listing.peer());
    if (isObsolete(listing) || (elsewhere != null && elsewhere.position != listing.position)) {
      return false;
    }
    List<Listing> machines = roster.machinesAt(listing.position);
    if (machines.size() < listing.member().identity().maxMachines()
        || listing.peer().equals(env.self().peer())) {
      return true;
    }
    Listing oldest =
        machines.stream()
            .filter(machine -> !machine.alive)
            .min(Comparator.comparingLong(machine -> machine.version))
            .orElse(null);
    if (oldest == null || (!listing.alive && listing.version <= oldest.version)) {
      env.monitor().count("members_machines_refused", 1);
      return false;
    }
    remove(oldest);
    return true;
  }

  private boolean isObsolete(Listing listing) {
    return !listing.peer().equals(env.self().peer())
        && (env.trust().isRevoked(listing.member().identity())
            || (!listing.alive && env.trust().isExpired(listing.member().identity())));
  }

  /** Drops the revoked, and the gone whose certificates have expired, from part of the list. */
  void sweep(Roster part) {
    part.forEach(listing -> {
      if (isObsolete(listing)) {
        remove(listing);
      }
    });
  }

  void remove(Listing listing) {
    change(listing.position, listing, null);
    shared.dropped(listing.peer());
  }

  private void change(long position, @Nullable Listing old, @Nullable Listing fresh) {
    roster = roster.replace(position, old, fresh, shared);
    changes++;
    countLive(old, -1);
    countLive(fresh, 1);
  }

  private void countLive(@Nullable Listing listing, int change) {
    if (listing != null && listing.alive) {
      String campus = listing.member().identity().campus();
      if (liveByCampus.merge(campus, change, Integer::sum) == 0) {
        liveByCampus.remove(campus);
      }
    }
  }

  /** Draws from the listed peers alone. */
  List<Member> sample(int count, Predicate<Member> wanted) {
    return new Draw(env, roster, Samples.Sample.NOBODY).take("", count, wanted);
  }

  ClosestPeers picker(Hash key, int count, Predicate<Member> wanted) {
    return new ClosestPeers(
        roster,
        key,
        count,
        member -> env.trust().reliesOn(member.identity()) && wanted.test(member));
  }
}
