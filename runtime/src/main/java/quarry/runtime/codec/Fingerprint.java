package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.JobRecord;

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

  /** What a print stands for. One value has another print for each of these. */
  public enum Use {
    SHARED_TASK,
    LEVEL,
    POSITION
  }

  /** The print of all that a key holds besides its value. Only {@link #scope} makes one. */
  public static final class Scope {
    private final long high;
    private final long low;

    private Scope(long high, long low) {
      this.high = high;
      this.low = low;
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
    JobType type = codec.schema.typeOf(record);
    if (type.varying(Style.TASK).length > 0) {
      return false;
    }
    flat = type.hasConstants ? null : type.type;
    flatIndex = type.index;
    return !type.hasConstants || codec.schema.constants.numberOf(record) < 0;
  }

  /** Each word is mixed by itself, so that none can cancel another, or a value's first. */
  @SuppressWarnings("EnumOrdinal")
  public Scope scope(Use use, long... words) {
    high = lowFactor;
    low = highFactor;
    see(head(use.ordinal(), words.length));
    for (long word : words) {
      see(word);
    }
    return new Scope(high, low);
  }

  /** Takes the print of a value that is given as itself, or as its encoding for a task. */
  public void take(@Nullable Object value, Scope scope) {
    high = scope.high;
    low = scope.low;
    if (value != null && isFlat(value)) {
      see(flatIndex);
      ((JobRecord) value).quarry$show(this);
    } else {
      add(value instanceof ByteString bytes ? bytes : codec.encode(value, Style.TASK));
    }
    see(0);
  }

  /** The same for a node that a search holds. A record's parts are no one object twice. */
  public void takeNode(Object held, Scope scope) {
    if (isFlat(held) || !(held instanceof JobRecord record)) {
      take(held, scope);
      return;
    }
    high = scope.high;
    low = scope.low;
    see(codec.schema.typeOf(record).index);
    record.quarry$show(this);
    see(0);
  }

  private void add(ByteString bytes) {
    add(bytes.asReadOnlyByteBuffer());
  }

  private void add(ByteBuffer rest) {
    see(-1L - rest.remaining());
    while (rest.hasRemaining()) {
      see(rest.remaining() >= Long.BYTES ? rest.getLong() : rest.get());
    }
  }

  /** The first word for each tells its type and size. */
  @Override
  @SuppressWarnings({"EnumOrdinal", "IfChainToSwitch"}) // A type switch costs more.
  public void see(@Nullable Object part) {
    if (part instanceof Enum<?> constant && codec.schema.owns(constant.getDeclaringClass())) {
      see(
          head(
              1,
              codec.schema.indexOf(constant.getDeclaringClass()) << Character.SIZE
                  | constant.ordinal()));
    } else if (part instanceof int[] values) {
      see(head(2, values.length));
      for (int value : values) {
        see(value);
      }
    } else if (part instanceof byte[] values) {
      see(head(3, values.length));
      add(ByteBuffer.wrap(values));
    } else if (part instanceof int[][] rows) {
      see(head(4, rows.length));
      for (int[] row : rows) {
        see(row);
      }
    } else {
      add(codec.encode(part, Style.TASK));
    }
  }

  private static long head(long type, int size) {
    return type << Integer.SIZE | Integer.toUnsignedLong(size);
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
