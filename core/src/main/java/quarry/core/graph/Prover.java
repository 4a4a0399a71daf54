package quarry.core.graph;

/** Gets own evidence certified. */
public interface Prover {
  /** The node is wanted, and has new evidence of its own. */
  void prove(Node node);

  boolean isAsked(Node node);

  void withdraw(Node node);
}
