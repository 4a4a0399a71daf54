package quarry.core.tiles;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import quarry.model.Canonical;
import quarry.model.Incoming;
import quarry.model.Join;
import quarry.model.Malformed;
import quarry.model.Tuples;
import quarry.wire.Failure;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * A part of a graph as a task. Its body is a graph whose first vertices stand for the elements of
 * its input, and whose last is the tuple of its outputs. Its step only puts the input in.
 */
public final class Tile {
  static final int MAX_EDGES = 4096;

  /** Its graph may carry so many bytes of constants, and {@link #COPIES} times its own size. */
  private static final long FREE_BYTES = 256 << 10;

  private static final int COPIES = 9;

  private Tile() {}

  /** It is as deep as its shallowest task, so that no task meets the limit on depth sooner. */
  static Task of(Graph graph) {
    int depth = Integer.MAX_VALUE;
    Set<Payload> payloads = new LinkedHashSet<>();
    for (Vertex vertex : graph.getVerticesList()) {
      depth = Join.hasTask(vertex) ? Math.min(depth, vertex.getTask().getDepth()) : depth;
      payloads.addAll(vertex.getTask().getPayloadsList());
      payloads.addAll(vertex.getOutcome().getPayloadsList());
    }
    return Task.newBuilder()
        .setTile(true)
        .setBody(Canonical.bytesOf(graph))
        .setDepth(depth)
        .addAllPayloads(payloads)
        .build();
  }

  /** Whether one may spawn the other. No chain of such tasks leads back to its start. */
  public static boolean isAbove(Task parent, Task child) {
    return child.getDepth() > parent.getDepth()
        || (parent.getTile() && !child.getTile() && child.getDepth() == parent.getDepth());
  }

  public static StepReport step(Task tile) {
    StepReport.Builder report = StepReport.newBuilder();
    try {
      Graph graph = withInput(tile);
      checkShape(tile, graph);
      return copiedBytes(graph) > FREE_BYTES + (long) COPIES * tile.getSerializedSize()
          ? report.setTrouble("a tile's tasks share too large a value").build()
          : report.setGraph(graph).build();
    } catch (InvalidProtocolBufferException | Malformed e) {
      Failure.Builder failure = Failure.newBuilder().setKind("mistake").setMessage("not a tile");
      return report.setOutcome(Outcome.newBuilder().setFailure(failure)).build();
    }
  }

  private static Graph withInput(Task tile) throws InvalidProtocolBufferException {
    Graph.Builder graph = Incoming.parse(Graph.parser(), tile.getBody()).toBuilder();
    List<Outcome> inputs = Tuples.elementsOf(tile.getInput());
    Malformed.unless(inputs.size() < graph.getVerticesCount(), "a tile has too many inputs");
    for (int v = 0; v < inputs.size(); v++) {
      graph.setVertices(v, Vertex.newBuilder().setOutcome(inputs.get(v)));
    }
    return graph.build();
  }

  /** Accepts what {@link Cells} can make: gates that are used once, in short chains. */
  private static void checkShape(Task tile, Graph graph) {
    int last = graph.getVerticesCount() - 1;
    Malformed.unless(last <= MAX_EDGES, "a tile has too many vertices");
    int[] nesting = new int[last + 1];
    BitSet used = new BitSet();
    int edges = 0;
    for (int v = 0; v <= last; v++) {
      Vertex vertex = graph.getVertices(v);
      Malformed.unless(
          v == last
              ? vertex.getKind() == Vertex.Kind.TUPLE
              : vertex.getKind() == Vertex.Kind.DONE || Cells.isStrict(vertex),
          "a tile has the wrong kind of vertex");
      Malformed.unless(
          !Join.hasTask(vertex) || isAbove(tile, vertex.getTask()), "a tile's task is above it");
      // A failure is the same at each output, so the tuple holds it once.
      Malformed.unless(vertex.getPathCount() == 0, "a tile adds to the path of a failure");
      int below = 0;
      for (int input : Join.validInputs(graph, v)) {
        Malformed.unless(nesting[input] == 0 || !used.get(input), "a tile uses a gate twice");
        used.set(input);
        below = Math.max(below, nesting[input]);
      }
      nesting[v] = vertex.getInputsCount() == 0 || Cells.isWork(vertex) ? 0 : below + 1;
      edges += vertex.getInputsCount();
      Malformed.unless(below <= Cells.MAX_NESTING && edges <= MAX_EDGES, "a tile is too large");
    }
  }

  private static long copiedBytes(Graph graph) {
    long bytes = 0;
    for (Vertex vertex : graph.getVerticesList()) {
      // A tuple holds equal elements once, but the graph is hashed and sent with each of them.
      bytes += vertex.getOutcome().getSerializedSize();
      for (int input : vertex.getInputsList()) {
        Outcome constant = graph.getVertices(input).getOutcome();
        bytes += constant.hasValue() ? constant.getSerializedSize() : 0;
      }
    }
    return bytes;
  }
}
