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
import quarry.core.members.Link.Purpose;
import quarry.model.Malformed;
import quarry.wire.MembersMessage;
import quarry.wire.MembersMessage.Beat;
import quarry.wire.MembersMessage.Notices;
import quarry.wire.Message;

/** Opens, keeps and closes the links to neighbours, and notices when one falls silent. */
final class Links {
  static final int MIN_BEAT_MS = 1000;
  static final int MAX_BEAT_MS = 2000;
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
  private final Doubt doubt;
  private final Enlistment enlistment;
  private final Listener listener;
  private final List<Link> links = new ArrayList<>();
  private final Lru<PeerId, Long> avoidedUntilMs = new Lru<>(AVOIDED_PEERS);

  /** The registrars whose last answer was that they have no room. */
  private final Set<PeerId> full = Collections.newSetFromMap(new Lru<>(AVOIDED_PEERS));

  private int turn;

  Links(
      Env env,
      MemberList list,
      Gossip gossip,
      Probes probes,
      Doubt doubt,
      Enlistment enlistment,
      Listener listener) {
    this.enlistment = enlistment;
    this.env = env;
    this.list = list;
    this.gossip = gossip;
    this.probes = probes;
    this.doubt = doubt;
    this.listener = listener;
  }

  List<Link> all() {
    return List.copyOf(links);
  }

  List<PeerId> neighbours() {
    return links.stream().filter(l -> l.isOpen() && !l.suspected).map(l -> l.peer).toList();
  }

