package quarry.core.graph;

/** Gets own evidence certified. */
public interface Prover {
  /** The node is wanted, and has new evidence of its own. */
  void prove(Node node);

  boolean isAsked(Node node);

  /** Another run has won. The node's evidence is to be checked even if it is withdrawn. */
  default void overtaken(Node node) {}

  void withdraw(Node node);
}
