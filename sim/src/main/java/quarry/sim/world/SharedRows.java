package quarry.sim.world;

import com.google.protobuf.ByteString;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.Stream;

/**
 * Keeps one copy of the bytes that many disks store, for as long as one does. Rows that differ only
 * at their ends share the rest: the seven homes of a ledger each append their own date.
 */
final class SharedRows {
  private static final int OWN_END_BYTES = 16;

  /** Sharing a shorter row costs about as much as it saves. */
  private static final int LEAST_BYTES = 256;

  /** Each is its own lock. */
  private final List<Map<ByteString, WeakReference<ByteString>>> stripes =
      Stream.<Map<ByteString, WeakReference<ByteString>>>generate(WeakHashMap::new)
          .limit(256)
          .toList();

  /** Bytes equal to those given. For any thread. */
  ByteString of(ByteString row) {
    if (row.size() < LEAST_BYTES) {
      return row;
    }
    int split = row.size() - OWN_END_BYTES;
    return only(row.substring(0, split))
        .concat(ByteString.copyFrom(row.substring(split).toByteArray()));
  }

  private ByteString only(ByteString bytes) {
    var stripe = stripes.get(Math.floorMod(bytes.hashCode() >> 16, stripes.size()));
    synchronized (stripe) {
      WeakReference<ByteString> known = stripe.get(bytes);
      ByteString first = known == null ? null : known.get();
      if (first != null) {
        return first;
      }
      stripe.put(bytes, new WeakReference<>(bytes));
      return bytes;
    }
  }
}
