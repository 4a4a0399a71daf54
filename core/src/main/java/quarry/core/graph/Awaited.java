package quarry.core.graph;

import java.util.List;
import java.util.Set;
import quarry.core.facts.OwnEvidence;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Vertex;

/** Finds the payloads that a step or a check has yet to read, or a lender to fetch. */
final class Awaited {
  private Awaited() {}

  static void addTo(Set<Payload> payloads, Node node) {
    Branches branches = node.branches;
    if (node.sound() instanceof OwnEvidence ownEvidence) {
      payloads.addAll(ownEvidence.payloads());
    } else if (node.sound() == null) {
      payloads.addAll(node.task.getPayloadsList());
    }
    if (node.outcome != null && (node.isRoot() || branches != null)) {
      payloads.addAll(node.outcome.getPayloadsList());
    }
    for (int v = 0; branches != null && v <= branches.last(); v++) {
      if (branches.edge(v) == null && branches.join.isOpen(v)) {
        Vertex waiting = branches.graph().getVertices(v);
        payloads.addAll(waiting.getTask().getPayloadsList());
        for (int input : waiting.getInputsList()) {
          Outcome outcome = branches.join.outcome(input);
          payloads.addAll(outcome == null ? List.of() : outcome.getPayloadsList());
        }
      }
    }
  }
}
