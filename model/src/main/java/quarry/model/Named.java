package quarry.model;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.StepReport;
import quarry.wire.Task;

/** The payloads that a message names. */
public final class Named {
  private Named() {}

  public static List<Payload> by(StepReport report) {
    return by(report.getOutcome(), report.getGraph());
  }

  public static List<Payload> by(Outcome outcome, Graph graph) {
    Stream<Payload> inGraph =
        graph.getVerticesList().stream()
            .flatMap(vertex ->
                Stream.concat(
                    vertex.getTask().getPayloadsList().stream(),
                    vertex.getOutcome().getPayloadsList().stream()));
    return Stream.concat(outcome.getPayloadsList().stream(), inGraph).distinct().toList();
  }

  /** The outcome with its payloads read in, for whoever shows a value or replays a failure. */
  public static Outcome readInto(Outcome outcome, PayloadReader payloads) {
    Outcome.Builder whole = outcome.toBuilder().clearPayloads();
    if (outcome.hasValue()) {
      whole.setValue(readInto(outcome.getValue(), payloads));
    } else if (outcome.getFailure().hasTask()) {
      Task.Builder task = whole.getFailureBuilder().getTaskBuilder().clearPayloads();
      task.setBody(readInto(task.getBody(), payloads));
      task.setInput(readInto(task.getInput(), payloads));
    }
    return whole.build();
  }

  private static ByteString readInto(ByteString wire, PayloadReader payloads) {
    return Rope.parse(wire, payloads).bytes();
  }
}
