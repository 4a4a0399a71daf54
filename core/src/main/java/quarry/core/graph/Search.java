package quarry.core.graph;

import java.util.BitSet;
import java.util.function.Consumer;
import quarry.model.Values;
import quarry.wire.Outcome;

/** What the outcomes so far say about a job's searches. */
public final class Search {
  private static final int FALSES_PER_TRUE = 6;

  private boolean leftToRight;
  private long trues;
  private long falses;

  /** Whether the job seeks a leftmost answer, so that tasks far to the right are seldom needed. */
  public boolean isLeftToRight() {
    return leftToRight;
  }

  /** In a search for a rare solution, siblings are nearly always needed. In a game they are not. */
  public boolean isExhaustive() {
    return !leftToRight && falses >= FALSES_PER_TRUE * (trues + 1);
  }

  public void assumeExhaustive() {
    falses = Math.max(falses, FALSES_PER_TRUE);
  }

  /** Notes the outcome of a task whose siblings it may have cut off. */
  void saw(Outcome outcome) {
    trues += outcome.getValue().equals(Values.TRUE) ? 1 : 0;
    falses += outcome.getValue().equals(Values.FALSE) ? 1 : 0;
  }

  /** Decides again which of these siblings wait for their elders, and names those that changed. */
  void sortOut(Branches siblings, Consumer<Node> changed) {
    leftToRight |= siblings.hasFirst;
    BitSet promising = siblings.isInTurn || !isExhaustive() ? siblings.promising() : null;
    for (Edge edge : siblings.edges()) {
      boolean speculative = promising != null && !promising.get(edge.vertex);
      if (edge.speculative != speculative) {
        edge.speculative = speculative;
        changed.accept(edge.child);
      }
    }
  }
}
