package quarry.core.keepers.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.storage.KeeperContext;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Busy;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Fact;
import quarry.wire.KeepersMessage.Ask;
import quarry.wire.KeepersMessage.Tell;
import quarry.wire.Motion;
import quarry.wire.Progress;

/** Finds where a job stands, waits a while for its end, and passes on a cancellation. */
final class FindInquiry extends CommitteeQuery {
  private static final long MAX_WAIT_MS = 10_000;

  /** How long after a quorum the other keepers may answer, and still be counted. */
  private static final long STRAGGLERS_MS = 400;

  /** How long after its time an inquiry waits for an undecided outcome that is on its way. */
  private static final long PULL_MS = 3_000;

  private final ClientRequest.Find request;
  private final ValueDelivery courier;
  private final OutcomeOffers offers;
  private boolean hasStandIn;
  private boolean isCancelling;
  private boolean isPullOver;
  private boolean counting;
  private boolean counted;
  private boolean waited;
  private boolean timeIsUp;

  FindInquiry(
      KeeperContext context,
      ValueDelivery courier,
      GatewayRequest call,
      ClientRequest.Find request,
      @Nullable Chain known) {
    super(context, call, Hash.from(request.getJobId()), known);
    this.request = request;
    this.courier = courier;
    offers = new OutcomeOffers(context, request.getOrVoided());
  }

  void begin(boolean inCrowd) {
    isPatient = inCrowd && request.getWaitMs() > 0 && !request.hasCancellation();
    long waitMs = Math.clamp(request.getWaitMs(), 0, MAX_WAIT_MS);
    call.after(
        waitMs,
        () -> {
          waited = true;
          conclude();
        });
    call.after(
        Math.max(waitMs, LIMIT_MS),
        () -> {
          timeIsUp = true;
          conclude();
        });
    call.after(
        Math.max(waitMs, LIMIT_MS) + PULL_MS,
        () -> {
          isPullOver = true;
          conclude();
        });
    call.after(LONGEST_MS, () -> call.busy(Busy.Cause.OVERLOAD, "the result is slow to arrive"));
    round();
  }

  @Override
  void complete(Ask.Builder ask, Chain known, PeerId peer) {
    ask.setForResult(true)
        .setOrVoided(request.getOrVoided())
        .setPullUndecided(offers.isPulling(peer));
    if (request.hasCancellation() && mayCancel(known)) {
      ask.setCancellation(request.getCancellation());
    }
  }

  @Override
  boolean hear(Chain known, PeerId from, Tell tell) {
    boolean isSeated = known.committee().seatOf(from) >= 0;
    hasStandIn |=
        !isSeated && tell.getRank() == known.rank() && (tell.hasProgress() || tell.getCancelling());
    isCancelling |= tell.getCancelling();
    return !known.hasEnded()
        && !request.getOnlyEnd()
        && !request.hasCancellation()
        && offers.hear(known, from, tell);
  }

  /** One honest keeper tells of the end as soon as all would. */
  @Override
  int audience(FaultTolerance shape) {
    return request.getOnlyEnd() ? shape.lying() + 1 : super.audience(shape);
  }

  @Override
  boolean hasMoreToAsk() {
    return request.hasCancellation();
  }

  @Override
  void conclude() {
    Chain known = chain;
    if (known != null && (known.hasEnded() || (request.hasCancellation() && !mayCancel(known)))) {
      found(known);
    } else if (isBehind()) {
      return;
    } else if (known == null || !isHeld(known)) {
      concludeUnknown();
    } else if (!isPullOver && offers.isAwaited(known, hasQuorum(known))) {
      return;
    } else if (timeIsUp) {
      found(known);
    } else if (serving.size() >= known.committee().shape().quorum()) {
      concludeRunning(known);
    }
  }

  private void concludeRunning(Chain known) {
    if (waited && (counted || serving.size() == known.committee().shape().size())) {
      found(known);
    } else if (!counting) {
      counting = true;
      call.after(
          STRAGGLERS_MS,
          () -> {
            counted = true;
            conclude();
          });
    }
  }

  /** A record that no keeper or stand-in vouches for may be long out of date. */
  private boolean isHeld(Chain known) {
    return hasStandIn
        || known.committee().peers().stream()
            .anyMatch(keeper -> ranks.getOrDefault(keeper, 0) >= known.rank());
  }

  /** Whether enough keepers could vote for the job's outcome, if need be over full links. */
  private boolean hasQuorum(Chain known) {
    long able = serving.values().stream().filter(it -> !it.getCramped() && !it.getMute()).count();
    return able + delayed(known) >= known.committee().shape().quorum();
  }

  private int delayed(Chain known) {
    return (int)
        awaited(known.committee()).stream().filter(context.env().network()::isCrowded).count();
  }

  /** No peer can know that a job does not exist: it may be kept beyond a split. */
  private void concludeUnknown() {
    if (timeIsUp) {
      call.busy(
          Busy.Cause.TOO_FEW_PEERS,
          "no peer in reach holds the job. Its holders may be cut off; or it was never saved"
              + " here, or its retention is over");
    }
  }

  private boolean mayCancel(Chain known) {
    try {
      known.requireEnding(Motion.newBuilder().setCancellation(request.getCancellation()).build());
      return true;
    } catch (Malformed e) {
      return false;
    }
  }

  private void found(Chain known) {
    ClientReply.Found.Builder found = ClientReply.Found.newBuilder().setRecord(known.record());
    if (!known.hasEnded()) {
      Progress.Builder progress = progress().toBuilder();
      FaultTolerance shape = known.committee().shape();
      List<PeerId> awaited = awaited(known.committee());
      long mute = serving.values().stream().filter(Tell::getMute).count();
      if (serving.size() < shape.quorum()) {
        progress.setWaitReason(
            serving.size() + awaited.size() < shape.quorum()
                ? NoQuorumReasons.explain(
                    context, known, serving.size(), catchingUp.values(), isCancelling)
                : NoQuorumReasons.explainDoubt(shape, serving.size() + catchingUp.size()));
      } else if (serving.values().stream().filter(tell -> !tell.getCramped()).count()
          < shape.quorum()) {
        progress.setWaitReason(
            "its value is ready, but too few peers have room to keep it, in all or in its"
                + " researcher's share. It may fail within the hour, unless older results expire or volunteers give more disk");
      } else if (serving.size() - mute < shape.quorum()) {
        progress.setWaitReason(
            mute
                + " of its keepers cannot store their votes or its value. Their disks may be full or out of inodes");
      }
      found
          .setProgress(progress)
          .setKeepersAnswering(serving.size() + catchingUp.size())
          .setKeepersCatchingUp(catchingUp.size())
          .setKeepersDelayed(delayed(known));
      Fact outcome = offers.due(known, hasQuorum(known));
      if (outcome != null) {
        found.setUndecided(outcome);
        if (outcome.getOutcome().getPayloadsCount() > 0) {
          courier.expect(id, offers.holders());
        }
      }
    }
    call.answer(ClientReply.newBuilder().setFound(found));
  }
}
