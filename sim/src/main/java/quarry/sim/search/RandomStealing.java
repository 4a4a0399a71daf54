package quarry.sim.search;

import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.stealing.Demand;
import quarry.core.stealing.WorkMatcher;
import quarry.core.stealing.Workload;
import quarry.wire.Message;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Ask;
import quarry.wire.StealingMessage.Shortfall;

/**
 * Cilk's way, kept for comparison. An idle peer asks random peers: a few one after the other, and
 * then ten a second.
 */
final class RandomStealing implements WorkMatcher {
  private static final int QUICK_TRIES = 4;
  private static final long PROBE_MS = 100;

  private final Env env;
  private final Members members;
  private final Workload workload;
  private Clock.@Nullable Timer next;
  private int misses;

  RandomStealing(Env env, Members members, Workload workload) {
    this.env = env;
    this.members = members;
    this.workload = workload;
  }

  @Override
  public void changed() {
    if (next != null || workload.idleSlots() == 0) {
      return;
    }
    next = env.clock().after(PROBE_MS, this::tryAgain);
    for (Member victim : members.sample(1, _ -> true)) {
      Ask.Builder ask = Ask.newBuilder().setTasks(workload.idleSlots());
      Message.Builder message = Message.newBuilder();
      message.getStealingBuilder().setAsk(ask);
      env.network().send(victim.peer(), message.build());
    }
  }

  @Override
  public boolean claimAsked(PeerId lender) {
    return true;
  }

  @Override
  public void borrowed(Identity lender, Job job) {
    misses = 0;
    stopWaiting();
  }

  @Override
  public void gather(Demand demand) {}

  @Override
  public int thievesWaiting() {
    return 0;
  }

  @Override
  public boolean isRich(OwnerId researcher) {
    return false;
  }

  @Override
  public long rank(OwnerId researcher) {
    return researcher.key().a() ^ env.self().peer().key().a();
  }

  void receive(Identity from, StealingMessage message) {
    if (message.hasAsk()) {
      int lent = 0;
      while (lent < message.getAsk().getTasks()
          && workload.surplus().stream()
              .anyMatch(
                  spare -> workload.lend(from, spare.demand().job(), Workload.Backups.NONE))) {
        lent++;
      }
      if (lent == 0) {
        Message.Builder reply = Message.newBuilder();
        reply.getStealingBuilder().setShortfall(Shortfall.getDefaultInstance());
        env.network().send(from.peer(), reply.build());
      }
    } else if (++misses < QUICK_TRIES) {
      tryAgain();
    }
  }

  private void tryAgain() {
    stopWaiting();
    changed();
  }

  private void stopWaiting() {
    if (next != null) {
      next.cancel();
      next = null;
    }
  }
}
