package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Chunks;
import quarry.core.identity.Trust;
import quarry.core.keepers.Keepers;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.storage.SeatTokens;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.inputs.InputIndex;
import quarry.model.inputs.InputPacker;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/**
 * Hands a signed job to a gateway. From here on, only the keepers' receipts are believed, and the
 * answer is never "busy": whoever has the signed job can have it saved until it is too old.
 */
final class SaveRequest extends GatewayRetry<Submitted> {
  /** The time to upload is not counted for this many gateways, as the first may be full or die. */
  private static final int UNCOUNTED_UPLOADS = 2;

  private static final long POLL_MS = PATIENCE_MS / 4;

  /** While the client holds data back, so that a quick upload hardly notices. */
  private static final long HOLDING_BACK_POLL_MS = 50;

  /** The limit and the allowance for a stall do not add up to a longer wait for any gateway. */
  private static final long LONGEST_SILENCE_MS = 15_000;

  private final Trust trust;
  private final Dates dates;
  private final Chain signed;
  private final JobData chunks;
  private final List<ByteString> relatedJobs;
  private final RequestSizer uplink = new RequestSizer();
  private final long bytes;
  private final UploadStallBudget stalls;
  private long deadlineMs;

  /** The time spent on carrying, less the part of the limit that is meant for that. */
  private long overtimeMs;

  // What is left of the carrying that comes on top of the time limit.
  private long uploadBytesLeft;
  private long copyingMsLeft;

  // The upload that is under way: when it began, and how much of its time may go uncounted.
  private long uploadedSinceMs;
  private long uploadMs;

  /** When the last request is late. If its try ends sooner, the link has broken. */
  private long lateAtMs;

  /** When it ends unless some gateway answers. It runs from the first unanswered request. */
  private long silenceEndsMs = Long.MAX_VALUE;

  /** The part of the overtime in which nothing was seen to move, since the limit was renewed. */
  private long trustedMs;

  /** The part that went on requests with no answer. It is lent only while bytes are lacking. */
  private long unansweredMs;

  /** No quorum of keepers is in reach. Until bytes move again, no time is on trust. */
  private boolean lacksKeepers;

  /** What the keepers last said, which tells the user more than a dead gateway does. */
  private @Nullable String shortfall;

  /** Each segment but the last renews the limit, so a long upload outlives several gateways. */
  private long renewedAtBytes;

  private long mostPlacedBytes;

  /** How much longer than at the usual speed all requests that were answered took together. */
  private long slownessMs;

  private boolean held;
  private boolean isAcknowledged;
  private boolean isWatched;
  private boolean isUploading;
  private boolean hasLeftSlowGateway;

  /** If the next stalls too, it is the keepers that are slow. */
  private boolean hasLeftStalledGateway;

  SaveRequest(
      GatewayRotation rotation,
      Trust trust,
      Dates dates,
      Chain signed,
      JobData chunks,
      Consumer<Submitted> done) {
    super(rotation, done);
    this.trust = trust;
    this.dates = dates;
    this.signed = signed;
    this.chunks = chunks;
    relatedJobs = new ArrayList<>(chunks.relatedJobs());
    bytes = signed.job().blobBytes() + signed.job().inputBytes();
    stalls = new UploadStallBudget(bytes);
    if (bytes > Chunks.CHUNK_BYTES) {
      uploadBytesLeft = UNCOUNTED_UPLOADS * bytes;
      copyingMsLeft = bytes / RequestSizer.USUAL_BYTES_PER_MS;
    }
  }

  /**
   * The limit is for the grid's answer. Large data that is really moving can use up only half of
   * it.
   */
  void save(long limitMs) {
    deadlineMs = clock.nowMs() + limitMs;
    overtimeMs = -limitMs / 2;
    start(limitMs);
  }

  /** An earlier try had all its receipts, so any keeper that still has the job settles this one. */
  void wasAcknowledged() {
    isAcknowledged = true;
  }

  /** As {@link #save}, but goes on where an earlier try got furthest. */
  void saveAgain(long limitMs) {
    if (isSmall() || rotation.count() < 2) {
      save(limitMs);
      return;
    }
    long endMs = clock.nowMs() + limitMs;
    Runnable goOn = () -> save(Math.max(0, endMs - clock.nowMs()));
    new UploadProgressSurvey(rotation, new Upload(signed.job(), chunks), goOn)
        .begin(signed, named(ClientRequest.Save.newBuilder()));
  }

  @Override
  void attempt(int gateway) {
    if (isUploading) {
      uplink.unanswered();
      if (clock.nowMs() < lateAtMs) {
        stalls.end();
      }
    }
    long beforeMs = overtimeMs;
    endUpload(0);
    unansweredMs += overtimeMs - beforeMs;
    new Try(gateway).begin();
  }

