package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.inputs.InputIndex;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.InputTree;
import quarry.wire.Payload;

/** Which of a job's bytes go to one gateway next. No gateway is sent any more than twice. */
final class Upload {
  static final String NOT_AT_HAND =
      "a part of the job's data is neither on this machine nor on the grid";

  private static final int CHUNKS_PER_REQUEST = 64;
  private static final String NOT_KEPT = "a peer does not keep the job's data";

  private final Job job;
  private final JobData chunks;
  private final Set<ByteString> hashes = new LinkedHashSet<>();
  private final Set<ByteString> sentWhole = new HashSet<>();
  private final Map<ByteString, Integer> piecesEnd = new HashMap<>();

  Upload(Job job, JobData chunks) {
    this.job = job;
    this.chunks = chunks;
    job.blobs().forEach(blob -> hashes.addAll(blob.getChunkHashesList()));
  }

  boolean hasCode() {
    return hashes.stream().allMatch(hash -> chunks.chunk(Hash.from(hash)) != null);
  }

  ClientRequest.Save.Builder all() {
    ClientRequest.Save.Builder save = ClientRequest.Save.newBuilder();
    if (!hasCode()) {
      return save;
    }
    hashes.forEach(hash -> save.addChunks(chunk(hash)));
    sentWhole.addAll(hashes);
    for (Payload payload : inputsAtHand()) {
      if (sentWhole.add(payload.getHash())) {
        save.addInputChunksBuilder().setHash(payload.getHash()).setData(chunk(payload.getHash()));
      }
    }
    return save;
  }

  /** Throws {@link Malformed} unless that can be what is missing of this job. */
  long bytesLeft(ClientReply.Missing missing) {
    if (missing.hasPlacedInputBytes()) {
      Malformed.unless(job.inputBytes() > 0 && missing.getHeldBytes() >= 0, NOT_KEPT);
      return job.inputBytes() - Math.clamp(missing.getPlacedInputBytes(), 0, job.inputBytes() - 1);
    }
    List<ByteString> wanted = missing.getChunkHashesList();
    Malformed.unless(
        !wanted.isEmpty()
            && hashes.containsAll(wanted)
            && Integer.toUnsignedLong(missing.getHeldBytes()) < chunk(wanted.getFirst()).size(),
        NOT_KEPT);
    return wanted.stream().distinct().mapToLong(hash -> chunk(hash).size()).sum()
        - missing.getHeldBytes()
        + job.inputBytes();
  }

  /** For a list that {@link #bytesLeft} has accepted. */
  ClientRequest.Save.Builder next(ClientReply.Missing missing, int portionBytes) {
    List<ByteString> wanted =
        missing.getChunkHashesList().stream().distinct().limit(CHUNKS_PER_REQUEST).toList();
    Malformed.unless(wanted.stream().noneMatch(sentWhole::contains), NOT_KEPT);
    ClientRequest.Save.Builder save = ClientRequest.Save.newBuilder();
    long bytes = 0;
    for (ByteString hash : wanted) {
      ByteString chunk = chunks.chunk(Hash.from(hash));
      if (chunk == null) {
        continue;
      }
      if (hash.equals(wanted.getFirst())) {
        int held = missing.getHeldBytes();
        Malformed.unless(held < chunk.size(), NOT_KEPT);
        if (held >= piecesEnd.getOrDefault(hash, 0) && (held > 0 || chunk.size() > portionBytes)) {
          return save.setPiece(piece(hash, held, portionBytes));
        }
      }
      if (bytes > 0 && bytes + chunk.size() > portionBytes) {
        break;
      }
      if (missing.hasPlacedInputBytes()) {
        save.addInputChunksBuilder().setHash(hash).setData(chunk);
      } else {
        save.addChunks(chunk);
      }
      sentWhole.add(hash);
      bytes += chunk.size();
      if (bytes >= portionBytes) {
        break;
      }
    }
    return save;
  }

  /** For small inputs, which have no more than one segment. */
  private List<Payload> inputsAtHand() {
    InputTree tree = job.body().getInputTree();
    if (!tree.hasRoot() || !isAtHand(tree.getRoot())) {
      return List.of();
    }
    List<Payload> payloads = new ArrayList<>(List.of(tree.getRoot()));
    try {
      InputIndex index = new InputIndex(tree, chunk(tree.getRoot().getHash()));
      payloads.addAll(index.pages());
      if (index.segments() > 0) {
        payloads.addAll(index.chunksIn(0, chunk(index.pageOf(0).getHash())));
      }
    } catch (Malformed unsound) {
      // The gateway says so.
    }
    return payloads.stream().filter(this::isAtHand).toList();
  }

  private boolean isAtHand(Payload payload) {
    return chunks.chunk(Hash.from(payload.getHash())) != null;
  }

  private ClientRequest.Piece piece(ByteString hash, int offset, int portionBytes) {
    ByteString chunk = chunk(hash);
    int end = Math.min(chunk.size(), offset + portionBytes);
    piecesEnd.put(hash, end);
    return ClientRequest.Piece.newBuilder()
        .setChunkHash(hash)
        .setOffset(offset)
        .setData(chunk.substring(offset, end))
        .setLast(end == chunk.size())
        .build();
  }

  private ByteString chunk(ByteString hash) {
    ByteString chunk = chunks.chunk(Hash.from(hash));
    if (chunk == null) {
      throw new Malformed(NOT_AT_HAND);
    }
    return chunk;
  }
}
