package quarry.core.members;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.members.Neighbour.Purpose;
import quarry.model.Malformed;
import quarry.wire.MembersMessage;
import quarry.wire.MembersMessage.Beat;
import quarry.wire.MembersMessage.Notices;
import quarry.wire.Message;

/** Opens, keeps and closes the links to neighbours, and notices when one falls silent. */
final class Neighbours {
  static final int MAX_LINKS = 24;

  private static final int MAX_LINKS_PER_OWNER = 4;

  /**
   * Each link costs about 300 bytes a second in a large grid, and chance would bring some peers 10.
   */
  private static final int MAX_OPTIONAL = 4;

  private static final int OTHERS_NAMED = 3;
  private static final int MAX_REOPENINGS = 2;
  private static final int AVOIDED_PEERS = 16;
  private static final int AVOIDED_BEATS = 6;

  /** What the rest of the protocol adds to a link's life. */
  interface Listener {
    /** A beat that says what this peer's list and bulletins are like. */
    Beat.Builder newBeat();

    void suspect(PeerId peer);

    void closed();
  }

  private final Env env;
  private final MemberList list;
  private final Gossip gossip;
  private final Probes probes;
  private final LocalHealth localHealth;
  private final ListingPolicy listingPolicy;
  private final Listener listener;
  private final List<Neighbour> links = new ArrayList<>();
  private final Lru<PeerId, Long> avoidedUntilMs = new Lru<>(AVOIDED_PEERS);

  /** The registrars whose last answer was that they have no room. */
  private final Set<PeerId> full = Collections.newSetFromMap(new Lru<>(AVOIDED_PEERS));

  private int turn;

  Neighbours(
      Env env,
      MemberList list,
      Gossip gossip,
      Probes probes,
      LocalHealth localHealth,
      ListingPolicy listingPolicy,
      Listener listener) {
    this.listingPolicy = listingPolicy;
    this.env = env;
    this.list = list;
    this.gossip = gossip;
    this.probes = probes;
    this.localHealth = localHealth;
    this.listener = listener;
  }

  List<Neighbour> all() {
    return List.copyOf(links);
  }

  List<PeerId> neighbours() {
    return links.stream().filter(l -> l.isOpen() && !l.suspected).map(l -> l.peer).toList();
  }

  @Nullable Neighbour to(PeerId peer) {
    for (Neighbour neighbour : links) {
      if (neighbour.peer.equals(peer)) {
        return neighbour;
      }
    }
    return null;
  }

  /** Whether the peer has lately refused a link or failed to answer. */
  boolean isAvoided(PeerId peer) {
    Long untilMs = avoidedUntilMs.get(peer);
    return untilMs != null && untilMs > env.clock().nowMs();
  }

  boolean isFull(PeerId registrar) {
    return full.contains(registrar);
  }

  void want(PeerId peer, Purpose purpose) {
    Neighbour neighbour = to(peer);
    if (neighbour == null) {
      neighbour = new Neighbour(peer, purpose);
      links.add(neighbour);
      neighbour.heardMs = env.clock().nowMs();
      introduce(neighbour, true);
    }
    neighbour.purpose = purpose;
    neighbour.chosenMs = env.clock().nowMs();
    neighbour.chosenAmong = list.roster().live;
  }

  void giveUp(Neighbour neighbour) {
    neighbour.purpose = Purpose.NONE;
    if (!neighbour.wantedThere) {
      links.remove(neighbour);
      part(neighbour.peer, List.of());
    }
  }

  /** Sends this peer's own entry: to open a link, to accept one, or because the entry is new. */
  void introduce(Neighbour neighbour, boolean opens) {
    Beat.Builder beat = introduction().setOpens(opens).setWanted(neighbour.purpose != Purpose.NONE);
    beat.setOptional(beat.getListSize() > 0 && neighbour.purpose == Purpose.SHORTCUT);
    MembersMessage.Builder message = MembersMessage.newBuilder();
    MembershipMessages.send(
        env,
        neighbour.peer,
        switch (listingPolicy.state()) {
          case UNDECIDED -> message.setLengthQuery(list.roster().live);
          case LISTED -> message.setBeat(beat);
          case UNLISTED -> message.setRegister(beat);
        });
  }

