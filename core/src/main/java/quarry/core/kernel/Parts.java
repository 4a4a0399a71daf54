package quarry.core.kernel;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import quarry.model.Hash;
import quarry.model.PayloadHash;
import quarry.wire.Part;
import quarry.wire.Payload;

/** How a payload travels: as its one chunk, or as its index and then its chunks. */
public final class Parts {
  public static final int INDEX = -1;

  private Parts() {}

  public static List<Part> of(Payload payload) {
    return IntStream.range(first(payload), chunks(payload))
        .mapToObj(number -> of(payload, number))
        .toList();
  }

  public static Part of(Payload payload, int number) {
    long size =
        number == INDEX
            ? (long) Hash.BYTES * chunks(payload)
            : Math.min(PayloadHash.chunkBytes(payload), payload.getSize() - chunkOffset(number));
    return Part.newBuilder().setWhole(payload).setNumber(number).setSize((int) size).build();
  }

  public static int count(Payload payload) {
    return chunks(payload) - first(payload);
  }

  /** Whether it is a part of the payload that it names. */
  public static boolean isSound(Part part) {
    Payload whole = part.getWhole();
    return PayloadHash.isSound(whole)
        && part.getNumber() >= first(whole)
        && part.getNumber() < chunks(whole)
        && part.equals(of(whole, part.getNumber()));
  }

  /** Where it lies in a payload's bytes, which the index follows. */
  public static long offset(Part part) {
    return part.getNumber() == INDEX ? part.getWhole().getSize() : chunkOffset(part.getNumber());
  }

  /** Whether these are the part's bytes. A chunk of a longer payload needs its index. */
  public static boolean matches(Part part, ByteBuffer bytes, ByteString index) {
    ByteString name = part.getWhole().getHash();
    if (part.getNumber() == INDEX) {
      return PayloadHash.ofIndex(ByteString.copyFrom(bytes.duplicate())).bytes().equals(name);
    }
    return namesChunk(part, PayloadHash.ofChunk(bytes), index);
  }

  /** The same for a part that is a chunk, given the hash of its bytes. */
  public static boolean namesChunk(Part part, Hash chunk, ByteString index) {
    ByteString hashes = first(part.getWhole()) == INDEX ? index : part.getWhole().getHash();
    int at = part.getNumber() * Hash.BYTES;
    return at + Hash.BYTES <= hashes.size()
        && chunk.bytes().equals(hashes.substring(at, at + Hash.BYTES));
  }

  private static int first(Payload payload) {
    return chunks(payload) > 1 ? INDEX : 0;
  }

  private static int chunks(Payload payload) {
    return (int) Math.ceilDiv(payload.getSize(), PayloadHash.chunkBytes(payload));
  }

  private static long chunkOffset(int number) {
    return (long) number * PayloadHash.CHUNK_BYTES;
  }
}
