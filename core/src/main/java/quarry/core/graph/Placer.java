package quarry.core.graph;

import quarry.core.facts.Certified;
import quarry.core.identity.PeerId;
import quarry.wire.Outcome;

/** Sees to it that a node gets an outcome or a graph. */
public interface Placer {
  void place(Node node);

  /** Its root has changed, or whether it is speculative or may run. */
  void review(Node node);

  /** Its certificate is needed from now on. */
  void wanted(Node node);

  /** It needs no place any more. {@code handedOn} says that another peer will carry on. */
  void withdraw(Node node, boolean handedOn);

  /** Another run has won here or above. Its holders are told so when they are released. */
  default void overtakeLoans(Node node) {}

  /** A holder has hinted at its outcome. */
  default void hinted(Node node, Outcome outcome) {}

  /** Its outcome is certified. */
  void certified(Node node, Certified outcome);

  /** What the peer hinted at has proved false. */
  void overturned(PeerId hinter);
}
