package quarry.model;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.function.IntFunction;
import quarry.wire.Payload;

/**
 * Names a payload, in one pass over its bytes. They are cut into chunks, so that each can be
 * checked as it comes. A payload of one chunk has that chunk's hash. A longer one has the hash of
 * its index, which is its chunks' hashes in a row.
 */
public final class PayloadHash {
  public static final int CHUNK_BYTES = 256 << 10;
  public static final long MAX_BYTES = 256L << 20;
  public static final int MAX_UNSPLIT_BYTES = 1 << 20;

  private static volatile IntFunction<MessageDigest> digests = _ -> Hasher.digest();

  private ByteString index = ByteString.EMPTY;
  private long size;

  /** For a process whose own SHA-256 is slow: gives a quicker one for so many bytes. */
  public static void hashChunksWith(IntFunction<MessageDigest> sha256) {
    digests = sha256;
  }

  /** The quickest SHA-256 for so many bytes. It is this thread's own. */
  public static MessageDigest digestFor(int bytes) {
    return digests.apply(bytes);
  }

  /** Leaves the buffer's position as it was. */
  public static Payload of(ByteBuffer bytes) {
    return new PayloadHash().add(bytes).payload();
  }

  /** Adds whole chunks: only the last call may bring a part of one. */
  public PayloadHash add(ByteBuffer bytes) {
    if (size % CHUNK_BYTES != 0) {
      throw new IllegalStateException("bytes follow a payload's last chunk");
    }
    for (int at = bytes.position(); at < bytes.limit(); at += CHUNK_BYTES) {
      ByteBuffer chunk = bytes.slice(at, Math.min(CHUNK_BYTES, bytes.limit() - at));
      index = index.concat(ofChunk(chunk).bytes());
    }
    size += bytes.remaining();
    return this;
  }

  public Payload payload() {
    return named(index, size);
  }

  public static Payload named(ByteString index, long sizeBytes) {
    ByteString hash = index.size() == Hash.BYTES ? index : ofIndex(index).bytes();
    return Payload.newBuilder().setHash(hash).setSize(sizeBytes).build();
  }

  /** The name of bytes that are hashed in one piece, as a chunk of a job's blob is. */
  public static Payload inOnePiece(Hash chunk, long sizeBytes) {
    return Payload.newBuilder()
        .setHash(chunk.bytes())
        .setSize(sizeBytes)
        .setUnsplit(sizeBytes > CHUNK_BYTES)
        .build();
  }

  /** The size of each of the payload's chunks but the last. */
  public static int chunkBytes(Payload payload) {
    return payload.getUnsplit() ? MAX_UNSPLIT_BYTES : CHUNK_BYTES;
  }

  public ByteString index() {
    return index;
  }

  /** Also names the chunks of a job's code and inputs. */
  public static Hash ofChunk(ByteBuffer chunk) {
    return Hasher.of("chunk 1").hashWith(chunk, digests.apply(chunk.remaining()));
  }

  public static Hash ofChunk(ByteString chunk) {
    return ofChunk(chunk.asReadOnlyByteBuffer());
  }

  public static Hash ofIndex(ByteString index) {
    return Hasher.of("payload 1").add(index).hash();
  }

  public static int chunks(long sizeBytes) {
    return (int) Math.ceilDiv(sizeBytes, CHUNK_BYTES);
  }

  /** Whether any bytes could have this name. */
  public static boolean isSound(Payload payload) {
    return payload.getHash().size() == Hash.BYTES
        && payload.getSize() > (payload.getUnsplit() ? CHUNK_BYTES : 0)
        && payload.getSize() <= (payload.getUnsplit() ? MAX_UNSPLIT_BYTES : MAX_BYTES);
  }
}
