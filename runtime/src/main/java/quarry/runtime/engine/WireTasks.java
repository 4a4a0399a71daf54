package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.PayloadCache;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Task;

/** Takes a step's task off the wire, and puts what its report holds on it. */
final class WireTasks {
  private static final int LIFT_BYTES = 1 + 2 * Integer.BYTES;

  final Codec codec;
  private final Depot depot;

  /** What the depot is known to have. */
  private final Set<Payload> stored = new HashSet<>();

  /**
   * What {@link Rounds} hand back must be deeper than they are, yet meet the limit on depth where
   * it would have. So it is lifted by this much on the wire, and so is all that it spawns.
   */
  private int lift;

  /** The {@link Node#base} of the step's task. */
  int base;

  WireTasks(Codec codec, Depot depot) {
    this.codec = codec;
    this.depot = depot;
  }

  /**
   * Gives the task at the depth that it runs at. Only its payloads are sure to stay in the depot.
   */
  Task startStep(Task task) {
    stored.clear();
    stored.addAll(task.getPayloadsList());
    Rope body = Rope.parse(task.getBody());
    ByteString head = body.head();
    if (head.size() < LIFT_BYTES || head.byteAt(0) != Body.LIFTED) {
      lift = 0;
      base = 0;
      return task;
    }
    ByteBuffer numbers = head.substring(1).asReadOnlyByteBuffer();
    lift = numbers.getInt();
    base = numbers.getInt();
    return task.toBuilder()
        .setBody(body.from(LIFT_BYTES).wire())
        .setDepth(task.getDepth() - lift - base)
        .build();
  }

  PayloadCache cache() {
    return depot.cache();
  }

  boolean isLifted() {
    return lift != 0 || base != 0;
  }

  Rope unload(ByteString wire) {
    return Rope.parse(wire, (role, name) -> depot.cache().piece(role, name, codec, depot));
  }

  /** Names the payloads, and stores none. */
  static Task name(Rope body, int depth, Rope input) {
    return Task.newBuilder()
        .setBody(body.wire())
        .setDepth(depth)
        .setInput(input.wire())
        .addAllPayloads(
            names(Stream.concat(body.stored().stream(), input.stored().stream()).toList()))
        .build();
  }

  Task task(Rope body, int depth) {
    return task(body, depth, base);
  }

  Task task(Rope body, int depth, int ownBase) {
    return lifted(body, depth, ownBase, lift);
  }

  Task lifted(Rope body, int depth, int ownBase, int by) {
    store(body.stored());
    if (by == 0 && ownBase == 0) {
      return name(body, depth, Rope.EMPTY);
    }
    ByteBuffer head =
        ByteBuffer.allocate(LIFT_BYTES).put(Body.LIFTED).putInt(by).putInt(ownBase).flip();
    Rope whole = new Rope.Builder().add(ByteString.copyFrom(head)).add(body).build();
    return name(whole, depth + ownBase + by, Rope.EMPTY);
  }

  Outcome outcome(@Nullable Object held) {
    if (held instanceof Held.Failed failed) {
      store(failed.pieces);
      return failed.outcome;
    }
    Rope value = Held.rope(held, codec);
    store(value.stored());
    return Outcome.newBuilder()
        .setValue(value.wire())
        .addAllPayloads(names(value.stored()))
        .build();
  }

  private static List<Payload> names(List<Piece> pieces) {
    return pieces.isEmpty() ? List.of() : pieces.stream().map(Piece::name).distinct().toList();
  }

  private void store(List<Piece> pieces) {
    if (pieces.isEmpty()) {
      return;
    }
    List<Piece> written = new ArrayList<>();
    for (Piece piece : pieces) {
      boolean isOfAnArray = PayloadCache.isOfAnArray(piece);
      if ((piece.hasName() || !isOfAnArray) && stored.contains(piece.name())) {
        continue;
      } else if (isOfAnArray) {
        depot.write(piece);
      } else {
        depot.write(piece.name(), piece.bytes());
      }
      stored.add(piece.name());
      written.add(piece);
    }
    // Only now, since an array is kept under the names of all its pieces.
    written.forEach(piece -> depot.cache().keep(piece, codec));
  }
}
