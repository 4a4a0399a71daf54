package quarry.core.graph;

import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.wire.Outcome;

/** A vertex of a parent's graph, and the node that gives it its outcome. */
final class Edge {
  final Branches from;
  final int vertex;
  final Node child;

  /** The outcome that the join was given, which a certificate may yet overturn. */
  @Nullable Outcome told;

  /** Who hinted at that outcome, if anyone did. */
  @Nullable PeerId hinter;

  boolean speculative;

  Edge(Branches from, int vertex, Node child) {
    this.from = from;
    this.vertex = vertex;
    this.child = child;
  }

  Node parent() {
    return from.node;
  }

  boolean isLive() {
    return from.edge(vertex) == this;
  }
}
