package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.model.Values;
import quarry.runtime.codec.Baggage;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Parcel;
import quarry.runtime.codec.Style;
import quarry.wire.Outcome;

/**
 * An outcome between the task that gave it and the task that takes it. A value is held as a {@link
 * Parcel}, or as the object itself if {@link Codec#smallBytes} accepts it. Either way each taker
 * gets a new copy.
 */
abstract sealed class Held {
  /** The list of a join's held values. No part is itself a {@code Joined}. */
  static final class Joined extends Held {
    final @Nullable Object[] parts;

    Joined(@Nullable Object[] parts) {
      this.parts = parts;
    }
  }

  static final class Failed extends Held {
    final Outcome outcome;

    Failed(Outcome outcome) {
      this.outcome = outcome;
    }
  }

  /** The value for one task to keep and change. */
  static @Nullable Object open(@Nullable Object held, Baggage baggage) {
    if (held instanceof Joined joined) {
      List<@Nullable Object> values = new ArrayList<>(joined.parts.length);
      for (Object part : joined.parts) {
        values.add(baggage.value(part, 1));
      }
      return values;
    }
    return baggage.value(held, 0);
  }

  static ByteString bytes(@Nullable Object held, Codec codec) {
    if (held instanceof Joined joined) {
      List<ByteString> parts = new ArrayList<>(joined.parts.length);
      for (Object part : joined.parts) {
        parts.add(bytes(part, codec));
      }
      return Values.list(parts);
    }
    return held instanceof Parcel parcel ? parcel.bytes() : codec.encode(held, Style.VALUE);
  }

  static Outcome outcome(@Nullable Object held, Codec codec) {
    return held instanceof Failed failed
        ? failed.outcome
        : Outcome.newBuilder().setValue(bytes(held, codec)).build();
  }
}
