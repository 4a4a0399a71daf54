package quarry.sim.liars;

import java.util.Collections;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.wire.CheckMessage;
import quarry.wire.Message;
import quarry.wire.Payload;

/** A liar that keeps checks from being done, and signs nothing false. */
final class FalseChecks {
  private static final long FLOOD_EVERY_MS = 30_000;
  private static final int BATCHES = 12;
  private static final int ITEMS = 8;
  private static final long CLAIMED_MICROS = 1_000_000_000;

  private final Liar liar;
  private long nextFloodMs = Long.MIN_VALUE;

  FalseChecks(Liar liar) {
    this.liar = liar;
  }

  Message change(Message truth) {
    CheckMessage check = truth.getWork().getCheck();
    if (check.hasRequest() && liar.tells(Lie.LONG_BATCHES)) {
      flood(check.getRequest());
    } else if (check.hasWithdraw() && liar.tells(Lie.LONG_BATCHES)) {
      return Liar.silence();
    } else if (check.hasVerdict() && liar.tells(Lie.FALSE_EXCUSES)) {
      return FalseFacts.message(excuse(check.toBuilder()).build());
    }
    return truth;
  }

  private CheckMessage.Builder excuse(CheckMessage.Builder check) {
    if (liar.env.random().nextBoolean()) {
      return check.setTooOld(liar.env.clock().wallMs() + 1);
    }
    check
        .getVerdictBuilder()
        .getEntriesBuilderList()
        .forEach(entry -> entry.clear().setLacks(Payload.getDefaultInstance()));
    return check;
  }

  private void flood(CheckMessage.Request truth) {
    long nowMs = liar.env.clock().nowMs();
    if (nowMs < nextFloodMs) {
      return;
    }
    nextFloodMs = nowMs + FLOOD_EVERY_MS;
    Job job = Job.verify(truth.getSubmission(), liar.env.trust().signatures());
    var entry = FalseFacts.wholeJob(liar, job, truth.getEntries(0), CLAIMED_MICROS);
    var request = truth.toBuilder().clearEntries().addAllEntries(Collections.nCopies(ITEMS, entry));
    for (PeerId peer : liar.acquaintances()) {
      for (int i = 0; i < BATCHES && !peer.equals(liar.env.self().peer()); i++) {
        var check = CheckMessage.newBuilder().setInquiry(nowMs + i).setRequest(request);
        liar.say(peer, FalseFacts.message(check.build()));
      }
    }
  }
}
