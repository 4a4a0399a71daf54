package quarry.core.members;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.MembersMessage.Entry;
import quarry.wire.MembersMessage.ShortEntry;

/** This peer's own view of the grid. */
final class MemberList {
  static final int MAX_MACHINES_PER_OWNER = 64;

  /** Up to here a grid is small: its peers may drop each other without a full verdict. */
  private static final int SMALL_GRID = 128;

  private static final int MAX_SAMPLE_WALK = 512;
  private static final int MAX_FREE_TRIES = 512;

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
    return Math.min(Links.MAX_BEAT_MS, Links.MIN_BEAT_MS + roster.live / 2);
  }

  Listing verify(Entry entry) {
    return shared.verify(entry, env.trust().signatures());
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

  boolean isAlive(PeerId peer) {
    Listing listing = get(peer);
    return listing != null && listing.alive;
  }

  /** Replaces the machine's listing. Refuses a machine for which its owner has no room. */
  boolean put(Listing listing) {
    Listing old = roster.get(listing.position, listing.tag);
    if (old == null ? !makeRoom(listing) : !old.peer().equals(listing.peer())) {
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
    if (machines.size() < MAX_MACHINES_PER_OWNER || listing.peer().equals(env.self().peer())) {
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

  private void remove(Listing listing) {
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

  List<Member> sample(int count, Predicate<Member> wanted) {
    return sample(Arc.ALL, "", count, wanted);
  }

  /**
   * A machine without the runtime uses up no try. Else a rare runtime would mostly be left to the
   * walk, in which a member gains by putting many such machines before one that has it.
   */
  List<Member> sample(Arc arc, String runtime, int count, Predicate<Member> anyWanted) {
    Predicate<Member> wanted = member -> member.abilities().has(runtime) && anyWanted.test(member);
    int before = roster.ownersBefore(Group.LIVE, arc.first());
    int owners = roster.live > 1 ? roster.ownersIn(Group.LIVE, arc) : 0;
    int freeTries = MAX_FREE_TRIES;
    List<Member> drawn = new ArrayList<>();
    int tries = 4 * Math.min(count, roster.live) + 4;
    while (tries-- > 0 && drawn.size() < count && owners > 0) {
      int rank = (before + env.random().nextInt(owners)) % roster.liveOwners;
      List<Listing> machines = roster.owner(Group.LIVE, rank);
      Member member = machines.get(env.random().nextInt(machines.size())).member();
      if (!member.abilities().has(runtime) && freeTries-- > 0) {
        tries++;
      }
      draw(member, wanted, drawn);
    }
    // Few are wanted or few are left, so look in order. That finds all of them in a small grid.
    if (drawn.size() < count && owners > 0) {
      int first = env.random().nextInt(roster.live);
      for (int i = 0; i < Math.min(roster.live, MAX_SAMPLE_WALK) && drawn.size() < count; i++) {
        Listing next = roster.at((first + i) % roster.live, true);
        if (arc.contains(next.position)) {
          draw(next.member(), wanted, drawn);
        }
      }
    }
    return drawn;
  }

  private void draw(Member member, Predicate<Member> wanted, List<Member> drawn) {
    if (!member.peer().equals(env.self().peer())
        && drawn.stream().noneMatch(other -> other.peer().equals(member.peer()))
        && env.trust().reliesOn(member.identity())
        && wanted.test(member)) {
      drawn.add(member);
    }
  }

  Picker picker(Hash key, int count, Predicate<Member> wanted) {
    return new Picker(
        roster,
        key,
        count,
        member -> env.trust().reliesOn(member.identity()) && wanted.test(member));
  }
}
