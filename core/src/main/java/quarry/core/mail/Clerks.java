package quarry.core.mail;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Hasher;

/**
 * Picks the clerks of a host. They are steady peers of its own campus, which a cut leaves it. Their
 * number grows with the campus, and their rounds lengthen so that keepers get no more bundles.
 */
final class Clerks {
  static final int AT_ONCE = 2;

  /** So many get a letter for which the first have brought too few receipts. */
  static final int IN_ALL = 6;

  private static final int MOST_AT_HOME = 4;

  private static final int PEERS_PER_CLERK = 750;
  private static final long LEAST_ROUND_MS = 1_000;

  /** A keeper gets about so many bundles a second, and one more for each campus. */
  private static final int BUNDLES_PER_SECOND = 40;

  /** Clerks take turns, so that none spends its day's traffic. */
  private static final long TERM_MS = 300_000;

  private Clerks() {}

  /** Between two bundles from one clerk to one keeper. */
  static long roundMs(Members members) {
    return Math.max(LEAST_ROUND_MS, 1000L * members.size() / PEERS_PER_CLERK / BUNDLES_PER_SECOND);
  }

  /**
   * In the order in which this peer turns to them.
   *
   * @param firstKeeper if that is always on, the same few keep all jobs, which then share clerks
   */
  static List<PeerId> of(Hash jobId, Member firstKeeper, Members members, Env env) {
    Hash key = keyOf(jobId, firstKeeper, env);
    String campus = env.self().campus();
    int usual = Math.max(AT_ONCE, Math.ceilDiv(members.sizeOf(campus), PEERS_PER_CLERK));
    List<Member> found =
        members.closestOnDuty(key, usual, it -> isFit(it) && it.identity().campus().equals(campus));

    List<PeerId> clerks = new ArrayList<>(found.stream().map(Member::peer).toList());
    // Each host keeps to the same ones, and so to its links.
    long own = env.self().peer().key().a() | 1;
    clerks.sort(Comparator.comparingLong(it -> it.key().a() * own));
    if (clerks.size() < AT_ONCE) {
      members.closestOnDuty(key, AT_ONCE, Clerks::isFit).stream()
          .map(Member::peer)
          .filter(it -> !clerks.contains(it))
          .forEach(clerks::add);
    }
    return clerks.stream().limit(MOST_AT_HOME).toList();
  }

  /** Clerks of other campuses, drawn at random, since liars may crowd this one. */
  static List<PeerId> abroad(int count, Hash jobId, Member firstKeeper, Members members, Env env) {
    List<String> others = new ArrayList<>(members.campuses());
    others.remove(env.self().campus());
    Collections.shuffle(others, env.random());
    List<String> drawn = others.subList(0, Math.min(count, others.size()));
    return members
        .closestAcrossCampuses(
            keyOf(jobId, firstKeeper, env),
            Math.min(count, AT_ONCE * drawn.size()),
            it -> isFit(it) && drawn.contains(it.identity().campus()))
        .stream()
        .map(Member::peer)
        .toList();
  }

  private static Hash keyOf(Hash jobId, Member firstKeeper, Env env) {
    Hasher hasher = Hasher.of("clerks 1").add(env.clock().wallMs() / TERM_MS);
    return (firstKeeper.isAlwaysOn() ? hasher : hasher.add(jobId)).hash();
  }

  private static boolean isFit(Member member) {
    return member.presence().isOnDuty() && !member.isAlwaysOn();
  }
}
