package quarry.core.members;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Network;
import quarry.core.members.UnlistedPeerCache.Acquaintance;
import quarry.core.transport.LinkRules;
import quarry.model.Malformed;
import quarry.wire.MembersMessage;
import quarry.wire.MembersMessage.Found;
import quarry.wire.MembersMessage.Seek;
import quarry.wire.Message;

/**
 * Lets a peer reach one that its list lacks. Messages wait while an unlisted peer's registrars
 * supply its entry. A newcomer, who cannot yet tell who those are, asks a neighbour first.
 */
final class Lookups implements Network {
  private static final int MAX_SOUGHT = 256;
  private static final int MAX_WAITING = 64;
  private static final int MAX_OTHERS = 8;

  /** After this the next is asked as well. */
  private static final long HEDGE_MS = 400;

  private static final long GIVE_UP_MS = LinkRules.CONNECT_TIMEOUT_MS;
  private static final long SEEK_AGAIN_MS = 2000;

  /** A peer that is asked about, and has given no sign for this long, is looked up. */
  private static final long QUIET_MS = 30_000;

  private static final long CHECK_GAP_MS = 2000;

  private static final class Search {
    final Deque<PeerId> unasked = new ArrayDeque<>(Registrars.PAIR);
    final Set<PeerId> awaited = new HashSet<>();
    final List<Message> waiting = new ArrayList<>(1);

    /** Whether only a neighbour has been asked so far, who may name the registrars. */
    boolean guided;
  }

  private final Env env;
  private final MemberList list;
  private final Gossip gossip;
  private final Neighbours neighbours;
  private final ListSync listSync;
  private final Registry registry;
  private final UnlistedPeerCache unlistedPeerCache;
  private final Map<PeerId, Search> searches = new HashMap<>();
  private long checkDueMs = Long.MIN_VALUE;

  Lookups(
      Env env,
      MemberList list,
      Gossip gossip,
      Neighbours neighbours,
      ListSync listSync,
      Registry registry,
      UnlistedPeerCache unlistedPeerCache) {
    this.env = env;
    this.list = list;
    this.gossip = gossip;
    this.neighbours = neighbours;
    this.listSync = listSync;
    this.registry = registry;
    this.unlistedPeerCache = unlistedPeerCache;
  }

  @Override
  public String release() {
    return env.network().release();
  }

  @Override
  public int newestProtocol() {
    return env.network().newestProtocol();
  }

  @Override
  public void send(PeerId to, Message message) {
    if (needsLookup(to)) {
      seek(to);
    }
    Search pending = searches.isEmpty() ? null : searches.get(to);
    if (pending != null && pending.waiting.size() < MAX_WAITING) {
      pending.waiting.add(message);
    } else {
      env.network().send(to, message);
      if (unlistedPeerCache.takeDueLookup(to)) {
        seek(to);
      }
    }
  }

  /** Only in place of a look-up, so a false hint cannot turn a way that works aside. */
  @Override
  public boolean suggestRelay(PeerId to, PeerId relay) {
    boolean isOfUse =
        needsLookup(to) && !searches.containsKey(to) && env.network().suggestRelay(to, relay);
    if (isOfUse) {
      unlistedPeerCache.suggested(to);
    }
    return isOfUse;
  }

  @Override
  public Set<PeerId> slowSenders() {
    return env.network().slowSenders();
  }

  @Override
  public boolean isMidTransfer(PeerId peer) {
    return env.network().isMidTransfer(peer);
  }

  @Override
  public boolean isCrowded(PeerId peer) {
    return env.network().isCrowded(peer);
  }

  /** The latest that this peer knows of that one. */
  @Nullable Member find(PeerId peer) {
    Listing listing = atHand(peer);
    if (listing != null) {
      return listing.member();
    }
    Acquaintance known = unlistedPeerCache.get(peer);
    return known == null ? null : known.member;
  }

  /** The peer's entry, if this one is kept up to date on it. */
  @Nullable Listing atHand(PeerId peer) {
    Listing listing = list.standing(peer);
    if (listing != null) {
      return listing;
    }
    return peer.equals(env.self().peer()) ? gossip.selfIfStarted() : registry.get(peer);
  }

  /** What is known now. If that is old, the registrars are asked, for the next call's sake. */
  boolean seemsAwake(PeerId unlisted) {
    Acquaintance known = unlistedPeerCache.of(unlisted);
    long nowMs = env.clock().nowMs();
    if (nowMs >= checkDueMs
        && nowMs - known.signMs > QUIET_MS
        && nowMs - known.soughtMs > (known.absent ? 2 * QUIET_MS : SEEK_AGAIN_MS)) {
      checkDueMs = nowMs + CHECK_GAP_MS;
      seek(unlisted);
    }
    return !known.absent;
  }

  private boolean needsLookup(PeerId peer) {
    if ((listSync.settled() && !list.mayOmitPeers()) || atHand(peer) != null) {
      return false;
    }
    Acquaintance known = unlistedPeerCache.get(peer);
    return known == null
        || !(unlistedPeerCache.hasWayTo(known)
            || (known.absent && env.clock().nowMs() - known.soughtMs < SEEK_AGAIN_MS));
  }