  private ClientRequest.Save.Builder named(ClientRequest.Save.Builder save) {
    return save.setRecord(signed.record())
        .addAllRelatedJobs(
            relatedJobs.subList(0, Math.min(relatedJobs.size(), InputPacker.MAX_SOURCE_JOBS)));
  }

  /** A gateway looks near only so many jobs at once. The next are those from its first gap on. */
  private void nameSourceOf(ClientReply.Missing missing) {
    missing.getChunkHashesList().stream()
        .map(hash -> chunks.sourceOf(Hash.from(hash)))
        .filter(Objects::nonNull)
        .findFirst()
        .map(relatedJobs::indexOf)
        .filter(at -> at >= InputPacker.MAX_SOURCE_JOBS)
        .ifPresent(at -> Collections.rotate(relatedJobs, -at));
  }

  /** A small job goes along unasked, which saves a round trip. */
  private boolean isSmall() {
    return bytes <= uplink.portionBytes() && bytes <= RequestSizer.FIRST_PORTION_BYTES;
  }

  @Override
  Submitted giveUp(String lastTrouble) {
    if (shortfall != null && !held && isTooOld()) {
      return new Submitted.Refused(
          "the job was signed too long ago to be saved now, and no peer in reach holds it:"
              + " submit it afresh");
    }
    if (isAcknowledged && shortfall != null) {
      // Keepers that restart without a quorum give no receipts, and may still have its value.
      return new Submitted.Saved(signed.id());
    }
    return new Submitted.Unknown(signed.id(), shortfall != null ? shortfall : lastTrouble);
  }

  private boolean isTooOld() {
    long ageMs = dates.nowMs() - signed.job().body().getCreatedMs();
    return ageMs > SeatTokens.lifeMs(trust.charter().getBody());
  }

  private void resetDeadline(long pendingMs) {
    if (!isFinished()) {
      // Lost uploads, stalls and copying each have an allowance, but they do not add up.
      long mostMs =
          Math.max(0, bytes - Chunks.CHUNK_BYTES) / RequestSizer.USUAL_BYTES_PER_MS
              + Math.max(0, slownessMs);
      if (lacksKeepers) {
        overtimeMs -= trustedMs;
        trustedMs = 0;
      }
      long expectedMs = lacksKeepers ? 0 : pendingMs + stalls.leftMs();
      long extraMs = Math.clamp(overtimeMs + expectedMs, 0, mostMs);
      long endMs = Math.min(deadlineMs + extraMs, Math.max(deadlineMs, silenceEndsMs));
      allow(Math.max(0, endMs - clock.nowMs()));
    }
  }

  /** Stops the clock for the upload that was under way, less the time that went on other things. */
  private void endUpload(long otherMs) {
    long tookMs = Math.max(0, clock.nowMs() - uploadedSinceMs - otherMs);
    long carryingMs = Math.min(tookMs, uploadMs);
    overtimeMs += carryingMs;
    excuseOnTrust(stalls.excuse(tookMs - carryingMs));
    uploadMs = 0;
  }

  private void excuseOnTrust(long waitedMs) {
    overtimeMs += waitedMs;
    trustedMs += waitedMs;
  }

  /** The talk with one gateway. */
  private final class Try {
    private final int gateway;
    private final int turn = turn();
    private final Upload upload = new Upload(signed.job(), chunks);
    private final InputPlacementTimeout placing =
        new InputPlacementTimeout(signed.job().inputBytes());
    private boolean wasPlacing;
    private long carried;
    private long askedMs;
    private long pollMs = POLL_MS;
    private boolean hasAnswered;
    private boolean wasCopying;
    private boolean isCutOff;
    private boolean hasAskedNext;
    private boolean nextAnswers;

    Try(int gateway) {
      this.gateway = gateway;
    }

    void begin() {
      send(isSmall() ? upload.all() : ClientRequest.Save.newBuilder());
    }

    private void send(ClientRequest.Save.Builder save) {
      if (!isCurrent()) {
        return;
      }
      carried =
          save.getChunksList().stream().mapToLong(ByteString::size).sum()
              + save.getInputChunksList().stream().mapToLong(it -> it.getData().size()).sum()
              + save.getPiece().getData().size();
      isUploading = carried > 0;
      lacksKeepers &= carried < RequestSizer.MIN_PORTION_BYTES;
      long uncounted = Math.min(carried, uploadBytesLeft);
      uploadBytesLeft -= uncounted;
      uploadMs = uplink.allowanceMs(uncounted);
      askedMs = clock.nowMs();
      uploadedSinceMs = askedMs;
      silenceEndsMs =
          Math.min(silenceEndsMs, askedMs + Math.max(LONGEST_SILENCE_MS, uploadMs + LIMIT_MS));
      if (isUploading || wasPlacing) {
        stalls.expect();
      }
      resetDeadline(uploadMs + (wasCopying || wasPlacing ? PATIENCE_MS : 0));
      // A gateway that has not yet answered may be dead.
      long carryingMs =
          hasAnswered ? uplink.allowanceMs(carried) : carried / RequestSizer.USUAL_BYTES_PER_MS;
      long patienceMs =
          (wasCopying || (wasPlacing && !isUploading) ? 2 : 1) * PATIENCE_MS + carryingMs;
      lateAtMs = askedMs + patienceMs;
      ask(gateway, ClientRequest.newBuilder().setSave(named(save)).build(), patienceMs, this::read);
    }

