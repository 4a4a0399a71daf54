package quarry.peer.net;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.transport.Sampler;
import quarry.wire.Frame;

/**
 * Finds a third peer between this one and a peer whose address and relays are all behind a
 * firewall. A few peers that this one reaches are asked to offer themselves to it. It announces one
 * whose offer arrives (see {@link SpareRelays}), which then serves every other sender too.
 */
final class RelaySearch {
  static final int HELPED_PER_TICK = 4;
  private static final int MAX_MISSED = 64;
  private static final int PEERS_REMEMBERED = 4096;
  private static final int FIRST_PAUSE_TICKS = 2;
  private static final int LONGEST_PAUSE_TICKS = 30;
  private static final int FORGOTTEN_AFTER_TICKS = 120;
  private static final int HELPERS_OF_A_KIND = 2;

  /** A helper that dialled this peer may be closed to others, so it is not asked at first. */
  private static final int CHOOSY_ROUNDS = 2;

  private record Round(int number, long tick) {
    int pauseTicks() {
      return Math.min(FIRST_PAUSE_TICKS + number, LONGEST_PAUSE_TICKS);
    }
  }

  private final Host host;
  private final Routes routes;
  private final Relaying relaying;
  private final Receiver receiver;
  private final SequencedSet<PeerId> missed = new LinkedHashSet<>();
  private final Lru<PeerId, Round> rounds = new Lru<>(PEERS_REMEMBERED);
  private final Set<OwnerId> helpedThisTick = new HashSet<>();
  private long ticks;

  RelaySearch(Host host, Routes routes, Relaying relaying, Receiver receiver) {
    this.host = host;
    this.routes = routes;
    this.relaying = relaying;
    this.receiver = receiver;
  }

  /** Something for the peer could not be delivered. */
  void missed(PeerId peer) {
    Round last = rounds.get(peer);
    if (missed.size() < MAX_MISSED && (last == null || ticks - last.tick() >= last.pauseTicks())) {
      missed.add(peer);
    }
  }

  /** Searches for at most one peer. */
  void tick(Sampler sampler) {
    ticks++;
    helpedThisTick.clear();
    while (!missed.isEmpty()) {
      Member sought = receiver.find(missed.removeFirst());
      if (sought != null && relaying.isWalledOff(sought.peer())) {
        search(sought, sampler);
        return;
      }
    }
  }

  /** The peer at the other end of the link cannot reach the sought one. */
  void help(Link asker, PeerId sought) {
    if (!sought.equals(host.self())
        && helpedThisTick.size() < HELPED_PER_TICK
        && helpedThisTick.add(asker.other().owner())) {
      host.monitor().count("net_relay_offers", 1);
      relaying.offer(sought);
    }
  }

  private void search(Member sought, Sampler sampler) {
    Round last = rounds.get(sought.peer());
    int number =
        last == null || ticks - last.tick() > FORGOTTEN_AFTER_TICKS ? 0 : last.number() + 1;
    rounds.put(sought.peer(), new Round(number, ticks));
    host.monitor().count("net_relay_searches", 1);
    Frame frame = Frame.newBuilder().setSought(sought.peer().bytes()).build();
    helpers(sought, number, sampler).forEach(helper -> routes.send(helper, frame));
  }

  /** Some that are known to answer, some of the sought peer's campus, and one from anywhere. */
  private Set<PeerId> helpers(Member sought, int round, Sampler sampler) {
    Predicate<PeerId> fit =
        peer -> {
          Link link = routes.linkTo(peer);
          return routes.looksDiallable(peer)
              && (link == null || link.wasDialledHere() || round >= CHOOSY_ROUNDS);
        };
    List<PeerId> linked = new ArrayList<>(routes.inUse().stream().map(Link::peer).toList());
    Collections.shuffle(linked);
    Set<PeerId> helpers = new HashSet<>();
    linked.stream().filter(fit).limit(HELPERS_OF_A_KIND).forEach(helpers::add);
    if (round == 0) {
      // Most often the peer has simply gone, which is not worth a handshake.
      return helpers;
    }
    Predicate<Member> another =
        member -> fit.test(member.peer()) && !helpers.contains(member.peer());
    String campus = sought.identity().campus();
    sampler
        .apply(HELPERS_OF_A_KIND, another.and(member -> member.identity().campus().equals(campus)))
        .forEach(member -> helpers.add(member.peer()));
    sampler.apply(1, another).forEach(member -> helpers.add(member.peer()));
    return helpers;
  }
}