  private void seek(PeerId peer) {
    if (searches.containsKey(peer)) {
      return;
    } else if (searches.size() >= MAX_SOUGHT) {
      env.monitor().count("members_lookups_refused", 1);
      return;
    }
    Search search = new Search();
    List<Neighbour> guides =
        listSync.settled()
            ? List.of()
            : neighbours.all().stream().filter(l -> l.settled && !l.suspected).toList();
    search.guided = !guides.isEmpty();
    if (search.guided) {
      search.unasked.add(guides.get(env.random().nextInt(guides.size())).peer);
    } else if (list.mayOmitPeers()) {
      search.unasked.addAll(registrarsToAsk(peer));
    }
    if (!search.unasked.isEmpty()) {
      env.monitor().count("members_lookups", 1);
      searches.put(peer, search);
      unlistedPeerCache.of(peer).soughtMs = env.clock().nowMs();
      askNext(peer, search);
    }
  }

  /**
   * At first one that is the peer's relay too, which spares a dial. Later in either order, so that
   * one which gives an old entry is not believed every time.
   */
  private List<PeerId> registrarsToAsk(PeerId peer) {
    Acquaintance known = unlistedPeerCache.of(peer);
    List<PeerId> pair = Registrars.byKey(list.roster(), peer);
    if (known.hasFailed || env.clock().nowMs() - known.soughtMs < QUIET_MS) {
      return env.random().nextBoolean() ? pair : pair.reversed();
    } else if (known.member == null) {
      return pair;
    }
    return Stream.concat(
            Registrars.byPosition(list.roster(), known.member.identity()).stream().limit(1),
            pair.stream())
        .distinct()
        .limit(Registrars.PAIR)
        .toList();
  }

  private void askNext(PeerId peer, Search search) {
    PeerId asked = search.unasked.remove();
    search.awaited.add(asked);
    Seek.Builder seek = Seek.newBuilder().setPeer(peer.bytes()).setNewcomer(!listSync.settled());
    MembershipMessages.send(env, asked, MembersMessage.newBuilder().setSeek(seek));
    boolean isLast = search.unasked.isEmpty();
    boolean guided = search.guided;
    env.clock()
        .after(
            isLast && !guided ? GIVE_UP_MS : HEDGE_MS,
            () -> {
              if (!search.equals(searches.get(peer)) || guided != search.guided) {
                return;
              } else if (isLast) {
                fail(peer, search);
              } else if (!search.unasked.isEmpty()) {
                askNext(peer, search);
              }
            });
  }

  Found answer(Seek seek) {
    PeerId peer = PeerId.from(seek.getPeer());
    Listing listing = atHand(peer);
    Found.Builder found = Found.newBuilder().setPeer(seek.getPeer());
    if (listing != null) {
      found.setEntry(listing.entry());
    }
    if (seek.getNewcomer() && list.mayOmitPeers()) {
      (listing == null
              ? Registrars.byKey(list.roster(), peer)
              : listing.member().presence().relays())
          .stream()
              .map(list::standing)
              .filter(Objects::nonNull)
              .forEach(other -> found.addOthers(other.entry()));
    }
    return found.build();
  }

  void receive(PeerId from, Found found) {
    PeerId peer = PeerId.from(found.getPeer());
    Search search = searches.get(peer);
    if (search == null || !search.awaited.remove(from)) {
      return;
    }
    Malformed.unless(found.getOthersCount() <= MAX_OTHERS, "too many peers named");
    List<Listing> others = found.getOthersList().stream().map(list::verify).toList();
    others.forEach(this::learn);
    if (found.hasEntry()) {
      boolean isListed =
          Listing.Kind.of(found.getEntry().getAnnouncement()) != Listing.Kind.UNLISTED;
      Listing listing =
          isListed ? list.verify(found.getEntry()) : list.verifyUnlisted(found.getEntry());
      Malformed.unless(listing.peer().equals(peer), "another peer's entry was found");
      if (isListed) {
        learn(listing);
      } else {
        unlistedPeerCache.found(listing.member());
      }
      release(peer);
      return;
    }
    if (search.guided && !others.isEmpty()) {
      search.guided = false;
      others.stream().limit(Registrars.PAIR).map(Listing::peer).forEach(search.unasked::add);
    }
    if (!search.unasked.isEmpty()) {
      askNext(peer, search);
    } else if (search.awaited.isEmpty()) {
      fail(peer, search);
    }
  }

  /** Without its verdict, since a newcomer's short list would believe one of too few owners. */
  private void learn(Listing listing) {
    gossip.accept(listing.withVerdict(List.of()), Gossip.Source.CATCH_UP);
  }

  private void fail(PeerId peer, Search search) {
    if (!search.guided) {
      unlistedPeerCache.missed(peer);
    }
    release(peer);
  }

  /** A message from the peer shows a way back to it. */
  void heard(Identity from) {
    if ((list.mayOmitPeers() || !listSync.settled()) && list.standing(from.peer()) == null) {
      unlistedPeerCache.heard(from);
      release(from.peer());
    }
  }

  /** Even with no entry: there may be a link, and if not the transport says so to the senders. */
  private void release(PeerId peer) {
    Search done = searches.isEmpty() ? null : searches.remove(peer);
    if (done != null) {
      done.waiting.forEach(message -> env.network().send(peer, message));
    }
  }
}
