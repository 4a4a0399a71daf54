package quarry.core.members;

import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.wire.MembersMessage;

/** Decides when to compare lists and with whom, and knows whether this peer has caught up. */
final class Repair {
  /**
   * A large list always differs from its neighbours' by the news on its way, so it waits longer.
   */
  private static final long GAP_PER_PEER_MS = 4;

  private static final long MIN_GAP_MS = 100;
  private static final long MAX_GAP_MS = 60_000;
  private static final int MAX_BACKOFF = 4;

  /** After this long without a settled peer to copy from, there is none: all are starting. */
  private static final long SETTLES_ALONE_MS = 3000;

  private static final byte ANSWER_BURST = 127;
  private static final long ANSWER_REFILL_MS = 20;

  private final Env env;
  private final MemberList list;
  private final Pulls pulls;
  private final Runnable changed;
  private final Ration answers;
  private @Nullable Comparison running;
  private @Nullable Portions portions;
  private boolean settled;
  private long unsettledSinceMs;
  private long comparedMs;
  private int backoff;

  /** Calls {@code changed} when the list has grown or this peer has settled. */
  Repair(Env env, MemberList list, Pulls pulls, Runnable changed) {
    this.env = env;
    this.list = list;
    this.pulls = pulls;
    this.changed = changed;
    answers = new Ration(env, ANSWER_BURST, ANSWER_REFILL_MS);
  }

  void start(boolean hasList) {
    settled = hasList;
    unsettledSinceMs = env.clock().nowMs();
    comparedMs = unsettledSinceMs - env.random().nextLong(gapMs());
  }

  boolean settled() {
    return settled;
  }

  /** This peer has been away, and takes the next settled peer's word for who has died meanwhile. */
  void unsettle() {
    if (settled && running != null) {
      running.cancel();
      running = null;
    }
    settled = false;
    unsettledSinceMs = env.clock().nowMs();
  }

  void tick() {
    if (!settled && !isBusy() && env.clock().nowMs() - unsettledSinceMs >= SETTLES_ALONE_MS) {
      settled = true;
      changed.run();
    }
  }

  /** A neighbour has said what its list is like. */
  void consider(Link link, MembersMessage.Beat beat) {
    boolean catchesUp = !settled && beat.getSettled();
    if (isBusy()) {
      return;
    }
    if (beat.getListDigest() == list.roster().digest) {
      link.agreedMs = env.clock().nowMs();
      backoff = 0;
      if (catchesUp) {
        settled = true;
        changed.run();
      }
    } else if (catchesUp && link.listSize - list.roster().size > Portions.WORTH_SHARING) {
      PeerId guide = link.peer;
      portions = new Portions(env, list, pulls, guide, link.listSize, () -> compare(guide, true));
    } else if (catchesUp || (isDue(link) && (beat.getSettled() || list.isSmall()))) {
      compare(link.peer, catchesUp);
    }
  }

  private boolean isBusy() {
    return running != null || portions != null;
  }

  private void compare(PeerId source, boolean catchesUp) {
    env.monitor().count("members_comparisons", 1);
    portions = null;
    running =
        new Comparison(
            env,
            list,
            pulls,
            source,
            catchesUp ? Gossip.Source.CATCH_UP : Gossip.Source.REPAIR,
            (complete, gained) -> compared(catchesUp, complete, gained));
  }

  private void compared(boolean caughtUp, boolean complete, boolean gained) {
    running = null;
    comparedMs = env.clock().nowMs();
    backoff = gained ? 0 : Math.min(MAX_BACKOFF, backoff + 1);
    if (caughtUp) {
      settled = complete;
      unsettledSinceMs = comparedMs;
      // News that passed while it was copying is picked up by one more look, soon.
      comparedMs -= gapMs() * 7 / 8;
    }
    if (gained || caughtUp) {
      changed.run();
    }
  }

  private boolean isDue(Link link) {
    // A registrar's beats are so far apart that one which differs would else be enough.
    long leastMs = link.purpose == Link.Purpose.REGISTRAR ? 4L * link.beatMs : 0;
    return env.clock().nowMs() - Math.max(comparedMs, link.agreedMs) >= Math.max(leastMs, gapMs());
  }

  private long gapMs() {
    return Math.clamp((GAP_PER_PEER_MS * list.roster().live) << backoff, MIN_GAP_MS, MAX_GAP_MS);
  }

  void answer(Identity asker, MembersMessage.Compare request) {
    if (answers.take(asker.owner())) {
      var difference = Comparison.answer(request, list.roster(), pulls);
      Outbox.send(env, asker.peer(), MembersMessage.newBuilder().setDifference(difference));
    }
  }

  void receive(Identity from, MembersMessage.Difference difference) {
    if (running != null) {
      running.receive(from, difference);
    }
  }

  void answer(Identity asker, MembersMessage.Span span) {
    if (answers.take(asker.owner())) {
      var portion = Portions.answer(span, list.roster());
      Outbox.send(env, asker.peer(), MembersMessage.newBuilder().setPortion(portion));
    }
  }

  void receive(Identity from, MembersMessage.Entries portion) {
    if (portions != null) {
      portions.receive(from.peer(), portion);
    }
  }

  void unreachable(PeerId peer) {
    if (portions != null) {
      portions.passOver(peer);
    }
  }
}