  @Nullable Link to(PeerId peer) {
    for (Link link : links) {
      if (link.peer.equals(peer)) {
        return link;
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
    Link link = to(peer);
    if (link == null) {
      link = new Link(peer, purpose);
      links.add(link);
      link.heardMs = env.clock().nowMs();
      introduce(link, true);
    }
    link.purpose = purpose;
    link.chosenMs = env.clock().nowMs();
    link.chosenAmong = list.roster().live;
  }

  void giveUp(Link link) {
    link.purpose = Purpose.NONE;
    if (!link.wantedThere) {
      links.remove(link);
      part(link.peer, List.of());
    }
  }

  /** Sends this peer's own entry: to open a link, to accept one, or because the entry is new. */
  void introduce(Link link, boolean opens) {
    Beat.Builder beat = introduction().setOpens(opens).setWanted(link.purpose != Purpose.NONE);
    beat.setOptional(beat.getListSize() > 0 && link.purpose == Purpose.SHORTCUT);
    MembersMessage.Builder message = MembersMessage.newBuilder();
    Outbox.send(
        env,
        link.peer,
        switch (enlistment.state()) {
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
        .setListSize(size > Portions.WORTH_SHARING ? size : 0);
  }

  /** An unlisted peer's beat goes to one registrar at a time, and each answers with its news. */
  void renewNext() {
    turn = (turn + 1) % Registrars.PER_PEER;
    long overdueMs = env.clock().nowMs() - (Registrars.PER_PEER * 2L + 1) * list.beatMs() / 2;
    for (int i = 0; i < links.size(); i++) {
      Link link = links.get(i);
      if (link.isOpen() && (i % Registrars.PER_PEER == turn || link.heardMs < overdueMs)) {
        Outbox.send(
            env,
            link.peer,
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
    for (Link link : links) {
      link.purpose = Purpose.VISIT;
      link.wantedThere = false;
      link.heardMs = env.clock().nowMs();
      link.chosenMs = link.heardMs;
      introduce(link, true);
    }
  }

  void beat() {
    if (!enlistment.isListed()) {
      return;
    }
    Notices news = gossip.takeNews();
    Beat.Builder beat = listener.newBeat();
    if (news.getTagsCount() > 0) {
      beat.setNews(news);
    }
    Message unwanted = Outbox.wrap(MembersMessage.newBuilder().setBeat(beat));
    Message wanted = Outbox.wrap(MembersMessage.newBuilder().setBeat(beat.setWanted(true)));
    for (Link link : links) {
      // Whoever has just been asked may have accepted already, and must not miss the news.
      if (link.isOpen() || beat.hasNews()) {
        env.network().send(link.peer, link.purpose == Purpose.NONE ? unwanted : wanted);
      }
    }
  }

  /** The link to the sender, or null if it is no neighbour. */
  @Nullable Link receive(Identity from, Beat beat) {
    Link link = to(from.peer());
    if (link == null) {
      if (!beat.getOpens() || !hasRoomFor(from) || !enlistment.isListed()) {
        part(
            from.peer(),
            beat.getOpens() ? list.sample(OTHERS_NAMED, Contacts::isDialable) : List.of());
        return null;
      }
      if (beat.getOptional() && links.stream().filter(l -> l.optional).count() >= MAX_OPTIONAL) {
        part(from.peer(), List.of());
        return null;
      }
      link = new Link(from.peer(), Purpose.NONE);
      link.optional = beat.getOptional();
      links.add(link);
    } else if (!link.isOpen() && link.purpose != Purpose.VISIT) {
      doubt.contacted(true);
    }
    link.owner = from.owner();
    link.reopenings = 0;
    link.heardMs = env.clock().nowMs();
    link.beatMs =
        Math.clamp(beat.getPeriodMs(), MIN_BEAT_MS, MAX_BEAT_MS)
            * (enlistment.isUnlisted() ? Registrars.PER_PEER : 1);
    link.headcount = beat.getHeadcount();
    full.remove(link.peer);
    link.wantedThere = beat.getWanted();
    link.settled = beat.getSettled();
    link.listSize = beat.hasSelf() ? Math.max(0, beat.getListSize()) : link.listSize;
    if (beat.getOpens()) {
      introduce(link, false);
    } else if (link.purpose == Purpose.NONE) {
      giveUp(link);
    }
    return link;
  }

  private boolean hasRoomFor(Identity peer) {
    long ofOwner = links.stream().filter(link -> peer.owner().equals(link.owner)).count();
    return links.size() < (ofOwner < MAX_LINKS_PER_OWNER ? MAX_LINKS : MAX_LINKS / 2);
  }

  /** Turns an unlisted peer away, and names others in case it knows none. */
  void refuse(PeerId peer, boolean isFull) {
    part(
        peer,
        list.sample(OTHERS_NAMED, Contacts::isDialable),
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
    Outbox.send(env, peer, MembersMessage.newBuilder().setPart(part));
  }

  void parted(PeerId peer, MembersMessage.Part part) {
    List<MembersMessage.Entry> others = part.getOthersList();
    Malformed.unless(others.size() <= OTHERS_NAMED, "too many peers named");
    Link link = to(peer);
    if (link != null) {
      gossip.accept(others, Gossip.Source.REPAIR);
      close(link, !others.isEmpty());
      if (part.getFull()) {
        full.add(peer);
      }
      listener.closed();
    }
  }

  /** After a sleep or a stall, silence so far means nothing. */
  void forgiveSilence() {
    links.forEach(link -> link.heardMs = env.clock().nowMs());
  }

  void checkSilence() {
    long nowMs = env.clock().nowMs();
    int open = 0;
    int late = 0;
    for (Link link : links) {
      open += link.isOpen() ? 1 : 0;
      late += link.isOpen() && nowMs - link.heardMs > link.beatMs * 5L / 4 ? 1 : 0;
    }
    doubt.heard(open - late, open);
    for (Link link : all()) {
      long allowedMs = link.isOpen() ? link.beatMs * 9L / 4 : list.beatMs() * 3L / 4;
      if (nowMs - link.heardMs > allowedMs) {
        question(link);
      }
    }
  }

  void unreachable(PeerId peer) {
    Link link = to(peer);
    if (link != null) {
      question(link);
    }
  }

  private void question(Link link) {
    if (link.suspected) {
      return;
    }
    if (!list.isAlive(link.peer)) {
      close(link, true);
      return;
    }
    link.suspected = true;
    listener.suspect(link.peer);
    probes.probe(
        link.peer,
        outcome -> {
          link.suspected = false;
          if (!links.contains(link)) {
            return;
          }
          if (outcome != Probes.Outcome.SILENT) {
            // The other end may have restarted or missed the opening, so open it again.
            link.heardMs = env.clock().nowMs();
            introduce(link, true);
            if (++link.reopenings > MAX_REOPENINGS) {
              close(link, true);
            }
            return;
          }
          if (link.isOpen()) {
            doubt.lostLink();
          } else {
            doubt.contacted(false);
          }
          close(link, true);
          listener.closed();
        });
  }

  void close(Link link, boolean avoid) {
    links.remove(link);
    if (avoid) {
      avoidedUntilMs.put(link.peer, env.clock().nowMs() + (long) AVOIDED_BEATS * list.beatMs());
    }
  }
}
