package quarry.runtime.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.model.TopJoins;
import quarry.model.Values;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Parcel;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Vertex;

/** Marks the nodes of a job's {@linkplain TopJoins top join}, and makes their failures inline. */
final class TopJoin {
  private TopJoin() {}

  /** Takes what the root task returned, or what one of the join's ranges did. */
  static void mark(Node returned) {
    Node node = returned;
    while (node.kind == Vertex.Kind.THEN) {
      node = (Node) node.inputs[0];
    }
    if (node.kind == Vertex.Kind.ALL) {
      node.topParts = Collections.nCopies(node.inputs.length, 1);
    } else if (node.kind == Vertex.Kind.CONCAT
        || (node.kind == Vertex.Kind.SPAWN
            && node.inputs[0] instanceof Range range
            && range.gate == Vertex.Kind.ALL)) {
      node.topParts = new ArrayList<>();
      for (Object input : node.inputs) {
        node.topParts.add(markList(input));
      }
    }
  }

  /** Gives the length of the list. */
  private static int markList(Object input) {
    if (input instanceof Range range) {
      range.isOfTopJoin = true;
      return range.to - range.from;
    }
    mark((Node) input);
    return ((Node) input).topParts.stream().mapToInt(it -> it).sum();
  }

  /** The outcome of a marked gate whose next input has failed. */
  static Held.Failed failed(Node gate, Held.Failed input, Codec codec) {
    List<Rope> before =
        Arrays.stream(gate.results, 0, gate.next).map(it -> Held.rope(it, codec)).toList();
    return held(TopJoins.failed(gate.kind, gate.topParts, before, input.outcome), input, before);
  }

  /** What {@link Body#SETTLE} has made of its input, with a mark if that was the join's list. */
  static @Nullable Object settled(@Nullable Object input, @Nullable Object value, Planner planner) {
    int count;
    if (input instanceof Held.Joined list && list.isOfTopJoin) {
      count = list.parts.length;
    } else if (input instanceof Parcel list && TopJoins.isMarked(list.rope())) {
      count = Values.countOf(list.rope());
    } else {
      return value;
    }
    Parcel marked = Parcel.of(TopJoins.settled(count, Held.rope(value, planner.codec)));
    planner.bytes = marked.size();
    return marked;
  }

  static Held.Failed failedAfter(Rope list, Held.Failed failed) {
    return held(TopJoins.failedAfter(list, failed.outcome), failed, List.of(list));
  }

  private static Held.Failed held(Outcome outcome, Held.Failed input, List<Rope> values) {
    Set<Payload> named = Set.copyOf(outcome.getPayloadsList());
    Stream<Piece> pieces =
        Stream.concat(input.pieces.stream(), values.stream().flatMap(it -> it.stored().stream()));
    return new Held.Failed(outcome, pieces.filter(it -> named.contains(it.name())).toList());
  }
}
