package quarry.core.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import quarry.core.facts.Evidence;
import quarry.core.facts.Facts;
import quarry.core.graph.Chains;
import quarry.core.graph.Node;
import quarry.core.payloads.Payloads;
import quarry.wire.Payload;

/** The state of a chain's link is the payloads that its graph waits for. */
final class ChainStates {
  private ChainStates() {}

  /**
   * Whether a link whose payloads are lost could make them again only from an earlier link's state,
   * which is not here either.
   */
  static boolean isCutOff(Node link, Payloads payloads) {
    Node head = Chains.headOf(link);
    return link.isOpen()
        && payloads.missingBytes(notGivenTo(head, link.task().getPayloadsList())) > 0;
  }

  /**
   * The states of a chain's links, back to the last that is here or {@code isWorthAsking} for.
   * Asking for each in turn would take longer than making it did, and a checkpoint says which a
   * home has.
   */
  static List<Payload> notHere(Node head, Payloads payloads, Predicate<Node> isWorthAsking) {
    List<Payload> absent = new ArrayList<>();
    for (Node link : Chains.openLinks(head).reversed()) {
      List<Payload> state =
          of(head, link).stream().filter(it -> payloads.missingBytes(List.of(it)) > 0).toList();
      if ((state.isEmpty() || isWorthAsking.test(link)) && !absent.isEmpty()) {
        break;
      }
      absent.addAll(state);
    }
    return absent;
  }

  static List<Payload> of(Node head, Node link) {
    Evidence spawn = link.spawn();
    return spawn == null ? List.of() : notGivenTo(head, Facts.payloads(spawn.fact()));
  }

  /** What the head was given is for whoever spawned it to keep. */
  private static List<Payload> notGivenTo(Node head, List<Payload> payloads) {
    return payloads.stream()
        .distinct()
        .filter(it -> !head.task().getPayloadsList().contains(it))
        .toList();
  }
}
