package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.JobRecord;

/**
 * 128 bits that stand for a task or a position in one worker's table. They depend on secrets of
 * that worker, so no job can be written to collide. One thread uses it, for one value at a time.
 */
public final class Fingerprint implements JobRecord.Viewer {
  /** Random odd multipliers. */
  public record Secret(long high, long low) {
    public static Secret draw(RandomGenerator random) {
      return new Secret(
          random.nextLong() | Long.MIN_VALUE | 1, random.nextLong() | Long.MIN_VALUE | 1);
    }
  }

  public long high;
  public long low;

  private final Codec codec;
  private final long highFactor;
  private final long lowFactor;

  /** The latest class that was found to be flat. */
  private @Nullable Class<?> flat;

  private long flatIndex;

  public Fingerprint(Codec codec, Secret secret) {
    this.codec = codec;
    highFactor = secret.high;
    lowFactor = secret.low;
  }

  /** Whether it is a record of primitives and enums, which only its fields tell from another. */
  public boolean isFlat(@Nullable Object value) {
    if (value != null && value.getClass() == flat) {
      return true;
    }
    if (!(value instanceof JobRecord record)) {
      return false;
    }
    JobType type = codec.typeOf(record);
    if (type.varying(Style.TASK).length > 0) {
      return false;
    }
    flat = type.hasConstants ? null : type.type;
    flatIndex = type.index;
    return !type.hasConstants || codec.constants.numberOf(record) < 0;
  }

  /** Takes the print of a value that is given as itself, or as its encoding for a task. */
  public void take(@Nullable Object value, long saltHigh, long saltLow) {
    high = saltHigh ^ lowFactor;
    low = saltLow ^ highFactor;
    if (value != null && isFlat(value)) {
      see(flatIndex);
      ((JobRecord) value).quarry$show(this);
    } else {
      add(value instanceof ByteString bytes ? bytes : codec.encode(value, Style.TASK));
    }
    see(0);
  }

  private void add(ByteString bytes) {
    ByteBuffer rest = bytes.asReadOnlyByteBuffer();
    see(-1L - rest.remaining());
    while (rest.hasRemaining()) {
      see(rest.remaining() >= Long.BYTES ? rest.getLong() : rest.get());
    }
  }

  @Override
  @SuppressWarnings("EnumOrdinal")
  public void see(@Nullable Object component) {
    see(component instanceof Enum<?> constant ? constant.ordinal() : -1);
  }

  @Override
  public void see(long word) {
    high = fold(high ^ word, highFactor);
    low = fold(low + word, lowFactor);
  }

  private static long fold(long a, long b) {
    return (a * b) ^ Math.unsignedMultiplyHigh(a, b);
  }
}
