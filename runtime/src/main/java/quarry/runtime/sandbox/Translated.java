package quarry.runtime.sandbox;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The classes that a job in another language becomes, in the order in which they are defined. */
public record Translated(Map<String, byte[]> classFiles) {
  /** While a worker loads a job: asks its peer's rewriter, which need not give anything. */
  public static final ScopedValue<Supplier<Optional<Translated>>> ELSEWHERE =
      ScopedValue.newInstance();

  public byte[] toBytes() {
    Flat.Writer out = new Flat.Writer();
    out.map(classFiles, out::bytes);
    return out.toBytes();
  }

  public static Translated parse(ByteBuffer bytes) {
    Flat.Reader in = new Flat.Reader(bytes);
    return new Translated(in.map(in::bytes));
  }
}
