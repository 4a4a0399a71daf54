package quarry.api;

import java.util.List;

/**
 * A tree of partial solutions, for {@link Step#minimum} and {@link Step#maximum} to search. The
 * runtime splits the search, and tells every machine of the best solution so far.
 *
 * <p>Write it as a record that holds the problem's data. That data is read-only: it may hold
 * arrays, but no collection that can change. Each call gets its own copy of the node, but for the
 * problem's objects in it, so keep nodes small. A record of numbers is the fastest.
 *
 * @param <N> the type of a node
 */
public interface BranchAndBound<N> {
  /**
   * No solution at or below the node is better than this. For a solution, it is its cost. A
   * solution counts as no better than any bound on its path, so a wrong bound gives a wrong answer,
   * but always the same one.
   */
  double bound(N node);

  /** Whether the node is a whole solution. It then has no branches. */
  boolean isSolution(N node);

  /** The nodes one choice further on, the most promising first. */
  List<N> branches(N node);
}
