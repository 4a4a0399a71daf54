package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.runtime.codec.Codec;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Task;

/** Takes a step's task off the wire, and puts what its report holds on it. */
final class Cargo {
  final Codec codec;
  private final Depot depot;

  /** What the depot is known to have. */
  private final Set<Payload> stored = new HashSet<>();

  Cargo(Codec codec, Depot depot) {
    this.codec = codec;
    this.depot = depot;
  }

  /** Only the running task's payloads are sure to stay in the depot. */
  void startStep(Task task) {
    stored.clear();
    stored.addAll(task.getPayloadsList());
  }

  Rope unload(ByteString wire) {
    return Rope.parse(
        wire, (role, name) -> depot.shelf().piece(role, name, codec, () -> depot.read(name)));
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
    store(body.stored());
    return name(body, depth, Rope.EMPTY);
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
    for (Piece piece : pieces) {
      if (stored.add(piece.name())) {
        ByteString bytes = piece.bytes();
        depot.write(piece.name(), bytes);
        depot.shelf().keep(piece, bytes, codec);
      }
    }
  }
}
