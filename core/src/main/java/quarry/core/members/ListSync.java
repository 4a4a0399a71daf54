package quarry.core.members;

import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.wire.MembersMessage;

/** Decides when to compare lists and with whom, and knows whether this peer has caught up. */
final class ListSync {
  /**
   * A large list always differs from its neighbours' by the news on its way, so it waits longer.
   */
  private static final long GAP_PER_PEER_MS = 4;

  private static final long MIN_GAP_MS = 100;
  private static final long MAX_GAP_MS = 60_000;
  private static final int MAX_BACKOFF = 4;

  /** After this long without a settled peer to copy from, there is none: all are starting. */
  private static final long SETTLES_ALONE_MS = 3000;

  /** Within this time, about one steady peer in twenty comes or goes. */
  private static final long SHORT_SLEEP_MS = 3_600_000;

  private static final byte ANSWER_BURST = 127;
  private static final long ANSWER_REFILL_MS = 20;

  private final Env env;
  private final MemberList list;
  private final Pulls pulls;
  private final Runnable changed;
  private final MemberRateLimit answers;
  private @Nullable ListAntiEntropy running;
  private @Nullable ListDownload listDownload;
  private boolean settled;

  /** Whether nothing but a short sleep has unsettled it. */
  private boolean hasOnlySlept;

  private long unsettledSinceMs;
  private long comparedMs;
  private int backoff;

  /** Calls {@code changed} when the list has grown or this peer has settled. */
  ListSync(Env env, MemberList list, Pulls pulls, Runnable changed) {
    this.env = env;
    this.list = list;
    this.pulls = pulls;
    this.changed = changed;
    answers = new MemberRateLimit(env, ANSWER_BURST, ANSWER_REFILL_MS);
  }

  void start(boolean hasList) {
    settled = hasList;
    unsettledSinceMs = env.clock().nowMs();
    comparedMs = unsettledSinceMs - env.random().nextLong(gapMs());
  }

  boolean settled() {
    return settled;
  }

  boolean isRecent() {
    return settled || hasOnlySlept;
  }

  void woke(long sleptMs) {
    boolean wasSettled = settled;
    unsettle();
    hasOnlySlept = wasSettled && sleptMs < SHORT_SLEEP_MS;
  }

  /** This peer has been away, and takes the next settled peer's word for who has died meanwhile. */
  void unsettle() {
    if (settled && running != null) {
      running.cancel();
      running = null;
    }
    settled = false;
    hasOnlySlept = false;
    unsettledSinceMs = env.clock().nowMs();
  }

  void tick() {
    if (!settled && !isBusy() && env.clock().nowMs() - unsettledSinceMs >= SETTLES_ALONE_MS) {
      settled = true;
      changed.run();
    }
  }

  /** A neighbour has said what its list is like. */
  void consider(Neighbour neighbour, MembersMessage.Beat beat) {
    boolean catchesUp = !settled && beat.getSettled();
    if (isBusy()) {
      return;
    }
    if (beat.getListDigest() == list.roster().digest) {
      neighbour.agreedMs = env.clock().nowMs();
      backoff = 0;
      if (catchesUp) {
        settled = true;
        changed.run();
      }
    } else if (catchesUp && neighbour.listSize - list.roster().size > ListDownload.WORTH_SHARING) {
      PeerId guide = neighbour.peer;
      listDownload =
          new ListDownload(env, list, pulls, guide, neighbour.listSize, () -> compare(guide, true));
    } else if (catchesUp || (isDue(neighbour) && (beat.getSettled() || list.isSmall()))) {
      compare(neighbour.peer, catchesUp);
    }
  }

  private boolean isBusy() {
    return running != null || listDownload != null;
  }

  private void compare(PeerId source, boolean catchesUp) {
    env.monitor().count("members_comparisons", 1);
    listDownload = null;
    running =
        new ListAntiEntropy(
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

  private boolean isDue(Neighbour neighbour) {
    // A registrar's beats are so far apart that one which differs would else be enough.
    long leastMs = neighbour.purpose == Neighbour.Purpose.REGISTRAR ? 4L * neighbour.beatMs : 0;
    return env.clock().nowMs() - Math.max(comparedMs, neighbour.agreedMs)
        >= Math.max(leastMs, gapMs());
  }

  private long gapMs() {
    return Math.clamp((GAP_PER_PEER_MS * list.roster().live) << backoff, MIN_GAP_MS, MAX_GAP_MS);
  }

  void answer(Identity asker, MembersMessage.Compare request) {
    if (answers.take(asker.owner())) {
      var difference = ListAntiEntropy.answer(request, list.roster(), pulls);
      MembershipMessages.send(
          env, asker.peer(), MembersMessage.newBuilder().setDifference(difference));
    }
  }

  void receive(Identity from, MembersMessage.Difference difference) {
    if (running != null) {
      running.receive(from, difference);
    }
  }

  void answer(Identity asker, MembersMessage.Span span) {
    if (answers.take(asker.owner())) {
      var portion = ListDownload.answer(span, list.roster());
      MembershipMessages.send(env, asker.peer(), MembersMessage.newBuilder().setPortion(portion));
    }
  }

  void receive(Identity from, MembersMessage.Entries portion) {
    if (listDownload != null) {
      listDownload.receive(from.peer(), portion);
    }
  }

  void unreachable(PeerId peer) {
    if (listDownload != null) {
      listDownload.passOver(peer);
    }
  }
}
