package quarry.runtime.sandbox.support;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipInputStream;

/**
 * What jobs get for the streams that decompress. Each holds as much on the heap as zlib takes
 * outside it, so the worker's cap on its heap bounds both.
 */
public final class Inflaters {
  private static final int ZLIB_BYTES = 40 << 10;

  /** A job's {@code GZIPInputStream}. */
  public static class Gzip extends GZIPInputStream {
    final byte[] ballast = new byte[ZLIB_BYTES];

    public Gzip(InputStream in) throws IOException {
      super(in);
    }

    public Gzip(InputStream in, int bufferBytes) throws IOException {
      super(in, bufferBytes);
    }
  }

  /** A job's {@code InflaterInputStream}. */
  public static class Zlib extends InflaterInputStream {
    final byte[] ballast = new byte[ZLIB_BYTES];

    public Zlib(InputStream in) {
      super(in);
    }
  }

  /** A job's {@code ZipInputStream}. */
  public static class Zip extends ZipInputStream {
    final byte[] ballast = new byte[ZLIB_BYTES];

    public Zip(InputStream in) {
      super(in);
    }
  }

  private Inflaters() {}
}
