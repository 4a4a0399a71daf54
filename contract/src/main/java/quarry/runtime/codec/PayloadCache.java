package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.model.PayloadReader;
import quarry.model.Piece;
import quarry.wire.Payload;

/**
 * The payloads that steps have lately made or read, up to a cap, for any thread. An array is kept
 * decoded, so code that only reads it gets it with no copy, and passes it on with no new hash.
 */
public final class PayloadCache {
  /** An array belongs to the code that has seen it, so that no job can ever spoil another's. */
  private record Key(@Nullable Object job, @Nullable Class<?> element, List<Payload> names) {}

  private record Kept(Object contents, long bytes) {}

  private final long maxBytes;

  /** The one used longest ago is first. */
  private final LinkedHashMap<Key, Kept> kept = new LinkedHashMap<>(16, 0.75f, true);

  private long keptBytes;

  public PayloadCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** A piece that has come by name. {@code source} gives its bytes if they are not here. */
  public Piece piece(Piece.Role role, Payload name, Object job, PayloadReader source) {
    return new Arrived(role, name, job, source);
  }

  /** Whether the piece is of an array that is in memory, so that writing it fetches nothing. */
  public static boolean isOfAnArray(Piece piece) {
    return piece instanceof Bulk.Share;
  }

  /** Keeps a piece that a step has made. */
  public void keep(Piece piece, Object job) {
    if (piece instanceof Bulk.Share share) {
      Bulk bulk = share.bulk();
      put(keyOf(job, bulk.element(), bulk.pieces()), bulk, Bulk.bytesOf(bulk.array));
    } else {
      put(new Key(null, null, List.of(piece.name())), piece.bytes(), piece.size);
    }
  }

  final class Arrived extends Piece {
    private final Object job;
    private final PayloadReader source;

    private Arrived(Role role, Payload name, Object job, PayloadReader source) {
      super(role, (int) name.getSize(), () -> read(name, source), name);
      this.job = job;
      this.source = source;
    }

    @Override
    public void streamTo(PayloadReader.Sink sink) {
      source.stream(name(), sink);
    }

    /** The array that this piece begins. */
    Bulk bulk(List<Piece> pieces, Class<?> element, int length) {
      Key key = keyOf(job, element, pieces);
      if (get(key) instanceof Bulk known) {
        return known;
      }
      Bulk bulk = Bulk.decode(pieces, element, length);
      put(key, bulk, Bulk.bytesOf(bulk.array));
      return bulk;
    }
  }

  private static Key keyOf(Object job, Class<?> element, List<Piece> pieces) {
    return new Key(job, element, pieces.stream().map(Piece::name).toList());
  }

  private ByteString read(Payload name, PayloadReader source) {
    Key key = new Key(null, null, List.of(name));
    if (get(key) instanceof ByteString known) {
      return known;
    }
    ByteString bytes = source.read(name);
    put(key, bytes, bytes.size());
    return bytes;
  }

  private synchronized @Nullable Object get(Key key) {
    Kept found = kept.get(key);
    return found == null ? null : found.contents;
  }

  private synchronized void put(Key key, Object contents, long bytes) {
    if (bytes <= maxBytes && kept.putIfAbsent(key, new Kept(contents, bytes)) == null) {
      keptBytes += bytes;
      while (keptBytes > maxBytes) {
        keptBytes -= kept.pollFirstEntry().getValue().bytes;
      }
    }
  }
}
