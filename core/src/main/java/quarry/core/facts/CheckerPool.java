package quarry.core.facts;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;

/**
 * The peers that this one draws its checkers from. They are picked at random and replaced one by
 * one, so that links stay open and job code stays warm, yet no pairing lasts.
 */
final class CheckerPool {
  private static final int SIZE = 10;
  private static final long REPLACE_EVERY_MS = 3_000;

  private final Env env;
  private final Members members;
  private final List<Member> pool = new ArrayList<>();
  private long replacedMs;

  CheckerPool(Env env, Members members) {
    this.env = env;
    this.members = members;
  }

  /** Up to {@code count} peers of different owners, none of them excluded. */
  List<Member> draw(Job job, int count, Set<OwnerId> excluded) {
    refresh();
    Set<OwnerId> taken = new HashSet<>(excluded);
    List<Member> drawn = new ArrayList<>();
    List<Member> left = new ArrayList<>(pool);
    Predicate<Member> fit = member -> job.reliesOn(member.identity(), env.trust());
    left.removeIf(fit.negate());
    while (drawn.size() < count && !left.isEmpty()) {
      Member member = left.remove(env.random().nextInt(left.size()));
      if (taken.add(member.owner())) {
        drawn.add(member);
      }
    }
    if (drawn.size() < count) {
      for (Member member :
          members.sample(count - drawn.size(), fit.and(m -> !taken.contains(m.owner())))) {
        if (taken.add(member.owner())) {
          drawn.add(member);
        }
      }
    }
    return drawn;
  }

  void remove(PeerId peer) {
    pool.removeIf(member -> member.peer().equals(peer));
  }

  private void refresh() {
    pool.removeIf(m -> !members.isAlive(m.peer()) || !env.trust().reliesOn(m.identity()));
    long nowMs = env.clock().nowMs();
    if (nowMs - replacedMs >= REPLACE_EVERY_MS && !pool.isEmpty()) {
      replacedMs = nowMs;
      pool.removeFirst();
    }
    int missing = Math.min(SIZE, members.size() - 1) - pool.size();
    if (missing > 0) {
      Set<OwnerId> taken = new HashSet<>();
      taken.add(env.self().owner());
      pool.forEach(member -> taken.add(member.owner()));
      pool.addAll(members.sample(missing, member -> !taken.contains(member.owner())));
    }
  }
}
