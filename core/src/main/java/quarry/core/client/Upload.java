package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

/** Which of a job's bytes go to one gateway next. No gateway is sent any more than twice. */
final class Upload {
  private static final int CHUNKS_PER_REQUEST = 4;
  private static final String NOT_KEPT = "a peer does not keep the job's data";

  private final Function<Hash, ByteString> chunks;
  private final Set<ByteString> hashes = new LinkedHashSet<>();
  private final Set<ByteString> sentWhole = new HashSet<>();
  private final Map<ByteString, Integer> piecesEnd = new HashMap<>();

  Upload(Job job, Function<Hash, ByteString> chunks) {
    this.chunks = chunks;
    job.blobs().forEach(blob -> hashes.addAll(blob.getChunkHashesList()));
  }

  ClientRequest.Save.Builder all() {
    ClientRequest.Save.Builder save = ClientRequest.Save.newBuilder();
    hashes.forEach(hash -> save.addChunks(chunk(hash)));
    sentWhole.addAll(hashes);
    return save;
  }

  /** Throws {@link Malformed} unless that can be what is missing of this job. */
  long bytesLeft(ClientReply.Missing missing) {
    List<ByteString> wanted = missing.getChunkHashesList();
    Malformed.unless(
        !wanted.isEmpty()
            && hashes.containsAll(wanted)
            && Integer.toUnsignedLong(missing.getHeldBytes()) < chunk(wanted.getFirst()).size(),
        NOT_KEPT);
    return wanted.stream().distinct().mapToLong(hash -> chunk(hash).size()).sum()
        - missing.getHeldBytes();
  }

  /** For a list that {@link #bytesLeft} has accepted. */
  ClientRequest.Save.Builder next(ClientReply.Missing missing, int portionBytes) {
    List<ByteString> wanted =
        missing.getChunkHashesList().stream().distinct().limit(CHUNKS_PER_REQUEST).toList();
    Malformed.unless(wanted.stream().noneMatch(sentWhole::contains), NOT_KEPT);
    ByteString first = wanted.getFirst();
    int held = missing.getHeldBytes();
    boolean keepsPieces = held >= piecesEnd.getOrDefault(first, 0);
    ClientRequest.Save.Builder save = ClientRequest.Save.newBuilder();
    if (keepsPieces && (held > 0 || chunk(first).size() > portionBytes)) {
      return save.setPiece(piece(first, held, portionBytes));
    }
    long bytes = 0;
    for (ByteString hash : wanted) {
      bytes += chunk(hash).size();
      if (bytes > portionBytes && save.getChunksCount() > 0) {
        break;
      }
      save.addChunks(chunk(hash));
      sentWhole.add(hash);
    }
    return save;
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
    return chunks.apply(Hash.from(hash));
  }
}
