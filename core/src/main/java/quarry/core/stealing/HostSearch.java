package quarry.core.stealing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import quarry.core.cache.Lru;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.members.Members;
import quarry.model.Malformed;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Hosts;
import quarry.wire.StealingMessage.WhoHosts;

/**
 * Finds further hosts of the researchers whose tasks this peer runs. It asks one that it knows for
 * names, and believes a name once that peer has answered for itself. Without it, a lender would
 * have to check all its thieves.
 */
final class HostSearch {
  /** Beyond so many, those that loans and checks bring will do. */
  private static final int ENOUGH = 8;

  private static final int MAX_NAMES = 6;
  private static final long FIRST_GAP_MS = 500;
  private static final int MAX_RESEARCHERS = 16;

  /** A peer is a host for so long after its last loan or batch. */
  private static final long HOSTING_MS = 60_000;

  private static final class Search {
    long hostedMs;
    long dueMs = Long.MIN_VALUE;
    long gapMs = FIRST_GAP_MS;
  }

  private record Asked(PeerId peer, OwnerId researcher) {}

  private final Env env;
  private final Members members;
  private final WarmPeers warmPeers;
  private final Lru<OwnerId, Search> searches = new Lru<>(MAX_RESEARCHERS);

  /** Whether each was asked for names too. */
  private final Lru<Asked, Boolean> asked = new Lru<>(MAX_RESEARCHERS * MAX_NAMES);

  HostSearch(Env env, Members members, WarmPeers warmPeers) {
    this.env = env;
    this.members = members;
    this.warmPeers = warmPeers;
  }

  /** This peer has work of the researcher's that will need checkers. */
  void hosts(OwnerId researcher) {
    long nowMs = env.clock().nowMs();
    if (!isHosting(researcher)) {
      searches.remove(researcher);
    }
    Search search = searches.computeIfAbsent(researcher, _ -> new Search());
    search.hostedMs = nowMs;
    if (nowMs < search.dueMs || Lifelines.isSmallGrid(members)) {
      return;
    }
    List<PeerId> known = warmPeers.hostsOf(researcher);
    if (!known.isEmpty() && known.size() < ENOUGH) {
      search.dueMs = nowMs + search.gapMs;
      search.gapMs = Math.min(2 * search.gapMs, Timings.HOSTS_POOL_MS);
      ask(known.get(env.random().nextInt(known.size())), researcher, true);
    }
  }

  boolean isHosting(OwnerId researcher) {
    Search search = searches.get(researcher);
    return search != null && search.hostedMs > env.clock().nowMs() - HOSTING_MS;
  }

  void asked(PeerId from, WhoHosts question) {
    OwnerId researcher = OwnerId.from(question.getResearcher());
    if (isHosting(researcher)) {
      warmPeers.hosts(from, researcher);
    }
    Hosts.Builder answer =
        Hosts.newBuilder().setResearcher(researcher.bytes()).setSenderHosts(isHosting(researcher));
    if (question.getWantsNames()) {
      List<PeerId> known = new ArrayList<>(warmPeers.hostsOf(researcher));
      known.remove(from);
      Collections.shuffle(known, env.random());
      known.stream().limit(MAX_NAMES).forEach(peer -> answer.addOthers(peer.bytes()));
    }
    StealingMessages.send(env, from, StealingMessage.newBuilder().setHosts(answer));
  }

  void answered(PeerId from, Hosts answer) {
    OwnerId researcher = OwnerId.from(answer.getResearcher());
    Malformed.unless(answer.getOthersCount() <= MAX_NAMES, "too many hosts are named");
    List<PeerId> others = answer.getOthersList().stream().map(PeerId::from).toList();
    Boolean wantedNames = asked.remove(new Asked(from, researcher));
    if (wantedNames == null) {
      return;
    } else if (answer.getSenderHosts()) {
      warmPeers.hosts(from, researcher);
    }
    List<PeerId> known = warmPeers.hostsOf(researcher);
    others.stream()
        .filter(peer -> wantedNames && !known.contains(peer) && !peer.equals(env.self().peer()))
        .distinct()
        .limit(Math.max(0, ENOUGH - known.size()))
        .forEach(peer -> ask(peer, researcher, false));
  }

  private void ask(PeerId peer, OwnerId researcher, boolean wantsNames) {
    asked.put(new Asked(peer, researcher), wantsNames);
    var question = WhoHosts.newBuilder().setResearcher(researcher.bytes());
    StealingMessages.send(
        env, peer, StealingMessage.newBuilder().setWhoHosts(question.setWantsNames(wantsNames)));
  }
}
