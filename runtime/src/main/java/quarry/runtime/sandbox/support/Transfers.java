package quarry.runtime.sandbox.support;

import java.io.FilterOutputStream;
import java.io.FilterWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Reader;
import java.io.Writer;

/** What jobs get for {@code transferTo}. It pays as it goes, since a source may inflate. */
public final class Transfers {
  private final boolean isLimited;
  private long moved;

  /** A sink of the job's own need not keep what it gets. */
  private Transfers(Object sink, Class<?> chunk) throws NoSuchMethodException {
    isLimited = !isJobs(sink, "write", chunk, int.class, int.class);
  }

  public static long transferTo(InputStream in, OutputStream sink)
      throws IOException, NoSuchMethodException {
    if (isJobs(in, "transferTo", OutputStream.class)) {
      return in.transferTo(sink);
    }
    var transfer = new Transfers(sink, byte[].class);
    return in.transferTo(
        new FilterOutputStream(sink) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            transfer.pay(length);
            sink.write(bytes, offset, length);
          }
        });
  }

  public static long transferTo(Reader in, Writer sink) throws IOException, NoSuchMethodException {
    if (isJobs(in, "transferTo", Writer.class)) {
      return in.transferTo(sink);
    }
    var transfer = new Transfers(sink, char[].class);
    return in.transferTo(
        new FilterWriter(sink) {
          @Override
          public void write(char[] letters, int offset, int length) throws IOException {
            transfer.pay(length);
            sink.write(letters, offset, length);
          }
        });
  }

  private void pay(int length) {
    moved += length;
    Costs.limit(isLimited ? moved : 0);
    Meter.current().charge(length);
  }

  private static boolean isJobs(Object object, String method, Class<?>... parameters)
      throws NoSuchMethodException {
    return object instanceof JobInstance
        && JobClassLoader.defined(
            object.getClass().getMethod(method, parameters).getDeclaringClass());
  }
}
