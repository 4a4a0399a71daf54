package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quarry.model.Join;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.model.TopJoins;
import quarry.model.Values;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Parcel;
import quarry.runtime.codec.Style;
import quarry.runtime.codec.TaskCodec;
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

    /** The lists that it was put together from, if any. Its payloads follow from theirs. */
    private final @Nullable Object @Nullable [] ranges;

    private final boolean packs;
    final boolean isOfTopJoin;

    Joined(
        @Nullable Object[] parts,
        @Nullable Object @Nullable [] ranges,
        boolean packs,
        boolean isOfTopJoin) {
      this.isOfTopJoin = isOfTopJoin;
      this.parts = parts;
      this.ranges = ranges;
      this.packs = packs;
    }

    /** What {@link quarry.model.Join} would have made of the same values. */
    private Rope rope(Codec codec) {
      List<Rope> ropes =
          Arrays.stream(ranges == null ? parts : ranges).map(it -> Held.rope(it, codec)).toList();
      Rope list = ranges == null ? Values.listOf(ropes) : Values.concatOf(ropes);
      list = isOfTopJoin ? TopJoins.marked(list) : list;
      return packs ? Values.packed(list) : list;
    }
  }

  static final class Failed extends Held {
    static final Failed ENDLESS = new Failed(Join.ENDLESS, List.of());

    final Outcome outcome;

    /** The large parts of the task that it carries. */
    final List<Piece> pieces;

    Failed(Outcome outcome, List<Piece> pieces) {
      this.outcome = outcome;
      this.pieces = pieces;
    }

    /** What it takes in memory. */
    long size() {
      return outcome.getSerializedSize() + pieces.stream().mapToLong(it -> it.size).sum();
    }
  }

  /** Holds an encoded value. Those that a gate looks at are held as themselves. */
  static Object of(Rope value) {
    ByteString tag = value.size() == 1 ? value.wire() : ByteString.EMPTY;
    if (tag.equals(Values.TRUE)) {
      return true;
    }
    return tag.equals(Values.EMPTY_OPTIONAL) ? Optional.empty() : Parcel.of(value);
  }

  /** The value for one task to keep and change. */
  static @Nullable Object open(@Nullable Object held, TaskCodec taskCodec) {
    if (held instanceof Joined joined) {
      List<@Nullable Object> values = new ArrayList<>(joined.parts.length);
      for (Object part : joined.parts) {
        values.add(taskCodec.value(part, 1));
      }
      return values;
    }
    return taskCodec.value(held, 0);
  }

  static Rope rope(@Nullable Object held, Codec codec) {
    if (held instanceof Joined joined) {
      return joined.rope(codec);
    }
    return (held instanceof Parcel parcel ? parcel : codec.pack(held, Style.VALUE)).rope();
  }
}
