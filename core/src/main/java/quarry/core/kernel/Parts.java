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
    return IntStream.range(first(payload), PayloadHash.chunks(payload.getSize()))
        .mapToObj(number -> of(payload, number))
        .toList();
  }

  public static Part of(Payload payload, int number) {
    long size =
        number == INDEX
            ? (long) Hash.BYTES * PayloadHash.chunks(payload.getSize())
            : Math.min(PayloadHash.CHUNK_BYTES, payload.getSize() - chunkOffset(number));
    return Part.newBuilder().setWhole(payload).setNumber(number).setSize((int) size).build();
  }

  public static int count(Payload payload) {
    return PayloadHash.chunks(payload.getSize()) - first(payload);
  }

  /** Whether it is a part of the payload that it names. */
  public static boolean isSound(Part part) {
    Payload whole = part.getWhole();
    return PayloadHash.isSound(whole)
        && part.getNumber() >= first(whole)
        && part.getNumber() < PayloadHash.chunks(whole.getSize())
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
    ByteString hashes = first(part.getWhole()) == INDEX ? index : name;
    int at = part.getNumber() * Hash.BYTES;
    return at + Hash.BYTES <= hashes.size()
        && PayloadHash.ofChunk(bytes).bytes().equals(hashes.substring(at, at + Hash.BYTES));
  }

  private static int first(Payload payload) {
    return payload.getSize() > PayloadHash.CHUNK_BYTES ? INDEX : 0;
  }

  private static long chunkOffset(int number) {
    return (long) number * PayloadHash.CHUNK_BYTES;
  }
}
