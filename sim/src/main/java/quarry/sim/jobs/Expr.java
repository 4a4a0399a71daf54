package quarry.sim.jobs;

import com.google.protobuf.ByteString;
import java.util.List;
import quarry.wire.Outcome;
import quarry.wire.Vertex;

/** What a synthetic task returns: a small graph, written from its result down. */
sealed interface Expr
    permits Expr.Done, Expr.Spawn, Expr.Then, Expr.Gate, Expr.Fork, Expr.Inside, Mesh {
  static Done value(ByteString value) {
    return new Done(Outcome.newBuilder().setValue(value).build());
  }

  record Done(Outcome outcome) implements Expr {}

  record Spawn(Node node) implements Expr {}

  record Then(Expr input, Node next) implements Expr {}

  record Gate(Vertex.Kind kind, List<Expr> inputs) implements Expr {}

  /** Runs {@code top} once, gives its value to each of {@code sides}, and lists their values. */
  record Fork(Expr top, List<Node> sides) implements Expr {}

  /** What is left of a task that ran inline. A failure that comes through gains its name. */
  record Inside(Node node, Expr rest) implements Expr {}
}
