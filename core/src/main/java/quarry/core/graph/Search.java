package quarry.core.graph;

import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import quarry.model.Values;
import quarry.wire.Outcome;

/** What the outcomes so far say about a job's searches. */
public final class Search {
  private static final int FALSES_PER_TRUE = 6;

  private boolean leftToRight;
  private long trues;
  private long falses;

  // Of the inputs of an ANY that are not its first.
  private long youngerTrues;
  private long youngerFalses;

  private BooleanSupplier hasRivals = () -> false;

  /** Says whether other jobs want the cores that this one would spend on a guess. */
  public void yieldWhile(BooleanSupplier hasRivals) {
    this.hasRivals = hasRivals;
  }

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

  /** Whether a false eldest says little of its siblings, as in a game that orders no moves. */
  public boolean isUnordered() {
    return youngerFalses < FALSES_PER_TRUE * youngerTrues;
  }

  public void assumeUnordered() {
    youngerTrues = Math.max(youngerTrues, 1);
  }

  /** Notes the outcome of a task whose siblings it may have cut off. */
  void saw(Outcome outcome, boolean isYounger) {
    if (outcome.getValue().equals(Values.TRUE)) {
      trues++;
      youngerTrues += isYounger ? 1 : 0;
    } else if (outcome.getValue().equals(Values.FALSE)) {
      falses++;
      youngerFalses += isYounger ? 1 : 0;
    }
  }

  /** Decides again which of these siblings wait for their elders, and names those that changed. */
  void sortOut(Branches siblings, Consumer<Node> changed) {
    leftToRight |= siblings.hasFirst;
    boolean oneByOne = isUnordered() && !siblings.isInTurn && hasRivals.getAsBoolean();
    BitSet promising = siblings.isInTurn || !isExhaustive() ? siblings.promising(oneByOne) : null;
    for (Edge edge : siblings.edges()) {
      boolean speculative = promising != null && !promising.get(edge.vertex);
      if (edge.speculative != speculative) {
        edge.speculative = speculative;
        changed.accept(edge.child);
      }
    }
  }
}
