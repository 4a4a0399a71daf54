package quarry.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.wire.Outcome;
import quarry.wire.Tuple;

/** Several outcomes, failures too, as one value. No job's code ever sees one. */
public final class Tuples {
  private Tuples() {}

  public static Outcome of(List<Outcome> elements) {
    Map<Outcome, Integer> distinct = new LinkedHashMap<>();
    Tuple.Builder tuple = Tuple.newBuilder();
    elements.forEach(it -> tuple.addElements(distinct.computeIfAbsent(it, _ -> distinct.size())));
    return Outcome.newBuilder()
        .setValue(Canonical.bytesOf(tuple.addAllOutcomes(distinct.keySet()).build()))
        .addAllPayloads(
            elements.stream().flatMap(it -> it.getPayloadsList().stream()).distinct().toList())
        .build();
  }

  /** Bytes that are no tuple have none. */
  public static List<Outcome> elementsOf(ByteString value) {
    try {
      Tuple tuple = Incoming.parse(Tuple.parser(), value);
      return tuple.getElementsList().stream().map(tuple::getOutcomes).toList();
    } catch (InvalidProtocolBufferException | IndexOutOfBoundsException e) {
      return List.of();
    }
  }
}
