package quarry.core.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/** Shortens parts on their way. A part is hashed as it was, so builds of zlib may differ. */
public final class Deflation {
  /** So much of a part shows whether it is packed already. A smaller one is not worth the time. */
  private static final int SAMPLE_BYTES = 4 << 10;

  private Deflation() {}

  /** Null unless that saves an eighth. */
  static @Nullable ByteString deflate(ByteString part) {
    boolean isPromising =
        part.size() >= SAMPLE_BYTES && shorten(part.substring(0, SAMPLE_BYTES)) != null;
    return isPromising ? shorten(part) : null;
  }

  /** At most so many bytes. Those of a false stream are left to fail the part's hash. */
  public static ByteString inflate(ByteString deflated, int mostBytes) {
    byte[] out = new byte[mostBytes];
    try (Inflater inflater = new Inflater(true)) {
      inflater.setInput(deflated.asReadOnlyByteBuffer());
      return UnsafeByteOperations.unsafeWrap(out, 0, inflater.inflate(out));
    } catch (DataFormatException e) {
      return ByteString.EMPTY;
    }
  }

  /** As {@link #deflate}, for bytes that are known to repeat. */
  public static @Nullable ByteString shorten(ByteString bytes) {
    byte[] out = new byte[bytes.size() - bytes.size() / 8];
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true)) {
      deflater.setInput(bytes.asReadOnlyByteBuffer());
      deflater.finish();
      int length = deflater.deflate(out);
      return deflater.finished() ? ByteString.copyFrom(out, 0, length) : null;
    }
  }
}