    private boolean isCurrent() {
      return turn == turn() && !isFinished();
    }

    private void read(ClientReply reply) {
      hasAnswered = true;
      silenceEndsMs = Long.MAX_VALUE;
      if (isCurrent()) {
        isUploading = false;
        long carryingMs =
            Math.min(clock.nowMs() - askedMs, carried / RequestSizer.SLOWEST_BYTES_PER_MS);
        slownessMs += carryingMs - carried / RequestSizer.USUAL_BYTES_PER_MS;
        if (carried == 0) {
          stalls.end();
        }
        endUpload(reply.hasReceipts() ? Keepers.SAVE_ANSWER_MS : 0);
        stalls.end();
        resetDeadline(0);
      }
      if (reply.hasMissing() && isAcknowledged && !upload.hasCode() && !isTooOld()) {
        finish(new Submitted.Saved(signed.id()));
      } else if (reply.hasMissing()) {
        goOn(reply.getMissing());
      } else if (reply.hasReceipts()) {
        judge(reply.getReceipts());
      } else {
        throw unexpected(reply);
      }
    }

    private void goOn(ClientReply.Missing missing) {
      long bytesLeft = upload.bytesLeft(missing);
      boolean isHeldUp = missing.getChunkHashesCount() == 0;
      if (missing.hasPlacedInputBytes() && isCurrent()) {
        isCutOff = missing.getCutOff();
        nameSourceOf(missing);
        notePlaced(missing.getPlacedInputBytes());
        if (leavesIfStalled()) {
          return;
        }
      }
      if (carried > 0 && isCurrent() && !isHeldUp) {
        uplink.carried(carried, clock.nowMs() - askedMs);
        if (isWorthLeaving(bytesLeft)) {
          if (nextAnswers) {
            hasLeftSlowGateway = true;
            moveOn(turn, "a peer takes the job's data slowly");
            return;
          }
          askNext();
        }
      }
      boolean holdsBack = !isHeldUp && placing.isFarAhead() && mayLeave();
      pollMs = holdsBack ? HOLDING_BACK_POLL_MS : POLL_MS;
      if (holdsBack) {
        clock.after(
            Math.max(0, askedMs + pollMs - clock.nowMs()),
            () -> send(ClientRequest.Save.newBuilder()));
        return;
      }
      ClientRequest.Save.Builder next = upload.next(missing, uplink.portionBytes());
      if (next.hasPiece() || next.getChunksCount() + next.getInputChunksCount() > 0) {
        send(next);
      } else {
        if (!isHeldUp) {
          noteNotAtHand();
        }
        clock.after(Math.max(0, askedMs + POLL_MS - clock.nowMs()), () -> send(next));
      }
    }

    private boolean mayLeave() {
      return !hasLeftStalledGateway && rotation.count() > 1 && (nextAnswers || !hasAskedNext);
    }

    private boolean leavesIfStalled() {
      if (mayLeave() && (isCutOff || placing.msUntilStalled() < PATIENCE_MS)) {
        askNext();
      }
      boolean leaves = mayLeave() && nextAnswers && (isCutOff || placing.isStalled());
      if (leaves) {
        hasLeftStalledGateway = true;
        moveOn(turn, "a peer does not pass the job's inputs on");
      }
      return leaves;
    }

    /** A file that has changed or gone will not come back, so the wait for it counts. */
    private void noteNotAtHand() {
      String loss = chunks.loss();
      shortfall = loss != null ? loss : Upload.NOT_AT_HAND;
      if (loss != null) {
        copyingMsLeft = 0;
      }
    }

