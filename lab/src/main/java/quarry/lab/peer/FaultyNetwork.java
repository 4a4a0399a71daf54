package quarry.lab.peer;

import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Network;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.wire.Stand;

/** Delays and drops what a peer's protocols send. The sockets below stay open. */
final class FaultyNetwork {
  /** Time for the last vote to leave. */
  private static final long FLUSH_MS = 2;

  private @Nullable Members members;
  private volatile long delayMs;
  private volatile int cutOff;

  /** The votes that it may still send, or -1 for any number. */
  private int votesLeft = -1;

  private Runnable whenMute = () -> {};

  void watch(Members members) {
    this.members = members;
  }

  void delay(long ms) {
    delayMs = ms;
  }

  /** Cuts so many campuses off from the others. None heals the cut. */
  void cut(int campuses) {
    cutOff = campuses;
  }

  /** It sends nothing more once it has sent so many messages with a keeper's vote. */
  void muteAfterVotes(int votes, Runnable then) {
    votesLeft = votes;
    whenMute = then;
  }

  Network wrap(Env env) {
    return (to, message) -> {
      if (votesLeft == 0 || isAcrossCut(env, to)) {
        return;
      }
      Stand stand = message.getKeepers().getStand();
      if (votesLeft > 0 && (stand.hasPrepare() || stand.hasCommit()) && --votesLeft == 0) {
        env.clock().after(FLUSH_MS, whenMute);
      }
      if (delayMs == 0 || to.equals(env.self().peer())) {
        env.network().send(to, message);
      } else {
        env.clock().after(delayMs, () -> env.network().send(to, message));
      }
    };
  }

  private boolean isAcrossCut(Env env, PeerId to) {
    int campuses = cutOff;
    if (campuses == 0 || members == null) {
      return false;
    }
    Member member = members.find(to);
    return member == null
        || (Campuses.indexOf(member.identity()) < campuses)
            != (Campuses.indexOf(env.self()) < campuses);
  }
}