  Beat.Builder introduction() {
    int size = list.roster().size;
    return listener
        .newBeat()
        .setSelf(gossip.self().entry())
        .setListSize(size > ListDownload.WORTH_SHARING ? size : 0);
  }

  /** An unlisted peer's beat goes to one registrar at a time, and each answers with its news. */
  void renewNext() {
    turn = (turn + 1) % Registrars.PER_PEER;
    long overdueMs = env.clock().nowMs() - (Registrars.PER_PEER * 2L + 1) * list.beatMs() / 2;
    for (int i = 0; i < links.size(); i++) {
      Neighbour neighbour = links.get(i);
      if (neighbour.isOpen()
          && (i % Registrars.PER_PEER == turn || neighbour.heardMs < overdueMs)) {
        MembershipMessages.send(
            env,
            neighbour.peer,
            MembersMessage.newBuilder()
                .setRegister(
                    Beat.newBuilder()
                        .setPeriodMs(list.beatMs())
                        .setSelfFingerprint(gossip.self().fingerprint)));
      }
    }
  }

  /** This peer has entered the list or left it, so the other ends must learn what it now is. */
  void reopen() {
    for (Neighbour neighbour : links) {
      neighbour.purpose = Purpose.VISIT;
      neighbour.wantedThere = false;
      neighbour.heardMs = env.clock().nowMs();
      neighbour.chosenMs = neighbour.heardMs;
      introduce(neighbour, true);
    }
  }

  void beat() {
    if (!listingPolicy.isListed()) {
      return;
    }
    Notices news = gossip.takeNews();
    Beat.Builder beat = listener.newBeat();
    if (news.getTagsCount() > 0) {
      beat.setNews(news);
    }
    Message unwanted = MembershipMessages.wrap(MembersMessage.newBuilder().setBeat(beat));
    Message wanted =
        MembershipMessages.wrap(MembersMessage.newBuilder().setBeat(beat.setWanted(true)));
    for (Neighbour neighbour : links) {
      // Whoever has just been asked may have accepted already, and must not miss the news.
      if (neighbour.isOpen() || beat.hasNews()) {
        env.network().send(neighbour.peer, neighbour.purpose == Purpose.NONE ? unwanted : wanted);
      }
    }
  }

  /** The link to the sender, or null if it is no neighbour. */
  @Nullable Neighbour receive(Identity from, Beat beat) {
    Neighbour neighbour = to(from.peer());
    if (neighbour == null) {
      if (!beat.getOpens() || !hasRoomFor(from) || !listingPolicy.isListed()) {
        part(
            from.peer(),
            beat.getOpens() ? list.sample(OTHERS_NAMED, Member::isDialable) : List.of());
        return null;
      }
      if (beat.getOptional() && links.stream().filter(l -> l.optional).count() >= MAX_OPTIONAL) {
        part(from.peer(), List.of());
        return null;
      }
      neighbour = new Neighbour(from.peer(), Purpose.NONE);
      neighbour.optional = beat.getOptional();
      links.add(neighbour);
    } else if (!neighbour.isOpen() && neighbour.purpose != Purpose.VISIT) {
      localHealth.contacted(true);
    }
    neighbour.owner = from.owner();
    neighbour.reopenings = 0;
    neighbour.heardMs = env.clock().nowMs();
    neighbour.beatMs =
        Math.clamp(beat.getPeriodMs(), MemberList.MIN_BEAT_MS, MemberList.MAX_BEAT_MS)
            * (listingPolicy.isUnlisted() ? Registrars.PER_PEER : 1);
    neighbour.headcount = beat.getHeadcount();
    full.remove(neighbour.peer);
    neighbour.wantedThere = beat.getWanted();
    neighbour.settled = beat.getSettled();
    neighbour.listSize = beat.hasSelf() ? Math.max(0, beat.getListSize()) : neighbour.listSize;
    if (beat.getOpens()) {
      introduce(neighbour, false);
    } else if (neighbour.purpose == Purpose.NONE) {
      giveUp(neighbour);
    }
    return neighbour;
  }

