package quarry.core.blobs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.PayloadHash;
import quarry.wire.Blob;
import quarry.wire.Payload;
import quarry.wire.Submission;

/** How bytes become a {@link Blob} and its chunks, and the limits on a job's blobs. */
public final class Chunks {
  public static final int CHUNK_BYTES = PayloadHash.MAX_UNSPLIT_BYTES;
  public static final long MAX_CODE_BYTES = 64L << 20;
  public static final long MAX_INPUT_BYTES = 256L << 20;
  public static final int MAX_INPUTS = 256;

  private Chunks() {}

  /** A manifest, and the chunks that it names, in its order. */
  public record Split(Blob blob, List<ByteString> chunks) {}

  /** The chunks share the memory of {@code bytes}. */
  public static Split split(String name, ByteString bytes) {
    return split(name, bytes, List::stream);
  }

  /** {@code streamer} may hash the chunks in parallel. */
  public static Split split(
      String name, ByteString bytes, Function<List<ByteString>, Stream<ByteString>> streamer) {
    List<ByteString> chunks = new ArrayList<>();
    for (long start = 0; start < bytes.size(); start += CHUNK_BYTES) {
      chunks.add(bytes.substring((int) start, (int) Math.min(bytes.size(), start + CHUNK_BYTES)));
    }
    Blob.Builder blob = Blob.newBuilder().setName(name).setSize(bytes.size());
    blob.addAllChunkHashes(streamer.apply(chunks).map(chunk -> hash(chunk).bytes()).toList());
    return new Split(blob.build(), List.copyOf(chunks));
  }

  public static Hash hash(ByteString chunk) {
    return PayloadHash.ofChunk(chunk);
  }

  /** The name under which a chunk of a blob is stored. */
  public static Payload payload(Blob blob, int chunk) {
    long leftBytes = blob.getSize() - (long) chunk * CHUNK_BYTES;
    return PayloadHash.inOnePiece(
        Hash.from(blob.getChunkHashes(chunk)), Math.min(leftBytes, CHUNK_BYTES));
  }

  /** The blobs' chunks in order, each once. */
  public static List<Payload> payloads(List<Blob> blobs) {
    return blobs.stream()
        .flatMap(
            blob -> IntStream.range(0, blob.getChunkHashesCount()).mapToObj(i -> payload(blob, i)))
        .distinct()
        .toList();
  }

  /** Throws {@link Malformed}, in words fit for the submitter, unless the manifests are sound. */
  public static void check(Submission.Body job) {
    check(job.getCode(), MAX_CODE_BYTES, "a job's code takes more than 64 MiB");
    Malformed.unless(job.getInputsCount() <= MAX_INPUTS, "a job has more than 256 inputs");
    long roomBytes = MAX_INPUT_BYTES;
    Set<String> names = new HashSet<>();
    for (Blob input : job.getInputsList()) {
      check(input, roomBytes, "a job's inputs take more than 256 MiB in all");
      roomBytes -= input.getSize();
      Malformed.unless(names.add(input.getName()), "two of a job's inputs have the same name");
    }
  }

  private static void check(Blob blob, long maxBytes, String tooLarge) {
    Malformed.unless(blob.getSize() >= 0 && blob.getSize() <= maxBytes, tooLarge);
    Malformed.unless(
        blob.getChunkHashesCount() == Math.ceilDiv(blob.getSize(), CHUNK_BYTES),
        "a blob's size does not match its chunks");
    for (ByteString hash : blob.getChunkHashesList()) {
      Malformed.unless(hash.size() == Hash.BYTES, "a chunk's hash is not 32 bytes long");
    }
  }
}