    /** The wait for keepers that are taking inputs is not counted, as that for their copying. */
    private void notePlaced(long claimedBytes) {
      long waitedMs = carried > 0 ? 0 : Math.max(pollMs, clock.nowMs() - askedMs);
      if (carried > 0) {
        placing.sent(carried, clock.nowMs() - askedMs);
      }
      long excusedMs = Math.min(copyingMsLeft, waitedMs);
      copyingMsLeft -= excusedMs;
      excuseOnTrust(excusedMs);
      wasPlacing = copyingMsLeft > 0;
      lacksKeepers = isCutOff || (lacksKeepers && claimedBytes <= mostPlacedBytes);
      mostPlacedBytes = Math.max(mostPlacedBytes, claimedBytes);
      resetDeadline(0);
      placing.heard(claimedBytes, waitedMs);
      chunks.placed(placing.placedBytes());
      long nextBytes = placing.placedBytes() + InputIndex.SEGMENT_BYTES;
      if (placing.placedBytes() >= renewedAtBytes + InputIndex.SEGMENT_BYTES
          && nextBytes <= bytes) {
        renewedAtBytes = placing.placedBytes();
        trustedMs = 0;
        unansweredMs = 0;
        overtimeMs = Math.max(overtimeMs, clock.nowMs() + LIMIT_MS - deadlineMs);
      }
    }

    /** The upload goes on meanwhile, since silent gateways would use up the time limit. */
    private void askNext() {
      int next = rotation.roll().firstFrom(gateway + 1);
      if (!hasAskedNext && next != gateway) {
        hasAskedNext = true;
        var save = named(ClientRequest.Save.newBuilder());
        rotation.ask(
            next,
            ClientRequest.newBuilder().setSave(save).build(),
            LIMIT_MS,
            reply -> nextAnswers = reply.hasMissing() || reply.hasReceipts(),
            _ -> {});
      }
    }

    /** The slow link may be the gateway's. If the next is slow too, it is the client's own. */
    private boolean isWorthLeaving(long bytesLeft) {
      return uplink.isSlow()
          && !hasLeftSlowGateway
          && rotation.count() > 1
          && bytesLeft > Math.max(Chunks.CHUNK_BYTES, bytes / 2);
    }

    /** Finishes if the job is saved, and else returns the shape of its committee. */
    private @Nullable FaultTolerance finishIfSaved(ClientReply.Receipts reply) {
      Chain chain = Chain.verify(reply.getRecord(), trust.signatures());
      Malformed.unless(chain.id().equals(signed.id()), "a peer answered for another job");
      Committee committee = chain.committee();
      held |= chain.epoch() > 0 || reply.getReceiptsCount() > 0;
      if (chain.hasEnded()
          || committee.hasSaved(chain.id(), chain.epoch(), reply.getReceiptsList())
          || committee.hasSeenSaved(chain.id(), reply.getWitnessesList())
          || (isAcknowledged && held)) {
        rotation.prefer(gateway);
        finish(new Submitted.Saved(chain.id()));
        return null;
      }
      return committee.shape();
    }

    /**
     * A quorum soon seats heirs, while the next gateway may be cut off, or want the upload again.
     */
    private void watch() {
      if (isFinished()) {
        return;
      }
      rotation.ask(
          gateway,
          ClientRequest.newBuilder().setSave(named(ClientRequest.Save.newBuilder())).build(),
          LIMIT_MS,
          reply -> {
            if (reply.hasReceipts() && finishIfSaved(reply.getReceipts()) != null) {
              clock.after(POLL_MS, this::watch);
            }
          },
          _ -> {});
    }

    private void judge(ClientReply.Receipts reply) {
      FaultTolerance shape = finishIfSaved(reply);
      if (shape == null) {
        return;
      }
      if (!isWatched && !isSmall() && reply.getReceiptsCount() >= shape.quorum()) {
        isWatched = true;
        watch();
      }
      String reason = plain(reply.getRefusal().getReason());
      String why = reason.isEmpty() ? "" : " (" + reason + ")";
      shortfall =
          "%d of the %d keepers that are needed have confirmed%s"
              .formatted(reply.getReceiptsCount(), shape.receipts(), why);
      if (isCurrent()) {
        if (!reply.getCopying()) {
          overtimeMs -= unansweredMs;
          unansweredMs = 0;
        }
        lacksKeepers = !reply.getCopying() && reply.getReceiptsCount() < shape.quorum();
        resetDeadline(0);
      }
      Malformed.unless(isCurrent() && reply.getCopying() && copyingMsLeft > 0, shortfall);
      // Another gateway would need the upload again.
      long copiedMs =
          Math.min(copyingMsLeft, Math.min(clock.nowMs() - askedMs, 2 * PATIENCE_MS) + POLL_MS);
      copyingMsLeft -= copiedMs;
      overtimeMs += copiedMs;
      wasCopying = true;
      isCutOff = false;
      resetDeadline(0);
      placing.copying(copiedMs);
      if (!leavesIfStalled()) {
        clock.after(POLL_MS, () -> send(ClientRequest.Save.newBuilder()));
      }
    }
  }
}
