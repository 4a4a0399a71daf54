package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Chunks;
import quarry.core.identity.Trust;
import quarry.core.keepers.Chain;
import quarry.core.keepers.Committee;
import quarry.core.keepers.Keepers;
import quarry.core.keepers.Tokens;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/**
 * Hands a signed job to a gateway. From here on, only the keepers' receipts are believed, and the
 * answer is never "busy": whoever has the signed job can have it saved until it is too old.
 */
final class Saving extends Errand<Submitted> {
  private static final int CHUNKS_PER_REQUEST = 4;

  /** The time to upload is not counted for this many gateways, as the first may be full or die. */
  private static final int UNCOUNTED_UPLOADS = 2;

  private static final long POLL_MS = PATIENCE_MS / 4;

  /** The slowest upload or copy that is waited for: 256 KB a second. */
  static final long SLOWEST_BYTES_PER_MS = 256;

  private final Trust trust;
  private final Chain signed;
  private final Function<Hash, ByteString> chunks;
  private final Set<ByteString> chunkHashes = new LinkedHashSet<>();
  private final long bytes;
  private long deadlineMs;

  /** The time spent on carrying, less the part of the limit that is meant for that. */
  private long overtimeMs;

  // What is left of the carrying that comes on top of the time limit.
  private long uploadBytesLeft;
  private long copyingMsLeft;

  // The upload that is under way: when it began, and how much of its time may go uncounted.
  private long uploadedSinceMs;
  private long uploadMs;

  /** What the keepers last said, which tells the user more than a dead gateway does. */
  private @Nullable String shortfall;

  private boolean held;

  Saving(
      Rotation rotation,
      Trust trust,
      Chain signed,
      Function<Hash, ByteString> chunks,
      Consumer<Submitted> done) {
    super(rotation, done);
    this.trust = trust;
    this.signed = signed;
    this.chunks = chunks;
    signed.job().blobs().forEach(blob -> chunkHashes.addAll(blob.getChunkHashesList()));
    bytes = signed.job().blobBytes();
    if (bytes > Chunks.CHUNK_BYTES) {
      uploadBytesLeft = UNCOUNTED_UPLOADS * bytes;
      copyingMsLeft = bytes / SLOWEST_BYTES_PER_MS;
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

  @Override
  void attempt(int gateway) {
    // Small code goes along unasked, which saves a round trip.
    boolean small = bytes <= Chunks.CHUNK_BYTES / 4;
    endUpload(0);
    new Try(gateway).send(small ? List.copyOf(chunkHashes) : List.of());
  }

  @Override
  Submitted giveUp(String lastTrouble) {
    long ageMs = clock.wallMs() - signed.job().body().getCreatedMs();
    if (shortfall != null && !held && ageMs > Tokens.lifeMs(trust.charter().getBody())) {
      return new Submitted.Refused(
          "the job was signed too long ago to be saved now, and no peer in reach holds it:"
              + " submit it afresh");
    }
    return new Submitted.Unknown(signed.id(), shortfall != null ? shortfall : lastTrouble);
  }

  private void resetDeadline(long pendingMs) {
    if (!isFinished()) {
      allow(Math.max(0, deadlineMs + Math.max(0, overtimeMs + pendingMs) - clock.nowMs()));
    }
  }

  /** Stops the clock for the upload that was under way, less the time that went on other things. */
  private void endUpload(long otherMs) {
    overtimeMs += Math.clamp(clock.nowMs() - uploadedSinceMs - otherMs, 0, uploadMs);
    uploadMs = 0;
    resetDeadline(0);
  }

  /** The talk with one gateway. */
  private final class Try {
    private final int gateway;
    private final int turn = turn();
    private final Set<ByteString> sent = new HashSet<>();
    private long askedMs;
    private boolean wasCopying;

    Try(int gateway) {
      this.gateway = gateway;
    }

    void send(List<ByteString> hashes) {
      if (!isCurrent()) {
        return;
      }
      ClientRequest.Save.Builder save = ClientRequest.Save.newBuilder().setRecord(signed.record());
      hashes.forEach(hash -> save.addChunks(chunks.apply(Hash.from(hash))));
      sent.addAll(hashes);
      long carried = save.getChunksList().stream().mapToLong(ByteString::size).sum();
      long uncounted = Math.min(carried, uploadBytesLeft);
      uploadBytesLeft -= uncounted;
      uploadMs = uncounted / SLOWEST_BYTES_PER_MS;
      askedMs = clock.nowMs();
      uploadedSinceMs = askedMs;
      resetDeadline(uploadMs + (wasCopying ? PATIENCE_MS : 0));
      ask(
          gateway,
          ClientRequest.newBuilder().setSave(save).build(),
          (wasCopying ? 2 : 1) * PATIENCE_MS + carried / SLOWEST_BYTES_PER_MS,
          this::read);
    }

    private boolean isCurrent() {
      return turn == turn() && !isFinished();
    }

    private void read(ClientReply reply) {
      if (isCurrent()) {
        endUpload(reply.hasReceipts() ? Keepers.SAVE_ANSWER_MS : 0);
      }
      if (reply.hasMissing()) {
        upload(reply.getMissing().getChunkHashesList());
      } else if (reply.hasReceipts()) {
        judge(reply.getReceipts());
      } else {
        throw unexpected(reply);
      }
    }

    private void upload(List<ByteString> missing) {
      List<ByteString> next = missing.stream().distinct().limit(CHUNKS_PER_REQUEST).toList();
      Malformed.unless(
          !next.isEmpty()
              && chunkHashes.containsAll(next)
              && next.stream().noneMatch(sent::contains),
          "a peer does not keep the job's data");
      send(next);
    }

    private void judge(ClientReply.Receipts reply) {
      Chain chain = Chain.verify(reply.getRecord(), trust.signatures());
      Malformed.unless(chain.id().equals(signed.id()), "a peer answered for another job");
      Committee committee = chain.committee();
      held |= chain.epoch() > 0 || reply.getReceiptsCount() > 0;
      if (chain.hasEnded()
          || committee.hasSaved(chain.id(), chain.epoch(), reply.getReceiptsList())) {
        rotation.prefer(gateway);
        finish(new Submitted.Saved(chain.id()));
        return;
      }
      String reason = plain(reply.getRefusal().getReason());
      String why = reason.isEmpty() ? "" : " (" + reason + ")";
      shortfall =
          "%d of the %d keepers that are needed have confirmed%s"
              .formatted(reply.getReceiptsCount(), committee.shape().receipts(), why);
      Malformed.unless(isCurrent() && reply.getCopying() && copyingMsLeft > 0, shortfall);
      // Another gateway would need the upload again.
      long copiedMs =
          Math.min(copyingMsLeft, Math.min(clock.nowMs() - askedMs, 2 * PATIENCE_MS) + POLL_MS);
      copyingMsLeft -= copiedMs;
      overtimeMs += copiedMs;
      wasCopying = true;
      resetDeadline(0);
      clock.after(POLL_MS, () -> send(List.of()));
    }
  }
}