  private boolean hasRoomFor(Identity peer) {
    long ofOwner = links.stream().filter(neighbour -> peer.owner().equals(neighbour.owner)).count();
    return links.size() < (ofOwner < MAX_LINKS_PER_OWNER ? MAX_LINKS : MAX_LINKS / 2);
  }

  /** Turns an unlisted peer away, and names others in case it knows none. */
  void refuse(PeerId peer, boolean isFull) {
    part(
        peer,
        list.sample(OTHERS_NAMED, Member::isDialable),
        MembersMessage.Part.newBuilder().setFull(isFull));
  }

  void part(PeerId peer, List<Member> others) {
    part(peer, others, MembersMessage.Part.newBuilder());
  }

  private void part(PeerId peer, List<Member> others, MembersMessage.Part.Builder part) {
    for (Member other : others) {
      Listing listing = list.get(other.peer());
      if (listing != null) {
        part.addOthers(listing.entry());
      }
    }
    MembershipMessages.send(env, peer, MembersMessage.newBuilder().setPart(part));
  }

  void parted(PeerId peer, MembersMessage.Part part) {
    List<MembersMessage.Entry> others = part.getOthersList();
    Malformed.unless(others.size() <= OTHERS_NAMED, "too many peers named");
    Neighbour neighbour = to(peer);
    if (neighbour != null) {
      gossip.accept(others, Gossip.Source.REPAIR);
      close(neighbour, !others.isEmpty());
      if (part.getFull()) {
        full.add(peer);
      }
      listener.closed();
    }
  }

  /** After a sleep or a stall, silence so far means nothing. */
  void forgiveSilence() {
    links.forEach(neighbour -> neighbour.heardMs = env.clock().nowMs());
  }

  void checkSilence() {
    long nowMs = env.clock().nowMs();
    int open = 0;
    int late = 0;
    for (Neighbour neighbour : links) {
      open += neighbour.isOpen() ? 1 : 0;
      late += neighbour.isOpen() && nowMs - neighbour.heardMs > neighbour.beatMs * 5L / 4 ? 1 : 0;
    }
    localHealth.heard(open - late, open);
    for (Neighbour neighbour : all()) {
      long allowedMs = neighbour.isOpen() ? neighbour.beatMs * 9L / 4 : list.beatMs() * 3L / 4;
      if (nowMs - neighbour.heardMs > allowedMs) {
        question(neighbour);
      }
    }
  }

  void unreachable(PeerId peer) {
    Neighbour neighbour = to(peer);
    if (neighbour != null) {
      question(neighbour);
    }
  }

  private void question(Neighbour neighbour) {
    if (neighbour.suspected) {
      return;
    }
    if (!list.isAlive(neighbour.peer)) {
      close(neighbour, true);
      return;
    }
    neighbour.suspected = true;
    listener.suspect(neighbour.peer);
    probes.probe(
        neighbour.peer,
        outcome -> {
          neighbour.suspected = false;
          if (!links.contains(neighbour)) {
            return;
          }
          if (outcome != Probes.Outcome.SILENT) {
            // The other end may have restarted or missed the opening, so open it again.
            neighbour.heardMs = env.clock().nowMs();
            introduce(neighbour, true);
            if (++neighbour.reopenings > MAX_REOPENINGS) {
              close(neighbour, true);
            }
            return;
          }
          if (neighbour.isOpen()) {
            localHealth.lostLink();
          } else {
            localHealth.contacted(false);
          }
          close(neighbour, true);
          listener.closed();
        });
  }

  void close(Neighbour neighbour, boolean avoid) {
    links.remove(neighbour);
    if (avoid) {
      avoidedUntilMs.put(
          neighbour.peer, env.clock().nowMs() + (long) AVOIDED_BEATS * list.beatMs());
    }
  }
}
